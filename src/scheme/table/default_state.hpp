#pragma once

#include <cstdint>

#include "base/fields.hpp"

namespace ras {

/// All that the local default knows of earlier events. Both members are 0 on a quiet grid.
struct DefaultState {
  /// The summed loss of supply.
  std::int64_t loss_kw = 0;
  /// Load that was shed for branches, and that the generators have not yet taken up.
  std::int64_t relief_kw = 0;

  bool operator==(const DefaultState&) const = default;
  RAS_FIELDS(loss_kw, relief_kw)
};

/// A share that its substation cannot meet in full. Lists of them are in the order of the stack.
struct StackGap {
  /// Where the share ends in the stack.
  std::int32_t end_kw = 0;
  /// What this share and all earlier ones lack together.
  std::int32_t total_kw = 0;
  /// The zone's cap has no room for the substation's feeders, so its quotas lapse too.
  bool is_capped = false;
  /// From format level 2: it has feeders on another island, or behind a line that supplies the main
  /// one. So it offers no load to a roster.
  bool is_separated = false;

  /// See RAS_FIELDS.
  static constexpr std::size_t min_field_count = 3;

  bool operator==(const StackGap&) const = default;
  RAS_FIELDS(end_kw, total_kw, is_capped, is_separated)
};

/// A substation's share, in a stack from which the gaps have been removed.
struct StackInterval {
  std::int32_t start_kw = 0;
  std::int32_t share_kw = 0;
  std::int32_t stack_kw = 1;
  /// See StackGap for these two.
  bool is_capped = false;
  bool is_separated = false;

  bool operator==(const StackInterval&) const = default;
  RAS_FIELDS(start_kw, share_kw, stack_kw, is_capped, is_separated)
};

}  // namespace ras
