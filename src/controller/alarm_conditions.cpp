#include "controller/alarm_conditions.hpp"

#include <bit>

#include "controller/field_monitor.hpp"

namespace ras {
namespace {

/// The nodes that each (alarm name, zone) is about.
using NodeGroups = std::map<std::pair<std::string, ZoneId>, std::vector<std::string>>;

void add_node_conditions(const NodeHealth& node, ZoneId zone, TimePoint now, NodeGroups& groups) {
  for (std::size_t alarm = 0; alarm < field_alarm_names.size(); ++alarm) {
    if (node.has_alarm(static_cast<FieldAlarm>(alarm))) {
      groups[{fmt::format("node_{}", field_alarm_names[alarm]), zone}].push_back(
          to_string(node.node));
    }
  }
  for (std::size_t plane = 0; plane < plane_count; ++plane) {
    // Twice the silence time, so that a few lost heartbeats on one plane raise nothing.
    if (now - node.heard_at[plane] > 2 * FieldMonitor::silence_time &&
        now - node.heard_at[1 - plane] < FieldMonitor::silence_time / 2) {
      groups[{std::string(alarm_names::plane_lost), zone}].push_back(
          fmt::format("{} plane {}", to_string(node.node), plane == 0 ? 'A' : 'B'));
    }
  }
}

}  // namespace

void add_alarm(std::vector<Alarm>& alarms, std::string_view name, std::string subject,
               std::string detail) {
  alarms.push_back({std::string(name), std::move(subject), std::move(detail)});
}

void add_field_alarms(const GridModel& model, const FieldHealth& health, TimePoint now,
                      std::vector<Alarm>& alarms) {
  NodeGroups groups;
  const auto add_node = [&](const NodeHealth& node, SubstationId site, std::string_view if_silent) {
    const ZoneId zone = model.substations[site].zone;
    if (node.is_silent) {
      groups[{std::string(if_silent), zone}].push_back(to_string(node.node));
    } else {
      add_node_conditions(node, zone, now, groups);
    }
  };
  for (const NodeHealth& node : health.substations) {
    add_node(node, node.node.index, alarm_names::node_silent);
  }
  for (const NodeHealth& node : health.detectors) {
    const bool is_twin_silent = health.detectors[node.node.index ^ 1U].is_silent;
    add_node(node, model.detector_sites[node.node.index / 2],
             is_twin_silent ? alarm_names::detector_site_lost : alarm_names::detector_side_lost);
  }
  for (const auto& [key, nodes] : groups) {
    add_alarm(alarms, key.first, fmt::format("zone:{}", key.second), list_first_items(nodes));
  }
}

void add_consensus_alarms(const raft::Status& consensus, std::uint32_t controller_count,
                          bool is_leader_overdue, std::vector<Alarm>& alarms) {
  const int reachable_count = std::popcount(consensus.reachable_mask);
  if (consensus.role == raft::NodeRole::recovering) {
    add_alarm(alarms, alarm_names::recovering, "", "waiting for its peers' logs");
  }
  if (is_leader_overdue) {
    add_alarm(alarms, alarm_names::no_quorum, "",
              fmt::format("no leader; {} of {} controllers are heard", reachable_count,
                          controller_count));
  }
  for (std::uint32_t peer = 0; peer < controller_count; ++peer) {
    if ((consensus.reachable_mask >> peer & 1U) == 0) {
      add_alarm(alarms, alarm_names::peer_lost, to_string(NodeId{Role::controller, peer}), "");
    }
  }
}

}  // namespace ras
