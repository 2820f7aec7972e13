#pragma once

#include <array>
#include <string_view>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace ras {

/// Why commands did not follow an event's first notice at once. docs/reference/records.md describes
/// each cause.
enum class WaitCause : std::uint8_t {
  // A detector states why its report is held with no candidates.
  no_lease,
  expired_lease,
  disputed_power,
  // A substation states the others.
  input_queue,
  // The causes before missing_table end with a timer.
  unknown_candidates,
  missing_candidate,
  covering_candidate,
  differing_candidates,
  storm_budget,
  witnessed_excess,
  missing_table,
  top_up,
  later_report,
  local_default,
};

inline std::string_view to_string(WaitCause cause) {
  constexpr std::array names = {"no_lease",           "expired_lease",        "disputed_power",
                                "input_queue",        "unknown_candidates",   "missing_candidate",
                                "covering_candidate", "differing_candidates", "storm_budget",
                                "witnessed_excess",   "missing_table",        "top_up",
                                "later_report",       "local_default"};
  return names.at(static_cast<std::size_t>(cause));
}

/// For the node's log.
struct TripWait {
  /// Shorter waits are not logged.
  static constexpr Duration min_duration = 2ms;

  EventId event;
  WaitCause cause = WaitCause::input_queue;
  /// At a substation, from the arrival of the first notice. At a detector, the report's hold.
  Duration duration{};
};

}  // namespace ras
