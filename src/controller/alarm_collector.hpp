#pragma once

#include "controller/components.hpp"
#include "controller/controller_parameters.hpp"

namespace ras {

/// Collects the alarm conditions of all components for the AlarmManager, and withholds those that
/// only a start or a pause of this controller has caused. Every time is on the monotonic clock.
class AlarmCollector {
 public:
  explicit AlarmCollector(ControllerComponents& components) : components_(components) {}

  /// Calls update_alarms if that is due or is_forced.
  void advance(bool is_forced, Duration monotonic);
  void update_alarms(Duration monotonic);
  /// Makes the update due.
  void request_update() { alarm_updates_.reset(); }
  /// Call when the controller hears the field again, after a pause or an outage of its network.
  void record_resumption(Duration monotonic);
  /// Whether a live node can still be unheard since the controller started or resumed.
  bool is_awaiting_heartbeats(Duration monotonic) const {
    return monotonic < resumed_at_ + EstimatorParameters::heartbeat_timeout;
  }
  void check_timing_digest(NodeId sender, const Heartbeat& heartbeat);

 private:
  ControllerComponents& components_;
  /// The end of the latest pause of the process, or else its start.
  Duration resumed_at_ = components_.started_at;
  /// When a leader that can commit was last known.
  Duration leader_known_at_ = components_.started_at;
  /// As of the last update of the alarms.
  raft::LogIndex checked_commit_index_ = 0;
  /// The nodes whose latest heartbeat had other timing settings.
  std::set<NodeId> mistimed_nodes_;
  RateLimit alarm_updates_{ControllerParameters::alarm_update_interval};
};

}  // namespace ras
