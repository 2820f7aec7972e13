#include "sim/audit/fault_timeline.hpp"

#include <cmath>

#include "base/errors.hpp"
#include "sim/audit/json_records.hpp"

namespace ras::sim::audit {
namespace {

using nlohmann::json;

constexpr double min_heavy_loss_percent = 10;
constexpr unsigned both_planes = 3;

std::set<NodeId> read_nodes(const json& names) {
  std::set<NodeId> nodes;
  for (const json& name : names) {
    nodes.insert(read_node(name));
  }
  return nodes;
}

unsigned read_plane_mask(const json& step) {
  unsigned mask = 0;
  for (const json& plane : step.value("planes", json{"A", "B"})) {
    mask |= plane == "A" ? 1 : 2;
  }
  return mask;
}

}  // namespace

void Condition::set_value(TimePoint time, bool value) {
  const bool is_true = !intervals_.empty() && intervals_.back().to == TimePoint::max();
  if (value && !is_true) {
    intervals_.push_back({time});
  } else if (!value && is_true) {
    intervals_.back().to = time;
  }
}

bool Condition::is_ever_true(Interval interval) const {
  const auto next = std::ranges::lower_bound(intervals_, interval.from, {}, &Interval::to);
  return next != intervals_.end() && next->from <= interval.to;
}

FaultTimeline::FaultTimeline(std::uint32_t controller_count) {
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    controllers_.push_back({Role::controller, index});
  }
}

void FaultTimeline::change_network(const json& keys, TimePoint time) {
  if (const auto percent = read_optional<double>(keys, "loss_percent")) {
    has_heavy_loss_.set_value(time, *percent >= min_heavy_loss_percent);
  }
}

void FaultTimeline::change_node(Node& node, const json& step, TimePoint time) {
  const std::string& action = steps_.back().second;
  if (action == "kill" || action == "power_loss" || action == "restart") {
    node.is_paused.set_value(time, false);
    node.is_killed.set_value(time, true);
    node.is_killed.set_value(time, action != "restart");
    node.has_wrong_start_time.set_value(time, node.has_clock_error.is_ever_true({time + 1us}));
  } else if (action == "pause" || action == "resume") {
    node.is_paused.set_value(time, action == "pause");
  } else if (action == "skew_clock") {
    node.has_clock_error.set_value(time, std::abs(step.at("offset_ms").get<double>()) > 1);
  } else if (action == "slow_disk" || action == "fill_disk") {
    node.has_disk_fault.set_value(time, true);
  }
}

void FaultTimeline::add_step(const json& step) {
  const TimePoint time = read_time(step);
  const std::string action = step.at("action");
  steps_.emplace_back(time, action);
  const std::set<NodeId> nodes = read_nodes(step.value("nodes", json::array()));
  for (const NodeId node : nodes) {
    change_node(nodes_[node], step, time);
  }
  if (action == "partition") {
    partitions_.push_back({{time},
                           nodes,
                           read_nodes(step.at("from")),
                           read_plane_mask(step),
                           step.value("one_way", false)});
  } else if (action == "heal") {
    for (Partition& partition : partitions_) {
      partition.interval.to = std::min(partition.interval.to, time);
    }
    for (auto& [id, node] : nodes_) {
      node.has_disk_fault.set_value(time, false);
    }
  } else if (action == "set_network") {
    change_network(step, time);
  } else if (action == "jam_breakers") {
    const auto replace_jams = [&]<typename Id>(std::map<Id, Condition>& jams, const char* key) {
      for (auto& [id, jam] : jams) {
        jam.set_value(time, false);
      }
      for (const Id id : step.value(key, std::vector<Id>())) {
        jams[id].set_value(time, true);
      }
    };
    replace_jams(jams_, "feeders");
    replace_jams(unit_jams_, "units");
  }
}

bool FaultTimeline::is_ever_true(Condition Node::*condition, NodeId node, Interval interval) const {
  const auto entry = nodes_.find(node);
  return entry != nodes_.end() && (entry->second.*condition).is_ever_true(interval);
}

bool FaultTimeline::is_running(NodeId node, Interval interval) const {
  return !is_ever_true(&Node::is_killed, node, interval) &&
         !is_ever_true(&Node::is_paused, node, interval);
}

bool FaultTimeline::has_path(NodeId source, NodeId destination, Interval interval) const {
  unsigned blocked_mask = 0;
  for (const Partition& item : partitions_) {
    if (item.interval.overlaps(interval) &&
        ((item.nodes.contains(source) && item.others.contains(destination)) ||
         (!item.is_one_way && item.others.contains(source) && item.nodes.contains(destination)))) {
      blocked_mask |= item.plane_mask;
    }
  }
  return (blocked_mask != both_planes || source == destination) && is_running(source, interval);
}

bool FaultTimeline::is_connected(NodeId node, Interval interval) const {
  return is_running(node, interval) && std::ranges::all_of(controllers_, [&](NodeId controller) {
           return !is_running(controller, interval) ||
                  (has_path(node, controller, interval) && has_path(controller, node, interval));
         });
}

bool FaultTimeline::are_connected(const std::vector<NodeId>& nodes, Interval interval) const {
  return std::ranges::all_of(nodes, [&](NodeId node) { return is_connected(node, interval); });
}

bool FaultTimeline::has_quorum(Interval interval) const {
  const auto can_lead = [&](NodeId leader) {
    const std::size_t voter_count = std::ranges::count_if(controllers_, [&](NodeId voter) {
      return !has_disk_fault(voter, interval) && has_path(leader, voter, interval) &&
             has_path(voter, leader, interval);
    });
    return 2 * voter_count > controllers_.size() && !has_disk_fault(leader, interval);
  };
  return std::ranges::any_of(controllers_, can_lead);
}

bool FaultTimeline::has_started(NodeId node, Interval interval) const {
  return is_ever_true(&Node::is_killed, node, interval);
}

bool FaultTimeline::has_disk_fault(NodeId node, Interval interval) const {
  return is_ever_true(&Node::has_disk_fault, node, interval);
}

bool FaultTimeline::has_clock_error(NodeId node, Interval interval) const {
  return is_ever_true(&Node::has_clock_error, node, interval);
}

bool FaultTimeline::has_wrong_start_time(NodeId node, Interval interval) const {
  return is_ever_true(&Node::has_wrong_start_time, node, interval);
}

bool FaultTimeline::has_controller_clock_error(Interval interval) const {
  return std::ranges::any_of(controllers_,
                             [&](NodeId node) { return has_clock_error(node, interval); });
}

bool FaultTimeline::is_jammed(FeederId feeder, Interval interval) const {
  const auto jam = jams_.find(feeder);
  return jam != jams_.end() && jam->second.is_ever_true(interval);
}

bool FaultTimeline::is_unit_jammed(UnitId unit, Interval interval) const {
  const auto jam = unit_jams_.find(unit);
  return jam != unit_jams_.end() && jam->second.is_ever_true(interval);
}

bool FaultTimeline::has_step(std::initializer_list<std::string_view> actions,
                             Interval interval) const {
  return std::ranges::any_of(list_step_times(actions),
                             [&](TimePoint time) { return interval.contains(time); });
}

std::vector<TimePoint> FaultTimeline::list_step_times(
    std::initializer_list<std::string_view> actions) const {
  std::vector<TimePoint> times;
  for (const auto& [time, action] : steps_) {
    if (std::ranges::count(actions, action) > 0) {
      times.push_back(time);
    }
  }
  return times;
}

}  // namespace ras::sim::audit
