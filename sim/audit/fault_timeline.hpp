#pragma once

#include <algorithm>
#include <nlohmann/json_fwd.hpp>
#include <set>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "base/unit_id.hpp"

namespace ras::sim::audit {

/// Includes both ends.
struct Interval {
  TimePoint from{};
  TimePoint to = TimePoint::max();

  bool overlaps(const Interval& other) const { return from <= other.to && other.from <= to; }
  bool contains(TimePoint time) const { return from <= time && time <= to; }
};

/// A condition as a function of time. It starts as false.
class Condition {
 public:
  /// Times must not decrease.
  void set_value(TimePoint time, bool value);
  bool is_ever_true(Interval interval) const;

 private:
  std::vector<Interval> intervals_;
};

/// The faults that were injected, replayed from steps.jsonl.
class FaultTimeline {
 public:
  explicit FaultTimeline(std::uint32_t controller_count = 0);

  /// Takes the [network] keys that are present. Call in time order, as add_step.
  void change_network(const nlohmann::json& keys, TimePoint time);
  void add_step(const nlohmann::json& step);

  const std::vector<NodeId>& get_controllers() const { return controllers_; }

  // Each holds only if it does so throughout the interval.
  bool is_running(NodeId node, Interval interval) const;
  /// Whether the source runs, and some plane carries what it sends to the destination.
  bool has_path(NodeId source, NodeId destination, Interval interval) const;
  /// Whether the node runs, and has a path to and from every controller that runs.
  bool is_connected(NodeId node, Interval interval) const;
  bool are_connected(const std::vector<NodeId>& nodes, Interval interval) const;
  /// Whether a majority of the controllers run on healthy disks and reach each other.
  bool has_quorum(Interval interval) const;

  // Each holds if it does so at any time in the interval.
  bool has_started(NodeId node, Interval interval) const;
  bool has_disk_fault(NodeId node, Interval interval) const;
  /// An error of over 1 ms.
  bool has_clock_error(NodeId node, Interval interval) const;
  /// Whether the clock had such an error at the node's last start. The node cannot tell a later
  /// correction from a new fault.
  bool has_wrong_start_time(NodeId node, Interval interval) const;
  bool has_controller_clock_error(Interval interval) const;
  /// Whether the network drops 10% of all packets or more.
  bool has_heavy_loss(Interval interval) const { return has_heavy_loss_.is_ever_true(interval); }
  bool is_jammed(FeederId feeder, Interval interval) const;
  bool is_unit_jammed(UnitId unit, Interval interval) const;
  bool has_step(std::initializer_list<std::string_view> actions, Interval interval) const;

  /// In ascending order.
  std::vector<TimePoint> list_step_times(std::initializer_list<std::string_view> actions) const;

 private:
  struct Node {
    /// A restart is an outage of no duration.
    Condition is_killed;
    Condition is_paused;
    Condition has_clock_error;
    Condition has_wrong_start_time;
    Condition has_disk_fault;
  };
  struct Partition {
    Interval interval;
    std::set<NodeId> nodes;
    std::set<NodeId> others;
    /// Bit 0 is plane A, and bit 1 is plane B.
    unsigned plane_mask = 0;
    bool is_one_way = false;
  };

  bool is_ever_true(Condition Node::*condition, NodeId node, Interval interval) const;
  void change_node(Node& node, const nlohmann::json& step, TimePoint time);

  std::vector<NodeId> controllers_;
  std::map<NodeId, Node> nodes_;
  std::vector<Partition> partitions_;
  Condition has_heavy_loss_;
  std::map<FeederId, Condition> jams_;
  std::map<UnitId, Condition> unit_jams_;
  std::vector<std::pair<TimePoint, std::string>> steps_;
};

}  // namespace ras::sim::audit
