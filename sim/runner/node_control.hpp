#pragma once

#include "sim/runner/availability.hpp"
#include "sim/runner/deployment.hpp"
#include "sim/runner/supervisor.hpp"
#include "sim/shim/fault_control.hpp"

namespace ras::sim {

/// Applies process, disk and clock faults to the nodes, and records when each is up: from its
/// `started` log line until it is killed or paused.
class NodeControl {
 public:
  /// The supervisor must be empty, so that a node's number is the index of its process.
  NodeControl(const Deployment& deployment, Supervisor& supervisor,
              AvailabilityHistory& availability);

  void start_nodes(Role role);
  void handle_start(NodeId node);
  void handle_crash(NodeId node);

  void apply(const action::Kill& kill, NodeId node);
  void apply(const action::Pause& pause, NodeId node);
  void apply(const action::Resume& resume, NodeId node);
  void apply(const action::PowerLoss& power_loss, NodeId node);
  void apply(const action::SlowDisk& slow_disk, NodeId node);
  void apply(const action::FillDisk& fill_disk, NodeId node);
  void apply(const action::SnapshotDisk& snapshot_disk, NodeId node);
  void apply(const action::Restart& restart, NodeId node);
  void apply(const action::SkewClock& skew_clock, NodeId node);
  void heal_disks();

  bool has_disk_fault() const { return has_disk_fault_; }
  bool is_paused(NodeId node) const { return supervisor_.is_paused(get_index(node)); }
  /// 0 if the node has no process.
  pid_t get_pid(NodeId node) const { return supervisor_.get_pid(get_index(node)); }
  /// The nodes that are killed or paused.
  std::set<NodeId> list_down_nodes() const;
  std::size_t get_started_count() const { return started_nodes_.size(); }

 private:
  Supervisor::ProcessIndex get_index(NodeId node) const {
    return deployment_.get_plan().get_node_number(node);
  }
  std::filesystem::path get_fault_path(NodeId node, std::string_view suffix) const;
  void record_state(NodeId node);

  const Deployment& deployment_;
  Supervisor& supervisor_;
  AvailabilityHistory& availability_;
  /// Only for the nodes that a clock or disk fault may reach; the others run without the shim.
  std::map<NodeId, FaultControl> faults_;
  std::set<NodeId> started_nodes_;
  bool has_disk_fault_ = false;
  std::uint64_t power_loss_count_ = 0;
};

}  // namespace ras::sim
