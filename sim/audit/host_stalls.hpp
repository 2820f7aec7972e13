#pragma once

#include <optional>
#include <vector>

#include "sim/audit/fault_timeline.hpp"

namespace ras::sim::audit {

/// The times at which a core of the host kept a runnable thread waiting, from stalls.jsonl. A stall
/// removes no violation: it decides only whether a missed deadline is blamed on the test bed.
class HostStalls {
 public:
  void add_stall(Interval stall);

  Duration get_longest_duration() const { return longest_duration_; }
  /// Whether one stall in the interval was long enough for an event to expire or for a table to
  /// miss its slot. Its backlog counts as a second stall of the same length.
  bool has_long_stall(Interval interval) const;
  /// Whether stalls account for a result that missed its deadline, which counts from the start.
  /// A result that never came has no latency, and needs a long stall.
  bool explains_miss(TimePoint start, Duration deadline, std::optional<Duration> latency) const;

 private:
  /// The part of the interval in which at least one core was stalled.
  Duration compute_stalled_time(Interval interval) const;

  /// By start time, the end time. They do not overlap.
  std::map<TimePoint, TimePoint> merged_stalls_;
  std::vector<Interval> long_stalls_;
  Duration longest_duration_{};
};

}  // namespace ras::sim::audit
