#include "controller/alarms/alarm_severity.hpp"
#include "controller/alarms/switch_status.hpp"
#include "controller/api/detection_document.hpp"
#include "controller/api/json_values.hpp"
#include "controller/api/routes.hpp"
#include "grid/asset_keys.hpp"
#include "grid/detector_sites.hpp"
#include "grid/grid_file.hpp"

namespace ras::api {
namespace {

constexpr std::array<std::string_view, 4> role_names = {"recovering", "follower", "candidate",
                                                        "leader"};

Json list_controllers(const Context& context, const raft::Status& consensus) {
  Json controllers = Json::array();
  for (std::uint32_t index = 0; index < context.endpoints.size(); ++index) {
    controllers.push_back({{"controller", index},
                           {"url", context.endpoints[index].get_url()},
                           {"is_reachable", (consensus.reachable_mask >> index & 1U) != 0}});
  }
  return controllers;
}

Json convert_grid(const GridModel& grid) {
  Json document{{"zones", Json::array()},      {"substations", Json::array()},
                {"feeders", Json::array()},    {"contingencies", Json::array()},
                {"generators", Json::array()}, {"detector_sites", grid.detector_sites}};
  for (std::uint32_t index = 0; index < grid.generators.size(); ++index) {
    document["generators"].push_back(
        {{"name", get_element_name(grid, {ElementKind::generator, index})}});
  }
  for (const Zone& zone : grid.zones) {
    document["zones"].push_back({{"name", zone.name}});
  }
  for (const Substation& substation : grid.substations) {
    document["substations"].push_back({{"name", substation.name},
                                       {"zone", substation.zone},
                                       {"is_retired", substation.is_retired},
                                       {"is_ems_only", substation.is_ems_only}});
  }
  for (FeederId feeder = 0; feeder < grid.feeders.size(); ++feeder) {
    document["feeders"].push_back({{"name", grid.feeders[feeder].name},
                                   {"asset_key", get_asset_key(grid, feeder)},
                                   {"substation", grid.get_feeder_substation(feeder)},
                                   {"zone", grid.get_feeder_zone(feeder)},
                                   {"load_mw", round_mw(grid.feeders[feeder].load_mw)},
                                   {"is_retired", grid.feeders[feeder].is_retired}});
  }
  for (const Contingency& contingency : grid.contingencies) {
    document["contingencies"].push_back(
        {{"name", contingency.name},
         {"kind", contingency_kind_names.at(static_cast<std::size_t>(contingency.kind))},
         {"detector_site", contingency.detector_site},
         {"remote_detector_site", convert_optional(contingency.remote_detector_site)},
         {"is_retired", contingency.is_retired}});
  }
  return document;
}

Json list_undetectable_contingencies(const GridModel& grid, const NodeHealth& node) {
  Json contingencies = Json::array();
  for (const auto& [id, element] : node.elements) {
    if (!element.status.can_detect() && is_watched_by(grid, id, node.node) &&
        !grid.contingencies[id].is_retired) {
      contingencies.push_back(id);
    }
  }
  return contingencies;
}

Json convert_node(const GridModel& grid, const NodeHealth& node, Version active_version) {
  Json alarms = Json::array();
  for (std::size_t alarm = 0; alarm < field_alarm_names.size(); ++alarm) {
    if (node.has_alarm(static_cast<FieldAlarm>(alarm))) {
      alarms.push_back(field_alarm_names[alarm]);
    }
  }
  Json document;
  document["state"] =
      node_state_names.at(static_cast<std::size_t>(get_node_state(node, active_version)));
  document["newest_version"] = node.heartbeat.newest_table.version;
  document["heard_at_us"] = {to_microseconds(node.heard_at[0]), to_microseconds(node.heard_at[1])};
  document["alarms"] = std::move(alarms);
  document["key_epochs"] = node.heartbeat.key_epochs;
  const std::uint16_t scan_ms = node.heartbeat.frequency_scan_ms;
  document["frequency_scan_ms"] = scan_ms > 0 ? Json(scan_ms) : Json();
  document["undetectable_contingencies"] = list_undetectable_contingencies(grid, node);
  return document;
}

Json convert_ems(const EmsStatus& status) {
  Json servers = Json::array();
  for (const EmsServerStatus& server : status.servers) {
    servers.push_back({{"address", server.address},
                       {"state", ems_server_state_names.at(static_cast<std::size_t>(server.state))},
                       {"fault", server.fault}});
  }
  return {{"servers", std::move(servers)},
          {"point_count", status.point_count},
          {"received_count", status.received_count},
          {"good_count", status.good_count}};
}

Json list_rollout(const FieldHealth& field) {
  std::map<Version, std::array<std::uint32_t, 2>, std::greater<>> counts;
  for (const auto* nodes : {&field.substations, &field.detectors}) {
    for (const NodeHealth& node : *nodes) {
      if (!node.is_silent && !node.is_retired) {
        ++counts[node.heartbeat.newest_table.version][nodes == &field.substations ? 0 : 1];
      }
    }
  }
  Json rollout = Json::array();
  for (const auto& [version, count] : counts) {
    rollout.push_back(
        {{"version", version}, {"substation_count", count[0]}, {"detector_count", count[1]}});
  }
  return rollout;
}

}  // namespace

Json make_status_document(const Context& context, const ControllerView& view) {
  const ControllerStatus& status = view.status;
  const raft::Status& consensus = status.consensus;
  const TablePointer table =
      consensus.is_caught_up ? view.history->find_active_table(status.time) : nullptr;
  const auto count_states = [&](const std::vector<NodeHealth>& nodes) {
    return convert_counts(node_state_names, count_node_states(nodes, get_active_version(view)));
  };
  return {
      {"controller", status.controller},
      {"software_version", RAS_VERSION},
      {"time_us", to_microseconds(status.time)},
      {"role", role_names.at(static_cast<std::size_t>(consensus.role))},
      {"term", consensus.term},
      {"leader", convert_optional(consensus.leader)},
      {"commit_index", consensus.commit_index},
      {"is_caught_up", status.is_current()},
      {"is_armed", status.is_armed},
      {"is_monitor_only", consensus.is_caught_up ? Json(view.history->is_monitor_only()) : Json()},
      {"monitor_only_unconfirmed_count",
       consensus.is_caught_up
           ? Json(list_unconfirmed_substations(*view.history, *view.field).size())
           : Json()},
      {"is_episode_open", status.is_episode_open},
      {"controllers", list_controllers(context, consensus)},
      {"active_table", table ? convert_version(*table) : Json()},
      {"settings_revision",
       consensus.is_caught_up ? Json(view.history->settings.back()->revision) : Json()},
      {"model_revision", view.history->models.back()->revision},
      {"format_level",
       consensus.is_caught_up ? Json(to_number(view.history->format_level)) : Json()},
      {"pending_step", pending_step_names.at(static_cast<std::size_t>(status.pending_step))},
      {"substations", count_states(view.field->substations)},
      {"detectors", count_states(view.field->detectors)},
      {"alarm_count", view.alarms->size()},
      {"critical_alarm_count",
       std::ranges::count(*view.alarms, AlarmSeverity::critical, get_alarm_severity)},
      {"unacknowledged_alarm_count",
       std::ranges::count_if(*view.alarms, &Alarm::needs_acknowledgement)},
      {"frequency_hz", convert_live_frequency(view)},
      {"nominal_hz", context.grid.frequency.nominal_hz},
      {"shed_feeder_count", view.shed_feeders->size()},
      {"tripped_unit_count", view.tripped_units.size()},
      {"telemetry_received_per_s", std::round(status.telemetry_received_per_s)},
      {"table_computation_ms", to_milliseconds(status.table_computation_time)},
      {"key_epochs", status.key_epochs},
      {"drop_counts", convert_counts(drop_cause_names, status.drop_counts)}};
}

Reply get_status(Context& context, const Request& request) {
  return make_status_document(context, *request.view);
}

Reply get_grid(Context& context, const Request& /*request*/) {
  return {json_content_type,
          context.grid_document.get([&] { return serialize_json(convert_grid(context.grid)); })};
}

Reply get_grid_file(Context& context, const Request& /*request*/) {
  return {json_content_type, context.grid_file.get([&] { return format_grid(context.grid); })};
}

Reply get_health(Context& context, const Request& request) {
  const FieldHealth& field = *request.view->field;
  const Version active_version = get_active_version(*request.view);
  const auto convert_nodes = [&](const std::vector<NodeHealth>& nodes) {
    Json list = Json::array();
    for (const NodeHealth& node : nodes) {
      list.push_back(convert_node(context.grid, node, active_version));
    }
    return list;
  };
  Json detection = Json::array();
  for (ContingencyId id = 0; id < context.grid.contingencies.size(); ++id) {
    detection.push_back(convert_detection(context.grid, field, id));
  }
  return Json{{"time_us", to_microseconds(request.view->status.time)},
              {"active_version", active_version},
              {"rollout", list_rollout(field)},
              {"substations", convert_nodes(field.substations)},
              {"detectors", convert_nodes(field.detectors)},
              {"detection", std::move(detection)},
              {"ems", convert_ems(request.view->status.ems)}};
}

}  // namespace ras::api
