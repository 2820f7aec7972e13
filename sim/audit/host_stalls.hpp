#pragma once

#include <optional>
#include <vector>

#include "sim/audit/fault_timeline.hpp"

namespace ras::sim::audit {

/// The times at which something outside the run took a core of the host. A stall removes no
/// violation: it decides only whether a missed deadline is blamed on the test bed.
class HostStalls {
 public:
  void add_stall(int core, Interval stall) { stalls_[core].push_back(stall); }
  void pin_node(NodeId node, int core) { node_cores_[node] = core; }

  /// Whether the stalls of one core, on which one of the nodes can have run, account for a result
  /// that missed the end of the allowed interval. A result that never came has no time, and needs a
  /// stall that outlasts an event.
  bool explains_miss(const std::vector<NodeId>& nodes, Interval allowed,
                     std::optional<TimePoint> result_time) const;

 private:
  std::map<int, std::vector<Interval>> stalls_;
  std::map<NodeId, int> node_cores_;
};

}  // namespace ras::sim::audit
