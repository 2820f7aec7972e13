#pragma once

#include "base/fields.hpp"
#include "base/time.hpp"

namespace ras {

/// A position of the monitor-only switch. A node keeps the greatest one that it has seen, so
/// neither an old table nor an old disk undoes a change.
struct OutputSwitch {
  /// The epoch for the position that `rasctl init` has provisioned.
  TimePoint changed_at{};
  /// No command leaves a substation.
  bool is_monitor_only = false;

  auto operator<=>(const OutputSwitch&) const = default;
  RAS_FIELDS(changed_at, is_monitor_only)
};

}  // namespace ras
