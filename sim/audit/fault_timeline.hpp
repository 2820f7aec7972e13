#pragma once

#include <nlohmann/json_fwd.hpp>
#include <set>
#include <vector>

#include "common/ids.hpp"
#include "common/time.hpp"

namespace ras::sim {

/// Includes both ends.
struct Interval {
  TimePoint from{};
  TimePoint to = TimePoint::max();

  bool overlaps(const Interval& other) const { return from <= other.to && other.from <= to; }
};

/// The faults that the runner injected, replayed from steps.jsonl.
class FaultTimeline {
 public:
  /// Takes the [network] keys that are present. Call in time order, as add_step.
  void change_network(const nlohmann::json& keys, TimePoint time);
  void add_step(const nlohmann::json& step);

  // Each holds only if it does so throughout the interval.
  bool is_running(NodeId node, Interval interval) const;
  /// The number of planes on which no partition drops what the source sends to the destination.
  int count_connected_planes(NodeId source, NodeId destination, Interval interval) const;
  /// The same, but 0 unless the source is running.
  int count_paths(NodeId source, NodeId destination, Interval interval) const;

  // Each holds if it does so at any time in the interval.
  bool has_partition(Interval interval) const;
  bool has_clock_skew(Interval interval) const;
  bool has_stopped_node(Interval interval) const;
  bool has_restoration(Interval interval) const;
  bool has_load_step(Interval interval) const;

  /// The highest probability in the interval that one path loses every copy of an event that could
  /// arrive in time.
  double compute_path_failure_probability(Interval interval) const;

  /// The times at which a node or a partition changed, in ascending order.
  const std::vector<TimePoint>& get_change_times() const { return change_times_; }

 private:
  struct Outage {
    Interval interval;
    bool is_pause = false;
  };
  struct Partition {
    Interval interval;
    std::set<NodeId> nodes;
    std::set<NodeId> others;
    std::set<std::string> planes;
    bool is_one_way = false;
  };
  struct Loss {
    Interval interval;
    double percent = 0;
    double burst_ms = 0;
  };

  void change_node(NodeId node, const std::string& action, TimePoint time);
  void skew_clock(NodeId node, bool is_skewed, TimePoint time);

  std::map<NodeId, std::vector<Outage>> outages_;
  std::map<NodeId, std::vector<Interval>> clock_skews_;
  std::vector<Partition> partitions_;
  std::vector<Loss> losses_;
  std::vector<TimePoint> restorations_;
  std::vector<TimePoint> load_steps_;
  std::vector<TimePoint> change_times_;
};

}  // namespace ras::sim
