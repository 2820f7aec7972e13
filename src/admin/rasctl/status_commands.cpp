#include "admin/rasctl/command.hpp"

namespace ras::rasctl {
namespace {

std::string format_node_counts(const Json& counts) {
  std::string text = format_value(counts.at("current")) + " current";
  for (const char* const state : {"lagging", "degraded", "silent"}) {
    if (counts.at(state) != 0) {
      text += fmt::format(", {} {}", format_value(counts.at(state)), state);
    }
  }
  return text;
}

/// Such as "5 protected, 3 unprotected".
std::string describe_protection(Connection& connection) {
  const Json counts = connection.fetch_json("/zones").at("protection_counts");
  Json parts = Json::array();
  for (const char* const state : {"protected", "on_default", "unprotected", "out_of_service"}) {
    if (counts.at(state) != 0) {
      parts.push_back(fmt::format("{} {}", format_value(counts.at(state)), state));
    }
  }
  return format_value(parts);
}

void print_status(Connection& connection, const Json& status) {
  const Json& active = status.at("active_table");
  Json unreachable_controllers = Json::array();
  for (const Json& peer : status.at("controllers")) {
    if (peer.at("is_reachable") == false) {
      unreachable_controllers.push_back(peer.at("controller"));
    }
  }
  TextTable table;
  const bool is_armed = status.at("is_armed") == true;
  const bool is_monitor_only = status.value("is_monitor_only", Json()) == true;
  const Json unconfirmed_count = status.value("monitor_only_unconfirmed_count", Json());
  const bool is_unconfirmed = unconfirmed_count > 0;
  table.add_row({"Scheme", is_monitor_only
                               ? fmt::format("MONITOR-ONLY: {}{}",
                                             is_unconfirmed ? "UNCONFIRMED, breakers may still open"
                                                            : "every output is blocked",
                                             is_armed ? "" : "; NO CURRENT TABLE")
                           : !is_armed      ? "NOT ARMED"
                           : is_unconfirmed ? "armed; outputs may still be blocked"
                                            : "armed"});
  if (is_unconfirmed) {
    table.add_row({"Monitor-only switch",
                   fmt::format("UNCONFIRMED by {} substations", unconfirmed_count.dump())});
  }
  if (!active.is_null()) {
    table.add_row({status.value("is_monitor_only", Json()) == true ? "Contingencies, if released"
                                                                   : "Contingencies",
                   describe_protection(connection)});
  }
  table.add_row(
      {"Controller",
       fmt::format("{} ({}, software {})", format_value(status.at("controller")),
                   format_value(status.at("role")), format_value(status.at("software_version")))});
  table.add_row({"Caught up", status.at("is_caught_up")});
  table.add_row({"Leader", status.at("leader")});
  table.add_row({"Unreachable controllers", unreachable_controllers});
  if (!active.is_null()) {
    const double age_us =
        status.at("time_us").get<double>() - active.at("snapshot_time_us").get<double>();
    table.add_row({"Active table", fmt::format("version {}, {:.1f} s old",
                                               format_value(active.at("version")), age_us / 1e6)});
  }
  table.add_row({"Settings revision", status.at("settings_revision")});
  table.add_row({"Model revision", status.at("model_revision")});
  // A controller of the previous release does not state it.
  table.add_row({"Format level", status.value("format_level", Json(0))});
  table.add_row({"Substations", format_node_counts(status.at("substations"))});
  table.add_row({"Detectors", format_node_counts(status.at("detectors"))});
  table.add_row({"Telemetry per second", status.at("telemetry_received_per_s")});
  table.add_row({"Episode open", status.at("is_episode_open")});
  table.add_row({"Shed feeders", status.at("shed_feeder_count")});
  if (status.value("tripped_unit_count", 0) > 0) {
    table.add_row({"Tripped units", status.at("tripped_unit_count")});
  }
  table.add_row({"Alarms", fmt::format("{} ({} critical, {} unacknowledged)",
                                       format_value(status.at("alarm_count")),
                                       format_value(status.at("critical_alarm_count")),
                                       format_value(status.at("unacknowledged_alarm_count")))});
  table.print();
}

/// Armed, with every controller reachable and every field node current.
bool is_healthy(const Json& status) {
  const auto is_current = [](const Json& counts) {
    return counts.at("silent") == 0 && counts.at("degraded") == 0 && counts.at("lagging") == 0;
  };
  return status.at("is_armed") == true && !status.at("leader").is_null() &&
         is_current(status.at("substations")) && is_current(status.at("detectors")) &&
         std::ranges::all_of(status.at("controllers"),
                             [](const Json& peer) { return peer.at("is_reachable") == true; });
}

/// What /status does not show: each controller's own state, and the nodes' disks and station LANs.
std::vector<std::string> list_node_faults(Session& session) {
  std::vector<std::string> faults;
  GlobalOptions options = session.options;
  options.controller.reset();
  Connection connection(options);
  const std::vector<Json> statuses = connection.fetch_from_every_controller("/status");
  const std::vector<Json> alarms = connection.fetch_from_every_controller("/alarms");
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    if (statuses[index].is_null() || alarms[index].is_null()) {
      faults.push_back(fmt::format("controller:{} does not answer", index));
    } else if (statuses[index].at("is_caught_up") == false ||
               statuses[index].at("role") == "recovering") {
      faults.push_back(fmt::format("controller:{} has not caught up", index));
    } else if (std::ranges::any_of(alarms[index].at("items"), [](const Json& alarm) {
                 return alarm.at("name") == "disk_failure";
               })) {
      faults.push_back(fmt::format("controller:{} has disk_failure", index));
    }
  }
  const Json health = session.get_connection().fetch_json("/health");
  for (const std::string role : {"detector", "substation"}) {
    for (std::size_t index = 0; index < health.at(role + "s").size(); ++index) {
      const Json& node = health.at(role + "s")[index];
      if (node.at("state") == "retired" || node.at("state") == "ems_only") {
        continue;
      }
      for (const Json& alarm : node.at("alarms")) {
        // A detector's inputs are redundant.
        if (alarm == "disk_failure" || (alarm == "station_lan_failure" && role == "substation")) {
          faults.push_back(fmt::format("{}:{} has {}", role, index, format_value(alarm)));
        }
      }
      for (const Json& id : node.value("undetectable_contingencies", Json::array())) {
        faults.push_back(fmt::format("{}:{} has too few ready relays for contingency {}", role,
                                     index, id.dump()));
      }
    }
  }
  return faults;
}

struct StatusArguments {
  std::optional<double> timeout_s;
};

void show_status(Session& session, const StatusArguments& arguments) {
  std::vector<std::string> faults;
  const auto fetch_status = [&] {
    Json status = session.get_connection().fetch_json("/status");
    faults = arguments.timeout_s && is_healthy(status) ? list_node_faults(session)
                                                       : std::vector<std::string>();
    return status;
  };
  const auto is_ready = [&](const Json& status) {
    return arguments.timeout_s ? is_healthy(status) && faults.empty()
                               : status.at("is_armed") == true;
  };
  const Json status = poll_until(arguments.timeout_s.value_or(0), fetch_status, is_ready);
  for (const std::string& fault : faults) {
    fmt::print(stderr, "rasctl: {}\n", fault);
  }
  session.print_result(status,
                       [&](const Json&) { print_status(session.get_connection(), status); });
  session.exit_status = is_ready(status) ? ExitStatus::success : ExitStatus::failure;
}

void print_zones(const GridModel& grid, const Json& document) {
  fmt::print("Version {}: import {} MW, safe import limit {} MW\n",
             format_value(document.at("table").at("version")),
             format_decimal(document.at("import_mw")),
             format_decimal(document.at("safe_import_limit_mw")));
  if (const Json limit = document.value("import_limit", Json()); limit.is_object()) {
    fmt::print("Limited by: {}\n", format_value(limit.at("description")));
    if (!limit.at("age_s").is_null()) {
      fmt::print("Age of the limit: {} s\n", format_decimal(limit.at("age_s")));
    }
  }
  fmt::print("\n");
  TextTable table({"ID", "ZONE", "PRIORITY", "LOAD MW", "SHEDDABLE MW", "ARMED MW", "SHED FEEDERS",
                   "SUBSTATIONS"});
  for (const Json& zone : document.at("zones")) {
    const std::size_t unconfirmed_count = zone.value("unconfirmed_feeders", Json::array()).size();
    const std::string shed_count = fmt::format(
        "{}{}", zone.at("shed_feeders").size(),
        unconfirmed_count == 0 ? "" : fmt::format(", {} unconfirmed", unconfirmed_count));
    table.add_row({zone.at("zone"), grid.zones.at(zone.at("zone")).name, zone.at("priority"),
                   format_decimal(zone.at("load_mw")), format_decimal(zone.at("sheddable_mw")),
                   format_decimal(zone.at("armed_mw")), shed_count,
                   format_node_counts(zone.at("substations"))});
  }
  table.print();
}

void show_zones(Session& session) {
  session.print_result(session.get_connection().fetch_json("/zones"),
                       [&](const Json& zones) { print_zones(session.get_grid(), zones); });
}

struct HealthArguments {
  bool lists_all = false;
};

void print_detection(const GridModel& grid, const Json& detections, bool lists_all) {
  TextTable table({"CONTINGENCY", "DETECTION", "SITE", "RELAYS", "SCAN MS", "INPUT FAULTS"});
  for (ContingencyId id = 0; id < detections.size(); ++id) {
    const Json& detection = detections[id];
    Json faults = detection.at("input_faults");
    for (const Json& site : detection.at("sites")) {
      const bool is_abnormal =
          detection.at("state") != "normal" || site.at("ready_relay_count") < 3;
      if (lists_all || (is_abnormal && !grid.contingencies.at(id).is_retired)) {
        table.add_row({grid.contingencies.at(id).name, detection.at("state"),
                       grid.substations.at(grid.detector_sites.at(site.at("site"))).name,
                       site.at("tolerance"), site.value("max_scan_interval_ms", Json()),
                       std::exchange(faults, Json::array())});
      }
    }
  }
  fmt::print("\n");
  table.print(
      "Every element has three working relays at each site: no one relay causes or prevents a "
      "shed.");
}

void print_ems(const Json& ems) {
  TextTable table({"EMS SERVER", "STATE", "FAULT"});
  for (const Json& server : ems.at("servers")) {
    table.add_row({server.at("address"), server.at("state"), server.at("fault")});
  }
  fmt::print("\n");
  table.print();
  fmt::print("Of {} mapped points, {} are received and {} are good.\n",
             format_value(ems.at("point_count")), format_value(ems.at("received_count")),
             format_value(ems.at("good_count")));
}

void print_health(const GridModel& grid, const Json& health, bool lists_all) {
  TextTable rollout({"NEWEST VERSION", "SUBSTATIONS", "DETECTORS"});
  for (const Json& row : health.at("rollout")) {
    rollout.add_row({row.at("version"), row.at("substation_count"), row.at("detector_count")});
  }
  fmt::print("Active version: {}\n\n", format_value(health.at("active_version")));
  rollout.print("No node is heard.");

  TextTable nodes({"NODE", "LOCATION", "STATE", "VERSION", "HEARD ON A", "HEARD ON B",
                   "FREQUENCY SCAN MS", "ALARMS"});
  const auto add_node = [&](NodeId id, const std::string& location, const Json& node) {
    const bool is_abnormal = node.at("state") != "current" || !node.at("alarms").empty();
    if (lists_all ||
        (is_abnormal && node.at("state") != "retired" && node.at("state") != "ems_only")) {
      nodes.add_row({to_string(id), location, node.at("state"), node.at("newest_version"),
                     format_time(node.at("heard_at_us").at(0)),
                     format_time(node.at("heard_at_us").at(1)),
                     node.value("frequency_scan_ms", Json()), node.at("alarms")});
    }
  };
  for (std::uint32_t index = 0; index < health.at("detectors").size(); ++index) {
    const std::string& site = grid.substations.at(grid.detector_sites.at(index / 2)).name;
    add_node({Role::detector, index}, site + (index % 2 == 0 ? " side A" : " side B"),
             health.at("detectors")[index]);
  }
  for (std::uint32_t index = 0; index < health.at("substations").size(); ++index) {
    add_node({Role::substation, index}, grid.substations.at(index).name,
             health.at("substations")[index]);
  }
  fmt::print("\n");
  nodes.print("Every substation and detector is current.");
  print_detection(grid, health.at("detection"), lists_all);
  if (health.contains("ems") && !health.at("ems").at("servers").empty()) {
    print_ems(health.at("ems"));
  }
}

void show_health(Session& session, const HealthArguments& arguments) {
  session.print_result(session.get_connection().fetch_json("/health"), [&](const Json& health) {
    print_health(session.get_grid(), health, arguments.lists_all);
  });
}

void show_metrics(Session& session) {
  fmt::print("{}", session.get_connection().fetch_text("/metrics"));
}

bool print_stream_event(const Session& session, const StreamEvent& event) {
  const Json data = Json::parse(event.data);
  if (session.options.is_json) {
    fmt::print("{}\n", Json{{"id", event.id}, {"type", event.type}, {"data", data}}.dump());
  } else if (event.type != "status" && event.type != "acknowledgement") {
    for (const Json& item : data.is_array() ? data : Json::array({data})) {
      std::string line = event.type;
      for (const auto& member : item.items()) {
        line += fmt::format(" {}={}", member.key(), format_value(member.value()));
      }
      fmt::print("{}\n", line);
    }
  }
  return std::fflush(stdout) == 0;
}

/// Chooses a controller again when its stream ends or it loses its quorum, until as many streams as
/// there are controllers have failed in a row.
void watch_stream(Session& session) {
  // One status arrives each second, and an election takes less than this.
  constexpr int max_stale_status_count = 3;
  Connection& connection = session.get_connection();
  std::string last_event_id;
  for (std::size_t failure_count = 0; failure_count++ < connection.get_clients().size();) {
    int stale_status_count = 0;
    try {
      const ApiResponse response =
          connection.choose_client().read_stream(last_event_id, [&](const StreamEvent& event) {
            last_event_id = event.id;
            failure_count = 0;
            if (event.type == "status") {
              const bool is_current = Json::parse(event.data).at("is_caught_up");
              stale_status_count = is_current ? 0 : stale_status_count + 1;
            }
            return print_stream_event(session, event) &&
                   stale_status_count < max_stale_status_count;
          });
      if (response.status == http_status::unavailable) {
        connection.skip_client();
      }
      if (std::ferror(stdout) != 0) {
        return;
      }
      if (!response.is_success() && response.status != http_status::unavailable) {
        Connection::throw_response_error(response);
      }
    } catch (const ApiConnectionError& error) {
      fmt::print(stderr, "rasctl: {}\n", error.what());
    }
  }
  throw CommandError(ExitStatus::unavailable, "no controller serves the stream");
}

}  // namespace

void add_status_commands(CLI::App& app, Session& session) {
  auto [status, status_arguments] = add_command(
      app, "status", "Show the scheme's state; exit 1 unless it is armed", session, show_status);
  status
      .add_option("--wait-healthy", status_arguments.timeout_s,
                  "Wait this many seconds for every node to be current too; exit 1 otherwise")
      ->check(CLI::Range(0, 3600));
  add_command(app, "zones", "Show armed MW and health by zone, and the safe import limit", session,
              show_zones);
  auto [health, health_arguments] =
      add_command(app, "health", "Show the version rollout and the nodes that need attention",
                  session, show_health);
  health.add_flag("--all", health_arguments.lists_all, "List the healthy nodes too");
  add_command(app, "watch", "Print events, reports, alarms and versions as they happen", session,
              watch_stream);
  add_command(app, "metrics", "Print the Prometheus metrics", session, show_metrics);
}

}  // namespace ras::rasctl
