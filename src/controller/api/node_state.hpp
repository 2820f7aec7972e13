#pragma once

#include "controller/types/controller_view.hpp"

namespace ras::api {

/// Each node is in exactly one state, the first of these that applies.
enum class NodeState : std::uint8_t {
  ems_only,
  retired,
  silent,
  degraded,
  /// Its latest heartbeat names a table that is more than one version behind the active one.
  /// Heartbeats are periodic, so a lag of one version is normal for a moment.
  lagging,
  current,
};
inline constexpr std::array<std::string_view, 6> node_state_names = {
    "ems_only", "retired", "silent", "degraded", "lagging", "current"};

using NodeStateCounts = std::array<std::uint32_t, node_state_names.size()>;

/// 0 if no table is active.
inline Version get_active_version(const ControllerView& view) {
  const TablePointer table = view.history->find_active_table(view.status.time);
  return table ? table->image.id.version : default_version;
}

inline NodeState get_node_state(const NodeHealth& node, Version active_version) {
  if (node.is_retired) {
    return node.is_ems_only ? NodeState::ems_only : NodeState::retired;
  }
  if (node.is_silent) {
    return NodeState::silent;
  }
  if (node.has_alarm(FieldAlarm::degraded)) {
    return NodeState::degraded;
  }
  return node.heartbeat.newest_table.version + 1 < active_version ? NodeState::lagging
                                                                  : NodeState::current;
}

inline NodeStateCounts count_node_states(std::span<const NodeHealth> nodes,
                                         Version active_version) {
  NodeStateCounts counts{};
  for (const NodeHealth& node : nodes) {
    ++counts.at(static_cast<std::size_t>(get_node_state(node, active_version)));
  }
  return counts;
}

}  // namespace ras::api
