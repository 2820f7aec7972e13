#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace ras {

inline std::optional<std::int32_t> to_kilowatts(std::optional<double> power_mw) {
  constexpr double max_power_mw = 1e6;
  if (!power_mw) {
    return std::nullopt;
  }
  return std::lround(1000 * std::clamp(*power_mw, -max_power_mw, max_power_mw));
}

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
  /// As in EventRecord.
  std::optional<std::int32_t> remaining_kw;
  std::optional<std::int32_t> witness_kw;
};

}  // namespace ras
