#include <fmt/format.h>

#include <sstream>

#include "admin/rasctl/command.hpp"
#include "admin/registers/name_index.hpp"
#include "arming/types/alarm_text.hpp"

namespace ras::rasctl {
namespace {

struct TableArguments {
  std::optional<Version> version;
  std::vector<std::string> contingencies;
  bool is_summary = false;

  std::string format_version() const { return version ? std::to_string(*version) : "active"; }
};

void list_tables(Session& session, const ListArguments& arguments) {
  session.print_result(
      session.get_connection().fetch_items("/tables", arguments.limit), [](const Json& items) {
        TextTable table({"VERSION", "SNAPSHOT", "ACTIVATION", "SETTINGS", "DIGEST"});
        for (const Json& item : items) {
          table.add_row({item.at("version"), format_time(item.at("snapshot_time_us")),
                         format_time(item.at("activation_time_us")), item.at("settings_revision"),
                         item.at("digest")});
        }
        table.print();
      });
}

void dump_table(Session& session, const TableArguments& arguments) {
  fmt::print("{}\n", session.get_connection().fetch_text("/tables/" + arguments.format_version()));
}

/// The zones with the most load, such as "North 120, East 45, 3 more".
std::string summarize_zones(const GridModel& grid, const Json& zone_mw) {
  constexpr std::size_t max_listed_count = 4;
  std::multimap<double, ZoneId, std::greater<>> zones;
  for (ZoneId zone = 0; zone < zone_mw.size(); ++zone) {
    if (zone_mw[zone] > 0) {
      zones.emplace(zone_mw[zone], zone);
    }
  }
  Json parts = Json::array();
  for (const auto& [load_mw, zone] : zones) {
    if (parts.size() == max_listed_count) {
      parts.push_back(fmt::format("{} more", zones.size() - max_listed_count));
      break;
    }
    parts.push_back(fmt::format("{} {:.0f}", grid.zones.at(zone).name, load_mw));
  }
  return format_value(parts);
}

std::string describe_protection(const Json& row) {
  const std::string state = row.at("protection");
  const std::string reason = row.at("protection_reason");
  return reason.empty() ? state : state + ": " + reason;
}

/// The model that vouches for a single, or else how it fails in AC.
std::string describe_verification(const Json& row) {
  const std::string model = row.at("verified_by");
  const std::string verdict = row.at("ac").at("verdict");
  return verdict == "secure" || verdict == "unchecked" ? model
                                                       : fmt::format("{} (AC {})", model, verdict);
}

std::string describe_ac_result(const GridModel& grid, const Json& result) {
  if (!result.contains("branch")) {
    return result.at("verdict");
  }
  return fmt::format("{}; {} at {}% of its MVA rating; {}", format_value(result.at("verdict")),
                     describe_branch(grid, result.at("branch")),
                     format_decimal(result.at("loading_percent")),
                     describe_voltage(grid, result.at("bus"), result.at("voltage_pu")));
}

std::string describe_shortfall(const Json& row) {
  const std::string insecurity = row.at("insecurity");
  const double blocked_mw = row.value("blocked_relief_mw", 0.0);
  return format_decimal(row.at("shortfall_mw")) +
         (blocked_mw > 0 ? fmt::format(" ({:.0f} MW of relief not allowed)", blocked_mw) : "") +
         (insecurity == "none" || insecurity == "shortfall" ? "" : " (" + insecurity + ")");
}

/// Such as "30.0 on 12, 14".
Json describe_units(const Json& row) {
  const Json units = row.value("units", Json::array());
  return units.empty() ? Json()
                       : Json(fmt::format("{} on {}", format_decimal(row.at("unit_mw")),
                                          format_value(units)));
}

void print_groups(const GridModel& grid, const Json& groups) {
  TextTable table({"GROUP", "CONTINGENCIES", "ASSURANCE", "PROTECTION", "ARMED MW", "SHORTFALL MW",
                   "FEEDERS", "UNIT MW", "UF PLAN %", "MW BY ZONE"});
  for (const Json& row : groups) {
    table.add_row({row.at("name"), row.at("contingencies"), row.at("assurance"),
                   describe_protection(row), format_decimal(row.at("armed_mw")),
                   describe_shortfall(row), row.at("feeder_count"), describe_units(row),
                   format_decimal(row.value("underfrequency_percent", Json())),
                   summarize_zones(grid, row.at("zone_mw"))});
  }
  if (!groups.empty()) {
    fmt::print("\n");
    table.print();
  }
}

void print_advice(const GridModel& grid, const Json& matrix) {
  TextTable table({"OUTAGE", "WHAT THE SHED LEAVES, AND THE CURE"});
  for (const char* list : {"contingencies", "groups"}) {
    for (const Json& row : matrix.at(list)) {
      if (!row.at("overloads").empty()) {
        table.add_row({row.contains("name")
                           ? row.at("name")
                           : Json(grid.contingencies.at(row.at("contingency")).name),
                       row.at("advice")});
      }
    }
  }
  fmt::print("\n");
  table.print("The table has no generator advice.");
}

void print_stages(const Json& stages) {
  TextTable table({"UF STAGE HZ", "MW", "RESERVED MW"});
  for (const Json& stage : stages) {
    table.add_row({stage.at("frequency_hz"), format_decimal(stage.at("load_mw")),
                   format_decimal(stage.at("reserved_mw"))});
  }
  if (!stages.empty()) {
    fmt::print("\n");
    table.print();
  }
}

void print_matrix(const GridModel& grid, const Json& matrix) {
  fmt::print("Version {}: {} cases verified, {} alarmed; sets of more than {} are unverified\n\n",
             format_value(matrix.at("table").at("version")),
             format_value(matrix.at("verified_case_count")),
             format_value(matrix.at("alarmed_case_count")),
             format_value(matrix.at("max_verified_size")));
  TextTable table({"ID", "CONTINGENCY", "STATE", "PROTECTION", "FLOW MW", "REQUIRED MW", "ARMED MW",
                   "SHORTFALL MW", "FEEDERS", "UNIT MW", "UF PLAN %", "VERIFIED BY", "MW BY ZONE"});
  for (const Json& row : matrix.at("contingencies")) {
    table.add_row({row.at("contingency"), grid.contingencies.at(row.at("contingency")).name,
                   row.at("state"), describe_protection(row), format_decimal(row.at("flow_mw")),
                   format_decimal(row.at("required_mw")), format_decimal(row.at("armed_mw")),
                   describe_shortfall(row), row.at("feeder_count"), describe_units(row),
                   format_decimal(row.value("underfrequency_percent", Json())),
                   describe_verification(row), summarize_zones(grid, row.at("zone_mw"))});
  }
  table.print();
  print_groups(grid, matrix.at("groups"));
  print_stages(matrix.value("underfrequency_stages", Json::array()));
  print_advice(grid, matrix);
}

void show_matrix(Session& session, const TableArguments& arguments) {
  session.print_result(
      session.get_connection().fetch_json("/matrix?version=" + arguments.format_version()),
      [&](const Json& matrix) { print_matrix(session.get_grid(), matrix); });
}

void print_entry(const GridModel& grid, const Json& entry, bool is_summary) {
  TextTable totals;
  totals.add_row({"Version", entry.at("version")});
  for (const ContingencyId id : entry.at("contingencies")) {
    const auto is_listed = [&](const char* list) {
      return std::count(entry.at(list).begin(), entry.at(list).end(), id) > 0;
    };
    const char* const remark = is_listed("undetectable_contingencies") ? " (WOULD NOT BE DETECTED)"
                               : is_listed("out_of_service_contingencies") ? " (out of service)"
                                                                           : "";
    totals.add_row(
        {"Contingency", fmt::format("{} {}{}", id, grid.contingencies.at(id).name, remark)});
  }
  totals.add_row({"Shed", fmt::format("{} MW on {} feeders", format_decimal(entry.at("load_mw")),
                                      entry.at("feeders").size())});
  if (const Json& unreachable = entry.at("unreachable_feeders"); !unreachable.empty()) {
    totals.add_row({"Unreachable",
                    fmt::format("{} of these feeders WOULD NOT OPEN in time", unreachable.size())});
  }
  for (const Json& unit : entry.value("units", Json::array())) {
    const Json& unreachable = entry.at("unreachable_units");
    totals.add_row(
        {"Trip", fmt::format("{}: {} MW{}", format_value(unit.at("name")),
                             format_decimal(unit.at("output_mw")),
                             std::count(unreachable.begin(), unreachable.end(), unit.at("unit")) > 0
                                 ? " (WOULD NOT TRIP)"
                                 : "")});
  }
  if (entry.value("has_withheld_units", false)) {
    totals.add_row({"Withheld", "units, for the frequency or for max_generation_trip_mw"});
  }
  totals.add_row(
      {"After the shed",
       fmt::format("{}; highest branch loading {}%; lowest frequency {:.2f} Hz, highest {:.2f} Hz",
                   entry.at("is_secure") == true ? "secure" : "INSECURE",
                   format_decimal(entry.at("max_loading_percent")),
                   entry.at("min_frequency_hz").get<double>(),
                   entry.at("max_frequency_hz").get<double>())});
  if (entry.at("withheld_mw") > 0) {
    totals.add_row({"Withheld", fmt::format("{} MW of branch relief, for the frequency",
                                            format_decimal(entry.at("withheld_mw")))});
  }
  totals.add_row({"Alarmed", entry.at("is_alarmed")});
  totals.add_row({"Assurance", entry.at("assurance")});
  totals.add_row({"Verified by", entry.at("verified_by")});
  if (grid.ac) {
    totals.add_row({"AC power flow", describe_ac_result(grid, entry.at("ac"))});
  }
  if (!entry.at("overloads").empty()) {
    totals.add_row({"Advice", entry.at("advice")});
  }
  totals.print();

  TextTable zones({"ZONE", "FEEDERS", "MW"});
  TextTable feeders({"ZONE", "ID", "FEEDER", "SUBSTATION", "MW", "CONSTRAINT"});
  for (const Json& zone : entry.at("zones")) {
    const std::string& zone_name = grid.zones.at(zone.at("zone")).name;
    zones.add_row({zone_name, zone.at("feeders").size(), format_decimal(zone.at("load_mw"))});
    for (const Json& item : zone.at("feeders")) {
      const FeederId feeder = item.at("feeder");
      feeders.add_row({zone_name, feeder, grid.feeders.at(feeder).name,
                       grid.substations[grid.get_feeder_substation(feeder)].name,
                       format_decimal(item.at("load_mw")), item.at("constraint")});
    }
  }
  fmt::print("\n");
  zones.print(entry.value("units", Json::array()).empty() ? "The entry is empty."
                                                          : "The entry has no feeder.");
  if (!is_summary && !entry.at("zones").empty()) {
    fmt::print("\n");
    feeders.print();
  }
}

/// Splits each argument at its commas, unless it is the name of a contingency or a group.
std::vector<std::string> split_lists(const GridModel& grid,
                                     std::span<const std::string> arguments) {
  std::vector<std::string> items;
  for (const std::string& text : arguments) {
    if (!NameIndex("contingency", grid.contingencies).find_ids(text).empty() ||
        !NameIndex("group", grid.groups).find_ids(text).empty()) {
      items.push_back(text);
      continue;
    }
    std::istringstream stream(text);
    for (std::string item; std::getline(stream, item, ',');) {
      if (!item.empty()) {
        items.push_back(item);
      }
    }
  }
  return items;
}

void show_entry(Session& session, const TableArguments& arguments) {
  std::vector<ContingencyId> contingencies;
  const GridModel& grid = session.get_grid();
  for (const std::string& text : split_lists(grid, arguments.contingencies)) {
    if (const auto groups = NameIndex("group", grid.groups).find_ids(text); groups.empty()) {
      contingencies.push_back(session.resolve_contingency(text));
    } else {
      std::ranges::copy(grid.groups[groups.front()].contingencies,
                        std::back_inserter(contingencies));
    }
  }
  const std::string path = fmt::format("/entry?version={}&contingencies={}",
                                       arguments.format_version(), fmt::join(contingencies, ","));
  session.print_result(session.get_connection().fetch_json(path), [&](const Json& entry) {
    print_entry(session.get_grid(), entry, arguments.is_summary);
  });
}

}  // namespace

void add_table_commands(CLI::App& app, Session& session) {
  CLI::App& group = add_group(app, "table", "Inspect arming tables");
  const auto add_table_command = [&](const char* name, const char* description, auto run) {
    auto added = add_command(group, name, description, session, run);
    added.first.add_option("--version", added.second.version,
                           "0 for the local default; default: the active version");
    return added;
  };
  add_list_command(group, "list", "List the stored versions", session, list_tables);
  add_table_command("matrix", "Show required, armed and shortfall MW of each contingency",
                    show_matrix);
  add_table_command("dump", "Print a whole table as JSON", dump_table);
  auto [entry, arguments] = add_table_command(
      "entry", "What-if: show what a set of contingencies would shed, and why", show_entry);
  entry.add_option("contingencies", arguments.contingencies, "IDs or names, or names of groups")
      ->required();
  entry.add_flag("--summary", arguments.is_summary, "Omit the feeders");
}

}  // namespace ras::rasctl
