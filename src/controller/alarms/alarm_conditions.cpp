#include "controller/alarms/alarm_conditions.hpp"

#include <bit>

#include "controller/alarms/detection_health.hpp"
#include "controller/alarms/path_alarms.hpp"
#include "controller/estimation/estimator_parameters.hpp"
#include "grid/element_names.hpp"

namespace ras {
namespace {

/// The nodes that each (alarm name, zone) is about.
using NodeGroups = std::map<std::pair<std::string, ZoneId>, std::vector<ElementId>>;

bool has_lost_plane(const NodeHealth& node, std::size_t plane, TimePoint now) {
  // Twice the silence time, so that a few lost heartbeats on one plane raise nothing.
  return now - node.heard_at[plane] > 2 * EstimatorParameters::heartbeat_timeout &&
         now - node.heard_at[1 - plane] < EstimatorParameters::heartbeat_timeout / 2;
}

void add_node_conditions(const NodeHealth& node, ZoneId zone, TimePoint now, NodeGroups& groups) {
  for (std::size_t alarm = 0; alarm < field_alarm_names.size(); ++alarm) {
    if (node.has_alarm(static_cast<FieldAlarm>(alarm))) {
      groups[{fmt::format("node_{}", field_alarm_names[alarm]), zone}].push_back(
          to_element(node.node));
    }
  }
  if (has_lost_plane(node, 0, now) || has_lost_plane(node, 1, now)) {
    groups[{std::string(alarm_names::plane_lost), zone}].push_back(to_element(node.node));
  }
}

std::string describe_lost_planes(const GridModel& model, const FieldHealth& health,
                                 std::span<const ElementId> nodes, TimePoint now) {
  std::vector<std::string> items;
  for (const ElementId node : nodes) {
    const auto& peers = node.kind == ElementKind::detector ? health.detectors : health.substations;
    items.push_back(fmt::format("{} plane {}", get_element_name(model, node),
                                has_lost_plane(peers[node.index], 0, now) ? 'A' : 'B'));
  }
  return list_first_items(items);
}

}  // namespace

void add_alarm(std::vector<Alarm>& alarms, std::string_view name, std::string subject,
               std::string detail, std::vector<ElementId> elements) {
  alarms.push_back({std::string(name), std::move(subject), std::move(detail), std::move(elements)});
}

std::vector<ElementId> make_elements(ElementKind kind, std::span<const std::uint32_t> indices) {
  std::vector<ElementId> elements;
  for (const std::uint32_t index : indices) {
    elements.push_back({kind, index});
  }
  return elements;
}

std::string list_first_names(const GridModel& model, std::span<const ElementId> elements) {
  std::vector<std::string> names(elements.size());
  for (std::size_t index = 0; index < std::min(elements.size(), max_named_item_count); ++index) {
    names[index] = get_element_name(model, elements[index]);
  }
  return list_first_items(names);
}

void add_field_alarms(const GridModel& model, const FieldHealth& health, TimePoint now,
                      std::vector<Alarm>& alarms) {
  NodeGroups groups;
  const auto add_node = [&](const NodeHealth& node, SubstationId site, std::string_view if_silent) {
    if (node.is_retired) {
      return;
    }
    const ZoneId zone = model.substations[site].zone;
    if (node.is_silent) {
      groups[{std::string(if_silent), zone}].push_back(to_element(node.node));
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
    add_alarm(alarms, key.first, fmt::format("zone:{}", key.second),
              key.first == alarm_names::plane_lost ? describe_lost_planes(model, health, nodes, now)
                                                   : list_first_names(model, nodes),
              nodes);
  }
  add_detection_alarms(model, health, alarms);
  add_path_alarms(model, health, now, alarms);
}

void add_consensus_alarms(const raft::Status& consensus, std::uint32_t controller_count,
                          bool is_leader_overdue, std::vector<Alarm>& alarms) {
  const int reachable_count = std::popcount(consensus.reachable_mask);
  if (consensus.role == raft::NodeRole::recovering) {
    add_alarm(alarms, alarm_names::recovering, "", "waiting for its peers' logs");
  }
  if (is_leader_overdue) {
    add_alarm(alarms, alarm_names::no_quorum, "",
              fmt::format("{}; {} of {} controllers are heard",
                          consensus.leader ? "too few disks work for a commit" : "no leader",
                          reachable_count, controller_count));
  }
  for (std::uint32_t peer = 0; peer < controller_count; ++peer) {
    if ((consensus.reachable_mask >> peer & 1U) == 0) {
      add_alarm(alarms, alarm_names::peer_lost, to_string(NodeId{Role::controller, peer}), "",
                {{ElementKind::controller, peer}});
    }
  }
}

}  // namespace ras
