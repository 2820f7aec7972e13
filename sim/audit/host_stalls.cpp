#include "sim/audit/host_stalls.hpp"

namespace ras::sim::audit {

bool HostStalls::explains_miss(const std::vector<NodeId>& nodes, Interval allowed,
                               std::optional<TimePoint> result_time) const {
  constexpr Duration min_stall_for_missing_result = 250ms;
  const TimePoint end = result_time.value_or(allowed.to + min_stall_for_missing_result);
  return std::ranges::any_of(stalls_, [&](const auto& core) {
    Duration stalled_time{};
    for (const Interval stall : core.second) {
      stalled_time += std::max(0us, std::min(stall.to, end) - std::max(stall.from, allowed.from));
    }
    return stalled_time >= end - allowed.to && std::ranges::any_of(nodes, [&](NodeId node) {
             return !node_cores_.contains(node) || node_cores_.at(node) == core.first;
           });
  });
}

}  // namespace ras::sim::audit
