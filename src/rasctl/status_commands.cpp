#include "rasctl/command.hpp"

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

void print_status(const Json& status) {
  const Json& active = status.at("active_table");
  Json unreachable_controllers = Json::array();
  for (const Json& peer : status.at("controllers")) {
    if (peer.at("is_reachable") == false) {
      unreachable_controllers.push_back(peer.at("controller"));
    }
  }
  TextTable table;
  table.add_row({"Scheme", status.at("is_armed") == true ? "armed" : "NOT ARMED"});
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
  table.add_row({"Substations", format_node_counts(status.at("substations"))});
  table.add_row({"Detectors", format_node_counts(status.at("detectors"))});
  table.add_row({"Telemetry per second", status.at("telemetry_received_per_s")});
  table.add_row({"Episode open", status.at("is_episode_open")});
  table.add_row({"Shed feeders", status.at("shed_feeder_count")});
  table.add_row(
      {"Alarms", fmt::format("{} ({} unacknowledged)", format_value(status.at("alarm_count")),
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

struct StatusArguments {
  std::optional<double> timeout_s;
};

void show_status(Session& session, const StatusArguments& arguments) {
  const auto is_ready = [&](const Json& status) {
    return arguments.timeout_s ? is_healthy(status) : status.at("is_armed") == true;
  };
  const Json status = poll_until(
      arguments.timeout_s.value_or(0), [&] { return session.get_connection().fetch_status(); },
      is_ready);
  session.print_result(status, print_status);
  session.exit_status = is_ready(status) ? ExitStatus::success : ExitStatus::failure;
}

void print_zones(const GridModel& grid, const Json& document) {
  fmt::print("Version {}: import {} MW, safe import limit {} MW\n\n",
             format_value(document.at("table").at("version")),
             format_decimal(document.at("import_mw")),
             format_decimal(document.at("safe_import_limit_mw")));
  TextTable table({"ID", "ZONE", "PRIORITY", "LOAD MW", "SHEDDABLE MW", "ARMED MW", "SHED FEEDERS",
                   "SUBSTATIONS"});
  for (const Json& zone : document.at("zones")) {
    table.add_row({zone.at("zone"), grid.zones.at(zone.at("zone")).name, zone.at("priority"),
                   format_decimal(zone.at("load_mw")), format_decimal(zone.at("sheddable_mw")),
                   format_decimal(zone.at("armed_mw")), zone.at("shed_feeders").size(),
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

void print_health(const GridModel& grid, const Json& health, bool lists_all) {
  TextTable rollout({"NEWEST VERSION", "SUBSTATIONS", "DETECTORS"});
  for (const Json& row : health.at("rollout")) {
    rollout.add_row({row.at("version"), row.at("substation_count"), row.at("detector_count")});
  }
  fmt::print("Active version: {}\n\n", format_value(health.at("active_version")));
  rollout.print("No node is heard.");

  TextTable nodes({"NODE", "LOCATION", "STATE", "VERSION", "HEARD ON A", "HEARD ON B", "ALARMS"});
  const auto add_node = [&](NodeId id, const std::string& location, const Json& node) {
    if (lists_all || node.at("state") != "current" || !node.at("alarms").empty()) {
      nodes.add_row({to_string(id), location, node.at("state"), node.at("newest_version"),
                     format_time(node.at("heard_at_us").at(0)),
                     format_time(node.at("heard_at_us").at(1)), node.at("alarms")});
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

/// Moves to the next controller when a stream ends, until all of them have failed in a row.
void watch_stream(Session& session) {
  std::vector<ApiClient>& clients = session.get_connection().get_clients();
  std::string last_event_id;
  std::size_t failure_count = 0;
  for (std::size_t index = 0; failure_count++ < clients.size();
       index = (index + 1) % clients.size()) {
    try {
      const ApiResponse response =
          clients[index].read_stream(last_event_id, [&](const StreamEvent& event) {
            last_event_id = event.id;
            failure_count = 0;
            return print_stream_event(session, event);
          });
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
