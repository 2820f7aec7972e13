#include "admin/rasctl/scheme_files.hpp"

#include <numeric>

#include "grid/element_names.hpp"
#include "grid/grid_file.hpp"

namespace ras::rasctl {
namespace {

double get_total_load_mw(const GridModel& grid) {
  return std::transform_reduce(grid.feeders.begin(), grid.feeders.end(), 0.0, std::plus{},
                               std::mem_fn(&Feeder::load_mw));
}

}  // namespace

void add_model_options(CLI::App& command, SchemeFiles& files) {
  command.add_option("--grid", files.grid_file, "A MATPOWER case, or a .json grid file");
  command.add_option("--feeders", files.feeders_file, "The feeder register, as CSV");
  command.add_option("--contingencies", files.contingencies_file, "The contingency list, as CSV");
  command.add_option("--groups", files.groups_file, "The named groups, as CSV");
  command.add_option("--ratings", files.ratings_file,
                     "Some or all branches' emergency ratings, as CSV");
  add_encoding_option(command, files.encoding);
  add_import_flags(command, files.overrides);
}

std::pair<GridModel, Settings> load_scheme(const SchemeFiles& files, const GridModel& base) {
  GridModel grid = files.grid_file.empty() ? base
                                           : load_case(files.grid_file, files.overrides,
                                                       !files.contingencies_file.empty());
  const double case_load_mw = get_total_load_mw(grid);
  if (!files.contingencies_file.empty() && files.groups_file.empty() && !grid.groups.empty()) {
    fmt::print(
        stderr,
        "note: the grid's {} named groups go with its contingencies; list them with --groups\n",
        grid.groups.size());
    grid.groups.clear();
  }
  std::vector<std::pair<const Register*, CsvTable>> tables;
  for (const auto& [kind, path] : {std::pair(&get_feeder_register(), files.feeders_file),
                                   std::pair(&get_contingency_register(), files.contingencies_file),
                                   std::pair(&get_group_register(), files.groups_file),
                                   std::pair(&get_rating_register(), files.ratings_file),
                                   std::pair(&get_priority_register(), files.priorities_file)}) {
    if (!path.empty()) {
      tables.emplace_back(kind, load_register_file(*kind, path, files.encoding));
      if (kind->replace_elements != nullptr) {
        kind->replace_elements(tables.back().second, grid);
      }
    }
  }
  validate_grid(grid);
  if (!files.feeders_file.empty()) {
    fmt::print(stderr, "note: the feeder register has {:.1f} MW of load, and the case {:.1f} MW\n",
               get_total_load_mw(grid), case_load_mw);
  }
  Settings settings = make_default_settings(grid);
  for (const auto& [kind, table] : tables) {
    if (kind->settings_columns.empty()) {
      continue;
    }
    std::vector<std::uint32_t> ids(table.get_rows().size());
    std::iota(ids.begin(), ids.end(), 0);
    apply_register_settings(
        *kind, table, kind->replace_elements != nullptr ? ids : kind->resolve_rows(table, grid),
        settings);
  }
  for (const FeederId feeder : settings.protected_feeders) {
    if (grid.feeders[feeder].underfrequency_stage) {
      fmt::print(stderr,
                 "note: feeder {} is protected, so its under-frequency stage does not open it\n",
                 get_element_name(grid, {ElementKind::feeder, feeder}));
    }
  }
  return {std::move(grid), std::move(settings)};
}

}  // namespace ras::rasctl
