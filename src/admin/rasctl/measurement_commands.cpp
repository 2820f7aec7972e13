#include "admin/rasctl/command.hpp"
#include "grid/element_names.hpp"

namespace ras::rasctl {
namespace {

void print_live_state(const GridModel& grid, const Json& document) {
  TextTable totals;
  totals.add_row({"Frequency (Hz)", document.at("frequency_hz")});
  totals.add_row({"Load (MW)", format_decimal(document.at("load_mw"))});
  totals.add_row({"Import (MW)", format_decimal(document.at("import_mw"))});
  totals.print();

  TextTable losses({"LOST", "EVENT", "DETECTED", "MW"});
  for (const Json& loss : document.at("losses")) {
    losses.add_row({grid.contingencies.at(loss.at("contingency")).name, loss.at("event_id"),
                    format_time(loss.at("detected_at_us")), format_decimal(loss.at("lost_mw"))});
  }
  fmt::print("\n");
  losses.print("No monitored element is lost.");

  TextTable branches({"BRANCH", "MW", "% OF RATING"});
  for (const Json& branch : document.at("loaded_branches")) {
    branches.add_row({branch.at("name"), format_decimal(branch.at("flow_mw")),
                      format_decimal(branch.at("loading_percent"))});
  }
  fmt::print("\n");
  branches.print("No branch is at 90% of its emergency rating.");

  std::map<ZoneId, std::pair<std::size_t, double>> zone_sums;
  for (const Json& shed : document.at("sheds")) {
    auto& [feeder_count, load_mw] = zone_sums[grid.substations.at(shed.at("substation")).zone];
    feeder_count += shed.at("feeder_count").get<std::size_t>();
    load_mw += shed.at("load_mw").get<double>();
  }
  TextTable sheds({"OPENED IN", "FEEDERS", "MW"});
  for (const auto& [zone, sum] : zone_sums) {
    sheds.add_row({grid.zones.at(zone).name, sum.first, format_decimal(sum.second)});
  }
  for (const Json& unit : document.at("tripped_units")) {
    sheds.add_row({get_element_name(grid, {ElementKind::generator, unit.at("unit")}), Json(),
                   format_decimal(unit.at("output_mw"))});
  }
  fmt::print("\n");
  sheds.print("Nothing is shed.");
}

void show_measurements(Session& session) {
  session.print_result(
      session.get_connection().fetch_json("/measurements"),
      [&](const Json& document) { print_live_state(session.get_grid(), document); });
}

}  // namespace

void add_measurement_commands(CLI::App& app, Session& session) {
  add_command(app, "measurements",
              "Show the frequency, and the present losses, overloads and sheds", session,
              show_measurements);
}

}  // namespace ras::rasctl
