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
  /// The emulator is on every path, and its ingress can run on any core. Stalls of other cores than
  /// the nodes' count only if it measured a delivery as late as the result.
  void set_emulator_lateness(Duration lateness) { emulator_lateness_ = lateness; }

  /// Whether the stalls of the cores on which the nodes can have run account for a result
  /// that missed the end of the allowed interval. A result that never came has no time, and needs a
  /// stall that outlasts an event.
  bool explains_miss(const std::vector<NodeId>& nodes, Interval allowed,
                     std::optional<TimePoint> result_time) const;

 private:
  std::map<int, std::vector<Interval>> stalls_;
  std::map<NodeId, int> node_cores_;
  Duration emulator_lateness_{};
};

}  // namespace ras::sim::audit
