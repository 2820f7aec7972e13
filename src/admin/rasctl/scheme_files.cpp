#include "admin/rasctl/scheme_files.hpp"

#include <map>
#include <numeric>
#include <set>

#include "admin/rasctl/grid_replacement.hpp"
#include "admin/registers/register_zones.hpp"
#include "grid/change/feeder_matching.hpp"
#include "grid/change/model_merge.hpp"
#include "grid/element_names.hpp"
#include "grid/grid_file.hpp"
#include "grid/trippable_units.hpp"

namespace ras::rasctl {
namespace {

double get_total_load_mw(const GridModel& grid) {
  return std::transform_reduce(grid.feeders.begin(), grid.feeders.end(), 0.0, std::plus{},
                               std::mem_fn(&Feeder::load_mw));
}

/// The controllers know only the load that is on feeders, so any other falsifies every flow.
void check_registered_load(const std::string& path, const GridModel& source,
                           const GridModel& grid) {
  constexpr double min_total_share = 0.9;
  constexpr double max_unlisted_share = 0.02;
  constexpr std::string_view remedy =
      "list all load, with protected = yes where it must not be shed, or correct the case";
  const double case_mw = get_total_load_mw(source);
  if (get_total_load_mw(grid) < min_total_share * case_mw) {
    throw InputError("{}: the feeders have {:.1f} MW of load, but the case has {:.1f} MW; {}", path,
                     get_total_load_mw(grid), case_mw, remedy);
  }
  std::vector<double> unlisted_mw(source.substations.size());
  for (FeederId feeder = 0; feeder < source.feeders.size(); ++feeder) {
    unlisted_mw[source.get_feeder_substation(feeder)] += source.feeders[feeder].load_mw;
  }
  for (FeederId feeder = 0; feeder < grid.feeders.size(); ++feeder) {
    unlisted_mw[grid.get_feeder_substation(feeder)] = 0;
  }
  if (std::reduce(unlisted_mw.begin(), unlisted_mw.end()) > max_unlisted_share * case_mw) {
    const auto largest = std::ranges::max_element(unlisted_mw);
    throw InputError("{}: substation '{}' has no feeder, but {:.1f} MW of load in the case; {}",
                     path, source.substations[largest - unlisted_mw.begin()].name, *largest,
                     remedy);
  }
}

/// A row with a feeder's id, another name and no key would retire that
/// feeder, and add one that its substation cannot operate.
void refuse_renamed_rows(const CsvTable& table, const GridModel& current,
                         const GridModel& proposed) {
  const IdMaps ids = match_models(current, proposed);
  const auto get_substation = [&](FeederId index) {
    return ids.substations[proposed.get_feeder_substation(index)];
  };
  std::map<std::string, FeederId, std::less<>> omitted_feeders;
  for (FeederId id = 0; id < current.feeders.size(); ++id) {
    if (!current.feeders[id].is_retired) {
      omitted_feeders.emplace(std::to_string(id), id);
    }
  }
  std::set<SubstationId> extended_substations;
  for (FeederId index = 0; index < ids.feeders.size(); ++index) {
    if (omitted_feeders.erase(std::to_string(ids.feeders[index])) == 0) {
      extended_substations.insert(get_substation(index));
    }
  }
  for (FeederId index = 0; index < ids.feeders.size(); ++index) {
    const CsvRow& row = table.get_rows()[index];
    const auto omitted = omitted_feeders.find(table.get_text(row, "id"));
    if (omitted != omitted_feeders.end() && extended_substations.contains(get_substation(index)) &&
        current.get_feeder_substation(omitted->second) == get_substation(index)) {
      table.throw_error(row, "feeder",
                        fmt::format("but feeder {0} is '{1}'; correct the name, or give --rename "
                                    "\"feeder:{0}={2}\", or clear the id if it is another feeder",
                                    omitted->second, current.feeders[omitted->second].name,
                                    proposed.feeders[index].name));
    }
  }
}

/// The zones of a case are only numbered, so the register's names replace them. In a change of the
/// model, a grid file has the zones in service, and a name that it lacks is refused.
void apply_register_zones(const CsvTable& table, const SchemeFiles& files, const GridModel& base,
                          GridModel& grid) {
  const bool is_change = !base.buses.empty();
  const bool is_new = has_new_zone(table, is_change ? base : grid);
  if (is_change ? is_json_grid(files.grid_file) || !table.has_column("zone") : !is_new) {
    return;
  }
  if (is_change) {
    keep_zones(base, grid);
  }
  define_zones(table, is_change, grid);
  if (is_new) {
    std::vector<std::string> names;
    std::ranges::transform(grid.zones, std::back_inserter(names), &Zone::name);
    fmt::print(stderr, "note: {}: the column zone defines the zones {}\n", files.feeders_file,
               format_value(names));
  }
}

/// A case states no contracts, so its units keep those in service.
void keep_unit_register(const GridModel& current, GridModel& imported) {
  const IdMap ids = match_models(current, imported).generators;
  for (std::uint32_t index = 0; index < ids.size(); ++index) {
    if (const TrippableUnit* const unit = find_trippable_unit(current, UnitId{ids[index]})) {
      imported.trippable_units.emplace_back(*unit).generator = UnitId{index};
    }
  }
  imported.max_generation_trip_mw = current.max_generation_trip_mw;
}

std::vector<std::optional<FeederId>> list_stated_ids(const CsvTable& table) {
  std::vector<std::optional<FeederId>> ids;
  for (const CsvRow& row : table.get_rows()) {
    ids.push_back(parse_id(table.get_text(row, "id"), UINT32_MAX));
  }
  return ids;
}

/// The dynamics are fitted without the interconnectors, so the import must know those of the
/// contingency register. That names the elements of an import, so a first one omits the dynamics.
CaseOverrides add_registered_interconnectors(const SchemeFiles& files, const GridModel& base) {
  CaseOverrides overrides = files.overrides;
  if (overrides.dynamics_file.empty() || files.contingencies_file.empty() ||
      is_json_grid(files.grid_file)) {
    return overrides;
  }
  ImportOptions options{.feeder_count = 0,
                        .omits_contingencies = true,
                        .overrides = overrides,
                        .csv_encoding = files.encoding};
  options.overrides.dynamics_file.clear();
  GridModel grid = import_case(files.grid_file, options).model;
  if (!base.buses.empty()) {
    keep_substation_names(base, grid);
  }
  const std::vector<Generator> imported_units = grid.generators;
  const Register& kind = get_contingency_register();
  kind.replace_elements(CsvTable::load(files.contingencies_file, files.encoding, kind.columns),
                        grid);
  for (std::size_t index = 0; index < imported_units.size(); ++index) {
    if (grid.generators[index].is_interconnector && !imported_units[index].is_interconnector) {
      overrides.interconnector_keys.push_back(imported_units[index].asset_key);
    }
  }
  return overrides;
}

/// Those for which no file states whether they are protected. table is the register, or null.
std::vector<FeederId> list_unclassified_feeders(const GridModel& grid, const SchemeFiles& files,
                                                const CsvTable* table) {
  std::vector<FeederId> feeders;
  for (FeederId id = 0; id < grid.feeders.size(); ++id) {
    if (table != nullptr ? table->get_text(table->get_rows()[id], "protected").empty()
                         : !is_json_grid(files.grid_file)) {
      feeders.push_back(id);
    }
  }
  return feeders;
}

}  // namespace

void add_model_options(CLI::App& command, SchemeFiles& files) {
  command.add_option("--grid", files.grid_file,
                     "A MATPOWER case, a PSS/E .raw file, or a .json grid file");
  command.add_option("--feeders", files.feeders_file, "The feeder register, as CSV");
  command.add_option("--contingencies", files.contingencies_file, "The contingency list, as CSV");
  command.add_option("--groups", files.groups_file, "The named groups, as CSV");
  command.add_option("--ratings", files.ratings_file,
                     "Some or all branches' emergency ratings, as CSV");
  command.add_option("--units", files.units_file,
                     "The units that are contracted for trips, as CSV");
  command
      .add_option("--max-generation-trip-mw", files.max_generation_trip_mw,
                  "The most generation that one episode may trip")
      ->check(CLI::Range(0.0, UnitRegistration::max_cap_mw));
  add_encoding_option(command, files.encoding);
  add_import_flags(command, files.overrides);
}

std::pair<GridModel, Settings> load_scheme(const SchemeFiles& files, const GridModel& base) {
  if (files.grid_file.empty() &&
      !(files.overrides.dynamics_file.empty() && files.overrides.substations_file.empty())) {
    throw InputError("--dynamics and --substation-register need the case, as --grid");
  }
  ImportedGrid imported =
      files.grid_file.empty()
          ? ImportedGrid{base}
          : load_case(files.grid_file, add_registered_interconnectors(files, base), files.encoding,
                      !files.contingencies_file.empty());
  GridModel grid = imported.model;
  if (!base.buses.empty() && !files.grid_file.empty() && !is_json_grid(files.grid_file)) {
    for (const std::string& note : keep_substation_names(base, grid)) {
      fmt::print(stderr, "note: {}: {}\n", files.grid_file, note);
    }
    if (imported.has_derived_zones) {
      keep_zones(base, grid);
    }
    keep_commissioned_values(base, files, grid);
    keep_unit_register(base, grid);
  }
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
                                   std::pair(&get_unit_register(), files.units_file),
                                   std::pair(&get_priority_register(), files.priorities_file)}) {
    if (!path.empty()) {
      tables.emplace_back(kind, load_register_file(*kind, path, files.encoding));
      if (kind == &get_feeder_register() && !files.grid_file.empty()) {
        apply_register_zones(tables.back().second, files, base, grid);
      }
      if (kind->replace_elements != nullptr) {
        kind->replace_elements(tables.back().second, grid);
      }
    }
  }
  if (files.max_generation_trip_mw) {
    grid.max_generation_trip_mw = files.max_generation_trip_mw;
  } else if (!grid.trippable_units.empty() && !grid.max_generation_trip_mw) {
    throw InputError("{}: registers {} units, so --max-generation-trip-mw is required",
                     files.units_file, grid.trippable_units.size());
  }
  validate_grid(grid);
  if (base.buses.empty()) {
    complete_asset_keys(grid);
  } else if (!files.feeders_file.empty()) {
    identify_moved_feeders(base, list_stated_ids(tables.front().second), grid);
  } else if (is_json_grid(files.grid_file)) {
    identify_moved_feeders(base, grid);
  }
  if (!files.feeders_file.empty()) {
    if (!base.buses.empty()) {
      refuse_renamed_rows(tables.front().second, base, grid);
      keep_feeder_values(is_json_grid(files.grid_file) ? imported.model : base,
                         &tables.front().second, grid);
    }
    if (!files.grid_file.empty()) {
      check_registered_load(files.feeders_file, imported.model, grid);
    }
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
    const bool are_rows_ids = kind->replace_elements != nullptr && kind != &get_unit_register();
    apply_register_settings(*kind, table, are_rows_ids ? ids : kind->resolve_rows(table, grid),
                            settings);
  }
  if (!base.buses.empty()) {
    settings.unclassified_feeders = list_unclassified_feeders(
        grid, files, files.feeders_file.empty() ? nullptr : &tables.front().second);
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
