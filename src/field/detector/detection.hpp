#pragma once

#include "base/ids.hpp"
#include "base/time.hpp"

namespace ras {

struct Detection {
  EventId id;
  TimePoint detected_at{};
  /// What the element carried just before the loss; absent at a site without an analogue value.
  std::optional<std::int32_t> power_kw;
  /// See VotedLoss::max_power_mw.
  std::optional<std::int32_t> max_power_kw;
  /// See VotedLoss::pre_fault_mw.
  std::optional<std::int32_t> pre_fault_kw;
  /// See PowerChoice.
  bool is_power_disputed = false;
};

}  // namespace ras
