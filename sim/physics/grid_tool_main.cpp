// ras-grid: writes a generated or imported grid as a JSON grid file.

#include <CLI/CLI.hpp>

#include "base/errors.hpp"
#include "grid/grid_file.hpp"
#include "grid/import/import_flags.hpp"
#include "grid/trippable_units.hpp"
#include "sim/physics/grid_generator.hpp"

int main(int argc, char** argv) {
  CLI::App app("Writes a generated grid, or an imported case, as JSON to standard output");
  app.option_defaults()->always_capture_default();
  ras::sim::GridSize size;
  std::uint64_t seed = 1;
  std::string case_path;
  bool is_stressed = false;
  auto* case_option =
      app.add_option("--case", case_path, "MATPOWER case or PSS/E RAW file to import");
  app.add_flag("--stressed", is_stressed, "Import as the test bed does")->needs(case_option);
  app.add_option("--seed", seed, "Seed of the generator")->excludes(case_option);
  app.add_option("--substations", size.substation_count)->excludes(case_option);
  app.add_option("--zones", size.zone_count);
  app.add_option("--feeders", size.feeder_count);
  app.add_option("--contingencies", size.contingency_count);
  app.add_option("--radial-ties", size.radial_tie_count, "Interconnectors behind a radial line")
      ->excludes(case_option);
  std::string trippable_units = "none";
  ras::UnitRegistration registration;
  auto* units_option =
      app.add_option("--trippable-units", trippable_units, "Units that are contracted for trips")
          ->check(CLI::IsMember({"none", "all"}));
  app.add_option("--max-generation-trip-mw", registration.max_generation_trip_mw,
                 "The most output that one episode may trip")
      ->check(CLI::Range(0.0, ras::UnitRegistration::max_cap_mw))
      ->needs(units_option);
  ras::CaseOverrides overrides;
  for (CLI::Option* option : ras::add_import_flags(app, overrides)->get_options()) {
    option->needs(case_option);
  }
  std::string csv_encoding = "UTF-8";
  app.add_option("--encoding", csv_encoding, "Of the substation register")->needs(case_option);
  CLI11_PARSE(app, argc, argv);

  try {
    ras::ImportedGrid grid =
        case_path.empty() ? ras::ImportedGrid{ras::sim::generate_grid(size, seed), {}}
                          : ras::import_case(case_path, {size.feeder_count, size.contingency_count,
                                                         size.zone_count, is_stressed, false,
                                                         overrides, csv_encoding});
    registration.registers_all = trippable_units == "all";
    ras::register_units(registration, grid.model);
    ras::validate_trippable_units(grid.model);
    for (const std::string& note : grid.notes) {
      fmt::print(stderr, "{}\n", note);
    }
    fmt::print("{}", ras::format_grid(grid.model));
  } catch (const ras::InputError& error) {
    fmt::print(stderr, "ras-grid: {}\n", error.what());
    return 2;
  }
  return 0;
}
