#include <filesystem>

#include "admin/rasctl/command.hpp"

namespace ras::rasctl {
namespace {

struct IncidentArguments {
  std::string incident_id;
  bool lists_all = false;
  std::string output_stem;
};

std::string get_incident_path(Session& session, const std::string& incident_id) {
  if (incident_id == "latest") {
    const Json items = session.get_connection().fetch_items("/incidents", 1);
    if (items.empty()) {
      throw CommandError(ExitStatus::failure, "no incident is stored");
    }
    return "/incidents/" + items[0].at("incident_id").get<std::string>();
  }
  if (!parse_event_id(incident_id) &&
      incident_id.find_first_not_of("0123456789") != std::string::npos) {
    throw InputError("'{}' is not an ID of `incident list`, an event ID such as 17-3, or `latest`",
                     incident_id);
  }
  return "/incidents/" + incident_id;
}

std::string describe_lost_elements(const Json& incident) {
  const Json& names = incident.at("first_lost_names");
  const std::size_t other_count =
      incident.at("lost_element_count").get<std::size_t>() - names.size();
  return names.empty()     ? "no monitored element"
         : other_count > 0 ? fmt::format("{} and {} more", format_value(names), other_count)
                           : format_value(names);
}

void list_incidents(Session& session, const ListArguments& arguments) {
  session.print_result(
      session.get_connection().fetch_items("/incidents", arguments.limit), [](const Json& items) {
        TextTable table({"INCIDENT", "STARTED", "SUPPLY LOST MW", "OPENED MW", "BLOCKED MW",
                         "STILL OPEN MW", "MWH", "FAILURES", "LOST"});
        for (const Json& incident : items) {
          const Json& restoration = incident.at("restoration");
          table.add_row({incident.at("incident_id"), format_time(incident.at("started_at_us")),
                         format_decimal(incident.at("lost_supply_mw")),
                         format_decimal(incident.at("opened").at("load_mw")),
                         format_decimal(incident.at("blocked").at("load_mw")),
                         format_decimal(restoration.at("open_mw")),
                         restoration.at("energy_not_supplied_mwh"), incident.at("failure_count"),
                         describe_lost_elements(incident)});
        }
        table.print("No incident is stored.");
      });
}

std::string describe_sums(const Json& sums) {
  return fmt::format("{} MW on {} feeders; {} MW on {} units", format_decimal(sums.at("load_mw")),
                     format_value(sums.at("feeder_count")), format_decimal(sums.at("unit_mw")),
                     format_value(sums.at("unit_count")));
}

void print_incident_totals(const Json& incident) {
  const Json& restoration = incident.at("restoration");
  const Json& counts = restoration.at("feeder_counts");
  const Json& blocked = incident.at("blocked");
  TextTable totals;
  totals.add_row({"Incident", incident.at("incident_id")});
  totals.add_row({"Started", format_time(incident.at("started_at_us"))});
  totals.add_row({"Lost", describe_lost_elements(incident)});
  totals.add_row({"Supply lost (MW)", format_decimal(incident.at("lost_supply_mw"))});
  totals.add_row({"Line flow lost (MW)", format_decimal(incident.at("lost_flow_mw"))});
  totals.add_row({"Opened", describe_sums(incident.at("opened"))});
  if (blocked.at("feeder_count") != 0 || blocked.at("unit_count") != 0) {
    totals.add_row({"Would have opened (monitor-only)", describe_sums(blocked)});
  }
  if (const Json& sums = incident.at("blocked_by_frequency"); sums.at("feeder_count") != 0) {
    totals.add_row({"Stages and loop, with nothing shed", describe_sums(sums)});
  }
  totals.add_row({"Last command (ms)", format_decimal(incident.at("latency_ms"))});
  totals.add_row({"Failures", incident.at("failure_count")});
  totals.add_row(
      {"Still open", fmt::format("{} MW on {} feeders", format_decimal(restoration.at("open_mw")),
                                 format_value(counts.at("open")))});
  if (const Json& time_us = restoration.at("last_closed_at_us"); !time_us.is_null()) {
    totals.add_row({"Latest close", format_time(time_us)});
  }
  std::string energy = format_value(restoration.at("energy_not_supplied_mwh"));
  if (const Json& time_us = restoration.at("counted_until_us"); !time_us.is_null()) {
    energy += " until " + format_time(time_us);
  }
  if (counts.at("unknown") != 0) {
    energy += fmt::format(", without {} feeders whose close is not stored",
                          format_value(counts.at("unknown")));
  }
  totals.add_row({"Energy not supplied (MWh)", energy});
  totals.add_row({"Trace", incident.at("is_recording") == true              ? "still recording"
                           : incident.at("trace").at("is_measured") == true ? "stored"
                                                                            : "none"});
  totals.print();
}

struct Column {
  std::string header;
  std::string member;
};

/// A member's suffix selects its format.
void print_section(std::string_view title, const Json& items, const std::vector<Column>& columns) {
  std::vector<std::string> headers;
  std::ranges::transform(columns, std::back_inserter(headers), &Column::header);
  TextTable table(std::move(headers));
  for (const Json& item : items) {
    std::vector<Json> cells;
    cells.reserve(columns.size());
    for (const auto& [header, member] : columns) {
      const Json value = item.value(member, Json());
      cells.push_back(value.is_null()           ? value
                      : member.ends_with("_us") ? Json(format_time(value))
                      : member.ends_with("_mw") || member.ends_with("_ms")
                          ? Json(format_decimal(value))
                          : value);
    }
    table.add_row(cells);
  }
  fmt::print("\n{}\n", title);
  table.print();
}

void print_measurements(const Json& incident) {
  Json courses = Json::array();
  for (const auto& [member, label] :
       {std::pair("measured", "measured"), std::pair("predicted", "predicted with the scheme"),
        std::pair("unprotected", "predicted with no shed")}) {
    if (const Json& extremes = incident.at("frequency").at(member); !extremes.is_null()) {
      courses.emplace_back(extremes)["label"] = label;
    }
  }
  print_section(
      "Frequency (Hz)", courses,
      {{"COURSE", "label"}, {"LOWEST", "min_hz"}, {"AT", "min_at_us"}, {"HIGHEST", "max_hz"}});
  print_section("Flows (MW)", incident.at("flows"),
                {{"BRANCH", "name"},
                 {"RATING", "rating_mw"},
                 {"BEFORE", "measured_before_mw"},
                 {"PEAK", "measured_peak_mw"},
                 {"AFTER", "measured_mw"},
                 {"PREDICTED", "predicted_mw"},
                 {"WITH NO SHED", "unprotected_mw"}});
}

void print_incident(const Json& incident, bool lists_all) {
  print_incident_totals(incident);
  print_section("Losses", incident.at("losses"),
                {{"EVENT", "event_id"},
                 {"DETECTED", "detected_at_us"},
                 {"ELEMENT", "contingency_name"},
                 {"KIND", "kind"},
                 {"TRIPPED FOR", "commanded_by"},
                 {"MW", "power_mw"},
                 {"REMAINING MW", "remaining_mw"},
                 {"ENTRY MW", "added_entry_mw"},
                 {"VERSION", "version"}});
  print_measurements(incident);
  std::vector<Column> sum_columns{{"STATUS", "status"},        {"CAUSE", "cause"},
                                  {"FEEDERS", "feeder_count"}, {"MW", "load_mw"},
                                  {"UNITS", "unit_count"},     {"UNIT MW", "unit_mw"},
                                  {"MWH", "energy_mwh"}};
  print_section("By cause", incident.at("causes"), sum_columns);
  sum_columns.insert(sum_columns.begin(), {"ZONE", "zone_name"});
  print_section("By zone", incident.at("zones"), sum_columns);

  Json times = Json::array();
  for (const auto& [member, label] :
       {std::pair("command", "detection to command"), std::pair("opening", "command to opening")}) {
    if (const Json& delays = incident.at("times").at(member); !delays.is_null()) {
      times.emplace_back(delays)["label"] = label;
    }
  }
  print_section("Times (ms)", times,
                {{"INTERVAL", "label"},
                 {"BREAKERS", "count"},
                 {"SHORTEST", "min_ms"},
                 {"MEDIAN", "median_ms"},
                 {"LONGEST", "max_ms"}});

  Json operations = Json::array();
  for (Json operation : incident.at("operations")) {
    const bool is_late = operation.at("is_late");
    const std::string status = operation.at("status");
    if (lists_all || is_late || status == "breaker_failed" || status == "unconfirmed") {
      operation["status"] = status + (is_late ? ", late" : "");
      operations.push_back(std::move(operation));
    }
  }
  print_section(lists_all ? "Breakers" : "Failures", operations,
                {{"KIND", "kind"},
                 {"ID", "id"},
                 {"NAME", "name"},
                 {"SUBSTATION", "substation_name"},
                 {"STATUS", "status"},
                 {"CAUSE", "cause"},
                 {"MW", "power_mw"},
                 {"COMMANDED", "commanded_at_us"},
                 {"AFTER MS", "command_delay_ms"},
                 {"OPENING MS", "opening_delay_ms"},
                 {"CLOSED", "closed_at_us"}});
  Json commands = incident.at("commands");
  for (Json& action : commands) {
    action["state"] = action.at("command").at("state");
  }
  print_section("Operator commands", commands,
                {{"TIME", "time_us"},
                 {"USER", "user"},
                 {"STATE", "state"},
                 {"FEEDERS", "feeder_count"},
                 {"COMMAND", "description"}});
}

void show_incident(Session& session, const IncidentArguments& arguments) {
  session.print_result(
      session.get_connection().fetch_json(get_incident_path(session, arguments.incident_id) +
                                          (arguments.lists_all ? "?operations=all" : "")),
      [&](const Json& incident) { print_incident(incident, arguments.lists_all); });
}

void export_comtrade(Session& session, const IncidentArguments& arguments) {
  const std::string path = get_incident_path(session, arguments.incident_id);
  const Json files = session.get_connection().fetch_json(path + "/comtrade");
  std::filesystem::path stem =
      arguments.output_stem.empty()
          ? std::filesystem::path(files.at("file_stem").get<std::string>()).filename()
          : std::filesystem::path(arguments.output_stem);
  if (stem.extension() == ".cfg" || stem.extension() == ".dat") {
    stem.replace_extension();
  }
  Json names = Json::array();
  for (const char* const extension : {"cfg", "dat"}) {
    const std::string name = fmt::format("{}.{}", stem.string(), extension);
    write_output(name, files.at(extension).get<std::string>());
    names.push_back(name);
  }
  session.print_result(Json{{"files", names}},
                       [&](const Json&) { fmt::print("Wrote {}.\n", format_value(names)); });
}

}  // namespace

void add_incident_commands(CLI::App& app, Session& session) {
  constexpr const char* id_description = "An ID of `incident list`, any of its events, or `latest`";
  CLI::App& group = add_group(app, "incident", "Account for a whole disturbance");
  add_list_command(group, "list", "List the incidents", session, list_incidents);
  auto [show, show_arguments] =
      add_command(group, "show", "Print an incident's report", session, show_incident);
  show.add_option("incident_id", show_arguments.incident_id, id_description)->required();
  show.add_flag("--all", show_arguments.lists_all, "List every breaker, not only the failures");
  auto [comtrade, comtrade_arguments] = add_command(
      group, "comtrade", "Write an incident's trace as COMTRADE", session, export_comtrade);
  comtrade.add_option("incident_id", comtrade_arguments.incident_id, id_description)->required();
  comtrade.add_option("-o,--output", comtrade_arguments.output_stem,
                      "The files' path without .cfg and .dat; by default incident-ID");
}

}  // namespace ras::rasctl
