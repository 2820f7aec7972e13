#include "sim/audit/host_stalls.hpp"

namespace ras::sim::audit {

bool HostStalls::explains_miss(const std::vector<NodeId>& nodes, Interval allowed,
                               std::optional<TimePoint> result_time) const {
  constexpr Duration min_stall_for_missing_result = 250ms;
  const TimePoint end = result_time.value_or(allowed.to + min_stall_for_missing_result);
  const Duration excess = end - allowed.to;
  std::vector<Interval> path_stalls;
  for (const auto& core : stalls_) {
    if (emulator_lateness_ >= excess || std::ranges::any_of(nodes, [&](NodeId node) {
          return !node_cores_.contains(node) || node_cores_.at(node) == core.first;
        })) {
      std::ranges::copy_if(core.second, std::back_inserter(path_stalls), [&](Interval stall) {
        return stall.to > allowed.from && stall.from < end;
      });
    }
  }
  std::ranges::sort(path_stalls, {}, &Interval::from);
  Duration stalled_time{};
  TimePoint counted_until = allowed.from;
  for (const Interval stall : path_stalls) {
    const TimePoint from = std::max(stall.from, counted_until);
    counted_until = std::clamp(stall.to, from, end);
    stalled_time += counted_until - from;
  }
  return !path_stalls.empty() && stalled_time >= excess;
}

}  // namespace ras::sim::audit
