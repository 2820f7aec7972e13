#include "admin/rasctl/grid_replacement.hpp"

#include <map>
#include <set>

#include "admin/provisioning/deployment_directory.hpp"
#include "admin/registers/register_zones.hpp"
#include "config/file_names.hpp"
#include "config/scheme_file.hpp"
#include "grid/asset_keys.hpp"
#include "grid/change/model_merge.hpp"
#include "grid/grid_file.hpp"
#include "grid/import/case_derivation.hpp"
#include "grid/scheme_design.hpp"

namespace ras::rasctl {
namespace {

namespace fs = std::filesystem;

bool is_deployed_model(const fs::path& grid_file) {
  std::error_code error;
  const fs::path path = fs::canonical(grid_file, error);
  const fs::path authority = get_authority_directory(path.parent_path().parent_path());
  return !error && path == authority / file_names::grid;
}

/// Whether current has an element in service, and proposed has none of those under its name.
template <typename Element>
bool discards_all(const std::vector<Element>& current, const std::vector<Element>& proposed,
                  const IdMap& ids) {
  for (std::size_t index = 0; index < ids.size(); ++index) {
    if (ids[index] < current.size() && !current[ids[index]].is_retired &&
        fold_name(current[ids[index]].name) == fold_name(proposed[index].name)) {
      return false;
    }
  }
  return !std::ranges::all_of(current, &Element::is_retired);
}

/// Whether a case's load of a whole bus would take the place of a feeder in service.
bool replaces_feeder(const GridModel& current, const GridModel& proposed, const IdMaps& ids) {
  const std::set<FeederId> kept(ids.feeders.begin(), ids.feeders.end());
  std::set<BusIndex> load_buses;
  for (std::size_t index = 0; index < ids.feeders.size(); ++index) {
    // A RAW case lists single loads, so one that is in service already replaces none.
    const Feeder& feeder = proposed.feeders[index];
    if (feeder.asset_key.empty() || ids.feeders[index] >= current.feeders.size()) {
      load_buses.insert(ids.buses[feeder.bus]);
    }
  }
  for (FeederId id = 0; id < current.feeders.size(); ++id) {
    const Feeder& feeder = current.feeders[id];
    if (!feeder.is_retired && !kept.contains(id) && load_buses.contains(feeder.bus)) {
      return true;
    }
  }
  return false;
}

/// Whether a case's derived list omits or renames a contingency of an element that the case has.
bool replaces_contingency(const GridModel& current, const GridModel& proposed) {
  const GridModel successor = merge_model(current, proposed);
  for (ContingencyId id = 0; id < current.contingencies.size(); ++id) {
    const Contingency& item = successor.contingencies[id];
    const bool has_element = item.kind == ContingencyKind::line
                                 ? !successor.branches[item.element].is_retired
                                 : !successor.generators[item.element].is_retired;
    if (has_element && !current.contingencies[id].is_retired &&
        (item.is_retired || fold_name(item.name) != fold_name(current.contingencies[id].name))) {
      return true;
    }
  }
  return false;
}

/// A register's circuit counts in the order of the grid file, and without one in that of the IDs.
void refuse_renumbered_circuits(const GridModel& proposed, const IdMap& ids,
                                const std::string& grid_file) {
  std::map<std::pair<SubstationId, SubstationId>, std::uint32_t> previous_ids;
  for (std::size_t index = 0; index < ids.size(); ++index) {
    const SubstationId from = proposed.buses[proposed.branches[index].from_bus].substation;
    const SubstationId to = proposed.buses[proposed.branches[index].to_bus].substation;
    if (std::exchange(previous_ids[std::minmax(from, to)], ids[index]) > ids[index]) {
      throw InputError(
          "{}: would change the circuit numbers between '{}' and '{}'; list those branches in "
          "their present order and direction, and any new one after them",
          grid_file, proposed.substations[from].name, proposed.substations[to].name);
    }
  }
}

using IdPair = std::pair<std::uint32_t, std::uint32_t>;

/// The pairs with the highest counts, each ID on each side at most once.
std::vector<IdPair> match_by_shared_count(const std::map<IdPair, std::size_t>& shared_counts) {
  std::vector<std::pair<IdPair, std::size_t>> candidates(shared_counts.begin(),
                                                         shared_counts.end());
  std::ranges::stable_sort(candidates, std::greater{},
                           [](const auto& entry) { return entry.second; });
  std::array<std::set<std::uint32_t>, 2> matched_ids;
  std::vector<IdPair> matches;
  for (const auto& [pair, count] : candidates) {
    if (!matched_ids[0].contains(pair.first) && matched_ids[1].insert(pair.second).second) {
      matched_ids[0].insert(pair.first);
      matches.push_back(pair);
    }
  }
  return matches;
}

/// A case only numbers its zones. One that current lacks takes the name of the zone, of those that
/// the case lacks, with which it shares the most substations.
void keep_zone_names(const GridModel& current, const IdMaps& ids, GridModel& imported) {
  std::map<std::pair<ZoneId, ZoneId>, std::size_t> shared_counts;
  for (std::size_t index = 0; index < ids.substations.size(); ++index) {
    const ZoneId zone = imported.substations[index].zone;
    if (const SubstationId id = ids.substations[index];
        id < current.substations.size() && ids.zones[zone] >= current.zones.size() &&
        std::ranges::count(ids.zones, current.substations[id].zone) == 0) {
      ++shared_counts[{zone, current.substations[id].zone}];
    }
  }
  for (const auto& [zone, current_zone] : match_by_shared_count(shared_counts)) {
    imported.zones[zone].name = current.zones[current_zone].name;
  }
}

/// A copy of a deployed model can have a renamed feeder. As a new one it would take the next ID,
/// which the nodes' files have for the feeder that the copy appends.
void refuse_shifted_feeders(const GridModel& current, const GridModel& proposed, const IdMap& ids) {
  const std::size_t count = current.feeders.size();
  if (!keeps_ids(current, proposed) || ids.size() <= count || ids[count] <= count) {
    return;
  }
  for (FeederId id = 0; id < count; ++id) {
    if (ids[id] >= count && std::ranges::find(ids, id) == ids.end()) {
      throw InputError(
          "feeders[{0}] is '{1}', but feeder {0} in service is '{2}'; give --rename "
          "\"feeder:{3}/{2}={1}\" if it is the same one, or else list '{2}' with is_retired",
          id, proposed.feeders[id].name, current.feeders[id].name,
          current.substations[current.get_feeder_substation(id)].name);
    }
  }
}

/// row is the unit's position in the case, from 1.
void keep_unit_dynamics(const Generator& current, const SchemeFiles& files, std::size_t row,
                        Generator& unit) {
  const std::string id = unit.asset_key.empty() ? std::to_string(row) : unit.asset_key;
  const std::string_view kind = unit.asset_key.empty() ? "mpc.gen row" : "generator";
  const auto is_equal = [](double first, double second) { return std::abs(first - second) < 1e-3; };
  if (current.is_interconnector && !unit.is_interconnector && !current.is_retired) {
    throw InputError("{0}: {1} {2} is an interconnector in service; add --interconnector {2}",
                     files.grid_file, kind, id);
  }
  if (unit.is_interconnector && !current.is_interconnector && current.governor_gain_mw_per_hz &&
      files.overrides.dynamics_file.empty()) {
    throw InputError(
        "{}: {} {} becomes an interconnector, but the frequency model in service counts its "
        "governor; add --dynamics",
        files.grid_file, kind, id);
  }
  if (current.is_interconnector || unit.is_interconnector) {
    return;
  }
  if (current.participation == 0 && current.output_mw > 0) {
    unit.participation = 0;
  }
  if (!files.overrides.dynamics_file.empty()) {
    return;
  }
  unit.governor_gain_mw_per_hz = current.governor_gain_mw_per_hz;
  unit.governor_max_mw = current.governor_max_mw;
  unit.governor_min_mw = current.governor_min_mw;
  // The import raises a capacity to the unit's output, so that capacity follows the dispatch.
  const bool follows_dispatch = is_equal(current.capacity_mw, current.output_mw) &&
                                is_equal(unit.capacity_mw, unit.output_mw);
  if (follows_dispatch &&
      is_equal(current.inertia_mw_s, inertia_constant_s * current.capacity_mw)) {
    return;
  }
  if (!is_equal(current.capacity_mw, unit.capacity_mw) &&
      !(follows_dispatch && current.governor_gain_mw_per_hz)) {
    throw InputError(
        "{}: {} {} has a capacity of {:.3f} MW, but the unit in service has "
        "capacity_mw {:.3f}; correct PMAX, or first commit the new capacity_mw in "
        "the file of `rasctl model export`",
        files.grid_file, kind, id, unit.capacity_mw, current.capacity_mw);
  }
  unit.inertia_mw_s = current.inertia_mw_s;
}

}  // namespace

std::optional<std::uint64_t> find_deployed_revision(const std::string& grid_file) {
  if (!is_deployed_model(grid_file)) {
    return std::nullopt;
  }
  const fs::path deployment = fs::canonical(grid_file).parent_path().parent_path();
  return load_scheme_file(get_node_directory(deployment, {Role::controller, 0}) /
                          file_names::scheme)
      .layout.model_revision;
}

void keep_feeder_values(const GridModel& current, const CsvTable* table, GridModel& proposed) {
  const auto is_omitted = [&](std::string_view column) {
    return table == nullptr || !table->has_column(column);
  };
  const IdMap ids = match_models(current, proposed).feeders;
  for (std::size_t index = 0; index < ids.size(); ++index) {
    Feeder& feeder = proposed.feeders[index];
    const FeederId id = ids[index];
    const bool is_in_service = id < current.feeders.size() && !current.feeders[id].is_retired;
    if (is_in_service && is_omitted("protected")) {
      feeder.is_protected = current.feeders[id].is_protected;
    }
    if (is_in_service && is_omitted("underfrequency_stage")) {
      feeder.underfrequency_stage = current.feeders[id].underfrequency_stage;
    }
    if (feeder.underfrequency_stage >= proposed.frequency.underfrequency_stages_hz.size()) {
      feeder.underfrequency_stage.reset();
    }
  }
}

std::vector<std::string> keep_substation_names(const GridModel& current, GridModel& imported) {
  const IdMap ids = match_models(current, imported).substations;
  const std::set<SubstationId> matched_ids(ids.begin(), ids.end());
  std::map<std::string, SubstationId> unmatched_by_bus_key;
  for (const Bus& bus : current.buses) {
    if (!bus.asset_key.empty() && !matched_ids.contains(bus.substation) &&
        !current.substations[bus.substation].is_retired) {
      unmatched_by_bus_key[fold_name(bus.asset_key)] = bus.substation;
    }
  }
  std::map<IdPair, std::size_t> shared_counts;
  for (const Bus& bus : imported.buses) {
    if (const auto known = unmatched_by_bus_key.find(fold_name(bus.asset_key));
        known != unmatched_by_bus_key.end() && ids[bus.substation] >= current.substations.size()) {
      ++shared_counts[{bus.substation, known->second}];
    }
  }
  std::vector<std::string> notes;
  for (const auto& [index, id] : match_by_shared_count(shared_counts)) {
    const std::string& name = current.substations[id].name;
    notes.push_back(
        fmt::format("substation '{}' has the buses of '{}' in service, and keeps that name; "
                    "--rename changes it",
                    std::exchange(imported.substations[index].name, name), name));
  }
  for (Contingency& item : imported.contingencies) {
    item.name = derive_contingency_name(imported, item.kind, item.element);
  }
  return notes;
}

void keep_zones(const GridModel& current, GridModel& imported) {
  const IdMap ids = match_models(current, imported).substations;
  std::vector<std::optional<ZoneId>> zones(ids.size());
  for (std::size_t index = 0; index < ids.size(); ++index) {
    if (ids[index] < current.substations.size()) {
      zones[index] = current.substations[ids[index]].zone;
    }
  }
  imported.zones = current.zones;
  const std::vector<ZoneId> completed = complete_zones(imported, zones, 0);
  for (std::size_t index = 0; index < ids.size(); ++index) {
    imported.substations[index].zone = completed[index];
  }
}

void keep_commissioned_values(const GridModel& current, const SchemeFiles& files,
                              GridModel& imported) {
  // merge_model refuses another nominal frequency.
  if (imported.frequency.nominal_hz != current.frequency.nominal_hz) {
    return;
  }
  const FrequencyModel derived = std::exchange(imported.frequency, current.frequency);
  const bool has_dynamics = !files.overrides.dynamics_file.empty();
  for (const auto member :
       {&FrequencyModel::droop_pu, &FrequencyModel::governor_fast_fraction,
        &FrequencyModel::governor_time_constant_s, &FrequencyModel::load_damping_pu}) {
    imported.frequency.*member = (has_dynamics ? derived : current.frequency).*member;
  }
  const IdMaps ids = match_models(current, imported);
  for (std::size_t index = 0; index < ids.generators.size(); ++index) {
    if (ids.generators[index] < current.generators.size()) {
      keep_unit_dynamics(current.generators[ids.generators[index]], files, index + 1,
                         imported.generators[index]);
    }
  }
  keep_zone_names(current, ids, imported);
  keep_feeder_values(current, nullptr, imported);
  if (!has_dynamics) {
    fmt::print(stderr,
               "note: {}: the dynamics in service are kept; derived ones apply to new units\n",
               files.grid_file);
  }
}

std::vector<Rename> list_deployed_renames(const GridModel& current, const std::string& grid_file) {
  if (!is_deployed_model(grid_file)) {
    return {};
  }
  const GridModel deployed = load_grid(grid_file);
  if (!keeps_ids(current, deployed) && !keeps_ids(deployed, current)) {
    throw InputError("{}: its IDs are those of other equipment in the controllers' model",
                     grid_file);
  }
  std::vector<Rename> renames;
  const auto add_renames = [&](const char* kind, auto list) {
    for (std::size_t id = 0; id < std::min((current.*list).size(), (deployed.*list).size()); ++id) {
      if ((current.*list)[id].name != (deployed.*list)[id].name) {
        renames.push_back({kind, id, (deployed.*list)[id].name});
      }
    }
  };
  add_renames("zone", &GridModel::zones);
  add_renames("substation", &GridModel::substations);
  add_renames("feeder", &GridModel::feeders);
  for (FeederId id = 0; id < std::min(current.feeders.size(), deployed.feeders.size()); ++id) {
    if (const std::string key = get_asset_key(deployed, id);
        key != get_asset_key(current, id) && !is_generated_key(key)) {
      renames.push_back({"asset", id, key});
    }
  }
  return renames;
}

void check_grid_replacement(const GridModel& current, const GridModel& proposed,
                            const SchemeFiles& files) {
  const IdMaps ids = match_models(current, proposed);
  const auto refuse = [&](std::string_view kind) {
    throw InputError(
        "{0}: would replace the {1} in service with its own; add --{1} with their "
        "register, which `rasctl export {1}` writes",
        files.grid_file, kind);
  };
  if (!has_asset_keys(current.branches) || !has_asset_keys(proposed.branches)) {
    refuse_renumbered_circuits(proposed, ids.branches, files.grid_file);
  }
  if (files.feeders_file.empty()) {
    if (discards_all(current.feeders, proposed.feeders, ids.feeders) ||
        (!is_json_grid(files.grid_file) && replaces_feeder(current, proposed, ids))) {
      refuse("feeders");
    }
    refuse_shifted_feeders(current, proposed, ids.feeders);
  }
  if (files.contingencies_file.empty() && !is_json_grid(files.grid_file) &&
      (discards_all(current.contingencies, proposed.contingencies, ids.contingencies) ||
       replaces_contingency(current, proposed))) {
    refuse("contingencies");
  }
}

}  // namespace ras::rasctl
