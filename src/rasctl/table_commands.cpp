#include <fmt/format.h>

#include "rasctl/command.hpp"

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

void print_matrix(const GridModel& grid, const Json& matrix) {
  fmt::print("Version {}: {} cases verified, {} alarmed; sets of more than {} are unverified\n\n",
             format_value(matrix.at("table").at("version")),
             format_value(matrix.at("verified_case_count")),
             format_value(matrix.at("alarmed_case_count")),
             format_value(matrix.at("max_verified_size")));
  TextTable table({"ID", "CONTINGENCY", "STATE", "FLOW MW", "REQUIRED MW", "ARMED MW",
                   "SHORTFALL MW", "FEEDERS", "MW BY ZONE"});
  for (const Json& row : matrix.at("contingencies")) {
    table.add_row({row.at("contingency"), grid.contingencies.at(row.at("contingency")).name,
                   row.at("state"), format_decimal(row.at("flow_mw")),
                   format_decimal(row.at("required_mw")), format_decimal(row.at("armed_mw")),
                   format_decimal(row.at("shortfall_mw")), row.at("feeder_count"),
                   summarize_zones(grid, row.at("zone_mw"))});
  }
  table.print();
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
    totals.add_row({"Contingency", fmt::format("{} {}", id, grid.contingencies.at(id).name)});
  }
  totals.add_row({"Shed", fmt::format("{} MW on {} feeders", format_decimal(entry.at("load_mw")),
                                      entry.at("feeders").size())});
  totals.add_row(
      {"After the shed", fmt::format("{}; highest branch loading {}%; lowest frequency {:.2f} Hz",
                                     entry.at("is_secure") == true ? "secure" : "INSECURE",
                                     format_decimal(entry.at("max_loading_percent")),
                                     entry.at("min_frequency_hz").get<double>())});
  totals.add_row({"Alarmed", entry.at("is_alarmed")});
  totals.add_row({"Assurance", entry.at("assurance")});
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
  zones.print("The entry is empty.");
  if (!is_summary && !entry.at("zones").empty()) {
    fmt::print("\n");
    feeders.print();
  }
}

void show_entry(Session& session, const TableArguments& arguments) {
  std::vector<ContingencyId> contingencies;
  contingencies.reserve(arguments.contingencies.size());
  for (const std::string& text : arguments.contingencies) {
    contingencies.push_back(session.resolve_contingency(text));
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
  entry.add_option("contingencies", arguments.contingencies, "IDs or names")
      ->delimiter(',')
      ->required();
  entry.add_flag("--summary", arguments.is_summary, "Omit the feeders");
}

}  // namespace ras::rasctl
