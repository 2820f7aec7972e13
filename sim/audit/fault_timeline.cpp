#include "sim/audit/fault_timeline.hpp"

#include <algorithm>
#include <cmath>

#include "common/errors.hpp"
#include "sim/audit/json_records.hpp"

namespace ras::sim {
namespace {

using nlohmann::json;

/// The design sends three copies on each path within the slack, at least this far apart.
constexpr int timely_copy_count = 3;
constexpr double copy_spacing_ms = 4;

std::set<NodeId> read_nodes(const json& names) {
  std::set<NodeId> nodes;
  for (const json& name : names) {
    const std::optional<NodeId> node = parse_node_id(name.get<std::string>());
    if (!node) {
      throw InputError("{} is not a resolved node", name.dump());
    }
    nodes.insert(*node);
  }
  return nodes;
}

bool is_open_ended(const Interval& interval) {
  return interval.to == TimePoint::max();
}

bool has_time_in(const std::vector<TimePoint>& times, Interval interval) {
  return std::ranges::any_of(times, [&](TimePoint time) {
    return interval.overlaps({time, time});
  });
}

}  // namespace

void FaultTimeline::change_network(const json& keys, TimePoint time) {
  Loss loss;
  if (!losses_.empty()) {
    loss = losses_.back();
    losses_.back().interval.to = time;
  }
  losses_.push_back({{time},
                     keys.value("loss_percent", loss.percent),
                     keys.value("loss_burst_ms", loss.burst_ms)});
}

void FaultTimeline::change_node(NodeId node, const std::string& action, TimePoint time) {
  std::vector<Outage>& outages = outages_[node];
  if (outages.empty() || !is_open_ended(outages.back().interval)) {
    if (action == "resume") {
      return;
    }
    outages.push_back({{time}, true});
  }
  Outage& outage = outages.back();
  outage.is_pause = outage.is_pause && (action == "pause" || action == "resume");
  if (action == "restart" || (action == "resume" && outage.is_pause)) {
    outage.interval.to = time;
  }
}

void FaultTimeline::skew_clock(NodeId node, bool is_skewed, TimePoint time) {
  std::vector<Interval>& skews = clock_skews_[node];
  if (!skews.empty()) {
    skews.back().to = std::min(skews.back().to, time);
  }
  if (is_skewed) {
    skews.push_back({time});
  }
}

void FaultTimeline::add_step(const json& step) {
  static const std::set<std::string> node_actions = {"kill", "power_loss", "pause", "resume",
                                                     "restart"};
  const TimePoint time = read_time(step);
  const std::string action = step.at("action");
  if (node_actions.contains(action)) {
    for (const NodeId node : read_nodes(step.at("nodes"))) {
      change_node(node, action, time);
    }
    change_times_.push_back(time);
  } else if (action == "partition") {
    const json planes = step.value("planes", json{"A", "B"});
    partitions_.push_back({{time},
                           read_nodes(step.at("nodes")),
                           read_nodes(step.at("from")),
                           {planes.begin(), planes.end()},
                           step.value("one_way", false)});
    change_times_.push_back(time);
  } else if (action == "heal") {
    for (Partition& partition : partitions_) {
      partition.interval.to = std::min(partition.interval.to, time);
    }
    change_times_.push_back(time);
  } else if (action == "skew_clock") {
    for (const NodeId node : read_nodes(step.at("nodes"))) {
      skew_clock(node, std::abs(step.at("offset_ms").get<double>()) > 1, time);
    }
  } else if (action == "set_network") {
    change_network(step, time);
  } else if (action == "restore") {
    restorations_.push_back(time);
  } else if (action == "step_load") {
    load_steps_.push_back(time);
  }
}

bool FaultTimeline::is_running(NodeId node, Interval interval) const {
  const auto outages = outages_.find(node);
  return outages == outages_.end() ||
         std::ranges::none_of(outages->second,
                              [&](const Outage& item) { return item.interval.overlaps(interval); });
}

int FaultTimeline::count_paths(NodeId source, NodeId destination, Interval interval) const {
  return is_running(source, interval) ? count_connected_planes(source, destination, interval) : 0;
}

int FaultTimeline::count_connected_planes(NodeId source, NodeId destination,
                                          Interval interval) const {
  std::set<std::string> blocked_planes;
  for (const Partition& item : partitions_) {
    if (item.interval.overlaps(interval) &&
        ((item.nodes.contains(source) && item.others.contains(destination)) ||
         (!item.is_one_way && item.others.contains(source) && item.nodes.contains(destination)))) {
      blocked_planes.insert(item.planes.begin(), item.planes.end());
    }
  }
  return 2 - static_cast<int>(blocked_planes.size());
}

bool FaultTimeline::has_partition(Interval interval) const {
  return std::ranges::any_of(
      partitions_, [&](const Partition& item) { return item.interval.overlaps(interval); });
}

bool FaultTimeline::has_clock_skew(Interval interval) const {
  return std::ranges::any_of(clock_skews_, [&](const auto& node) {
    return std::ranges::any_of(node.second, [&](Interval skew) { return skew.overlaps(interval); });
  });
}

bool FaultTimeline::has_stopped_node(Interval interval) const {
  return std::ranges::any_of(outages_,
                             [&](const auto& node) { return !is_running(node.first, interval); });
}

bool FaultTimeline::has_restoration(Interval interval) const {
  return has_time_in(restorations_, interval);
}

bool FaultTimeline::has_load_step(Interval interval) const {
  return has_time_in(load_steps_, interval);
}

double FaultTimeline::compute_path_failure_probability(Interval interval) const {
  double probability = 0;
  for (const Loss& loss : losses_) {
    if (loss.interval.overlaps(interval)) {
      const double rate = loss.percent / 100;
      const double same_burst = loss.burst_ms > 0 ? std::exp(-copy_spacing_ms / loss.burst_ms) : 0;
      const double next_copy_lost = same_burst + (1 - same_burst) * rate;
      probability = std::max(probability, rate * std::pow(next_copy_lost, timely_copy_count - 1));
    }
  }
  return probability;
}

}  // namespace ras::sim
