#include "admin/rasctl/model_request.hpp"

#include "admin/provisioning/inventory.hpp"
#include "admin/rasctl/grid_replacement.hpp"
#include "arming/estimation/model_conversion.hpp"
#include "grid/change/model_merge.hpp"
#include "grid/detector_sites.hpp"
#include "grid/element_names.hpp"
#include "grid/grid_file.hpp"
#include "grid/retirement.hpp"
#include "grid/trippable_units.hpp"

namespace ras::rasctl {
namespace {

/// Returns the element of the request's renames.
Json apply_rename(GridModel& grid, const Rename& rename) {
  rename_element(grid, rename.kind, rename.id, rename.name);
  return {{"kind", rename.kind}, {"id", rename.id}, {"name", rename.name}};
}

Rename parse_rename(const GridModel& grid, const std::string& text) {
  const std::size_t colon = text.find(':');
  const std::size_t equals = text.find('=', colon);
  const std::string kind = text.substr(0, colon);
  const std::map<std::string, NameIndex> indices = {
      {"zone", NameIndex("zone", grid.zones)},
      {"substation", NameIndex("substation", grid.substations)},
      {"feeder", NameIndex::index_feeders(grid)},
      {"asset", NameIndex::index_feeders(grid)}};
  if (equals == std::string::npos || !indices.contains(kind)) {
    throw InputError("--rename is '{}', not KIND:OLD=NEW for a zone, substation, feeder or asset",
                     text);
  }
  const std::size_t start = kind == "asset" ? 0 : colon + 1;
  const std::uint32_t id = indices.at(kind).resolve_argument(text.substr(start, equals - start));
  return {kind, id, text.substr(equals + 1)};
}

/// A register may be older than the settings in force, so only its added elements take theirs from
/// it. A reinstated element keeps its own where the register has the default.
void copy_added_settings(const GridModel& current, const GridModel& proposed, const IdMaps& ids,
                         const Settings& listed, Settings& settings) {
  const Settings defaults = make_default_settings(proposed);
  const auto is_added = [](const auto& elements, std::uint32_t id) {
    return id >= elements.size() || elements[id].is_retired;
  };
  for (std::size_t row = 0; row < ids.contingencies.size(); ++row) {
    const auto copy_setting = [&, id = ids.contingencies[row]](auto list) {
      if (is_added(current.contingencies, id) && (listed.*list)[row] != (defaults.*list)[row]) {
        (settings.*list)[id] = (listed.*list)[row];
      }
    };
    copy_setting(&Settings::gains);
    copy_setting(&Settings::modes);
  }
}

/// The files only add exemptions: a register's protection to any asset, an inhibit to a feeder that
/// enters service, and the state unclassified to a new asset.
void add_listed_exemptions(const GridModel& current, const GridModel& successor, const IdMap& ids,
                           const Settings& listed, bool has_register, Settings& settings) {
  const AssetIndex assets(successor);
  for (const FeederId row : has_register ? listed.protected_feeders : std::vector<FeederId>{}) {
    set_exemption(assets.get_asset(ids[row]), &Settings::protected_feeders, true, settings);
  }
  for (const FeederId row : listed.inhibited_feeders) {
    const FeederId id = ids[row];
    if (id >= current.feeders.size() || current.feeders[id].is_retired) {
      set_exemption(assets.get_asset(id), &Settings::inhibited_feeders, true, settings);
    } else if (!std::ranges::binary_search(settings.inhibited_feeders, id)) {
      fmt::print(stderr,
                 "note: feeder {} stays uninhibited; `rasctl import feeders` changes that\n",
                 get_element_name(successor, {ElementKind::feeder, id}));
    }
  }
  for (const FeederId row : listed.unclassified_feeders) {
    const Asset& asset = assets.get_asset(ids[row]);
    if (asset.active_feeder && asset.feeders.front() >= current.feeders.size()) {
      mark_unclassified(asset, settings);
    }
  }
}

/// A register inhibits only the units that it adds.
void add_listed_unit_inhibits(const GridModel& current, const GridModel& successor,
                              const IdMap& ids, const Settings& listed, Settings& settings) {
  for (const UnitId row : listed.inhibited_units) {
    const UnitId id{ids[get_generator_index(row)]};
    if (find_trippable_unit(successor, id) == nullptr) {
      continue;
    }
    if (find_trippable_unit(current, id) == nullptr) {
      set_unit_inhibit(id, true, settings);
    } else if (!std::ranges::binary_search(settings.inhibited_units, id)) {
      fmt::print(stderr, "note: {} stays uninhibited; `rasctl import units` changes that\n",
                 get_element_name(successor, {ElementKind::generator, get_generator_index(id)}));
    }
  }
}

/// A register or a case gives each line a site at both ends, whether or not relays are wired there.
/// A line of wired keeps its ends instead. With has_inventory, it may gain a new site that no added
/// contingency has, since the inventory can list such a site for no other purpose.
/// No line loses an end that it has in current.
void keep_watched_ends(const GridModel& wired, const GridModel& current, bool has_inventory,
                       GridModel& proposed) {
  const IdMap current_ids = match_models(current, proposed).contingencies;
  const IdMaps ids = match_models(wired, proposed);
  const auto is_wired = [&](ContingencyId index) {
    const ContingencyId id = ids.contingencies[index];
    return id < wired.contingencies.size() && !wired.contingencies[id].is_retired;
  };
  for (ContingencyId index = 0; index < proposed.contingencies.size(); ++index) {
    Contingency& line = proposed.contingencies[index];
    if (!line.remote_detector_site || !is_wired(index)) {
      continue;
    }
    const Contingency& wired_line = wired.contingencies[ids.contingencies[index]];
    std::uint32_t& remote_site = *line.remote_detector_site;
    if (ids.substations[proposed.detector_sites[remote_site]] ==
        wired.detector_sites[wired_line.detector_site]) {
      std::swap(line.detector_site, remote_site);
    }
    const bool may_gain_site =
        has_inventory && ids.detector_sites[remote_site] >= wired.detector_sites.size() &&
        std::ranges::all_of(list_site_contingencies(proposed, remote_site), is_wired);
    const bool has_end_in_service =
        current_ids[index] < current.contingencies.size() &&
        current.contingencies[current_ids[index]].remote_detector_site.has_value();
    if (!wired_line.remote_detector_site && !has_end_in_service && !may_gain_site) {
      line.remote_detector_site.reset();
    }
  }
  for (auto site = static_cast<std::uint32_t>(proposed.detector_sites.size()); site-- > 0;) {
    if (list_site_contingencies(proposed, site).empty()) {
      try_remove_detector_site(proposed, site);
    }
  }
}

void refuse_added_nodes(const GridModel& current, const GridModel& successor) {
  const std::vector<NodeId> known = list_active_field_nodes(current);
  for (const NodeId node : list_active_field_nodes(successor)) {
    if (!std::ranges::binary_search(known, node)) {
      throw InputError("the change adds a node, {}, so it needs --inventory",
                       get_element_name(successor, to_element(node)));
    }
  }
}

}  // namespace

ModelRequest make_model_request(GridModel current, const Settings& settings,
                                const ModelFiles& files, bool requires_addresses) {
  Json renames = Json::array();
  for (const std::string& text : files.renames) {
    renames.push_back(apply_rename(current, parse_rename(current, text)));
  }
  for (const Rename& rename : list_deployed_renames(current, files.grid_file)) {
    renames.push_back(apply_rename(current, rename));
  }
  // The groups refer to IDs, which a contingency list has only after the merge.
  const std::vector<ContingencyGroup> groups = std::exchange(current.groups, {});
  auto [proposed, listed_settings] = load_scheme(files, current);
  if (!files.grid_file.empty()) {
    check_grid_replacement(current, proposed, files);
  }
  const bool is_json = is_json_grid(files.grid_file);
  if (!files.contingencies_file.empty() || (!files.grid_file.empty() && !is_json)) {
    keep_watched_ends(is_json ? load_grid(files.grid_file) : current, current,
                      !files.inventory_file.empty(), proposed);
  }
  GridModel successor = merge_model(current, proposed);
  // Only an inventory says which substations have a node.
  for (SubstationId id = 0; id < current.substations.size(); ++id) {
    successor.substations[id].is_ems_only = current.substations[id].is_ems_only;
  }
  // A case has no groups of its own.
  if (!is_json_grid(files.grid_file) && files.groups_file.empty()) {
    successor.groups = groups;
  }
  const Settings converted = convert_settings(current, successor, settings);
  Settings changed = converted;
  const IdMaps ids = match_models(current, proposed);
  copy_added_settings(current, proposed, ids, listed_settings, changed);
  add_listed_exemptions(current, successor, ids.feeders, listed_settings,
                        !files.feeders_file.empty(), changed);
  add_listed_unit_inhibits(current, successor, ids.generators, listed_settings, changed);
  // The controller recognizes a feeder whose key is generated only by its name.
  for (FeederId id = 0; id < current.feeders.size(); ++id) {
    if (fold_name(current.feeders[id].name) != fold_name(successor.feeders[id].name)) {
      renames.push_back(apply_rename(current, {"feeder", id, successor.feeders[id].name}));
    }
  }
  if (!files.inventory_file.empty()) {
    load_inventory(files.inventory_file, successor);
    // It has removed the ends of lines that have no detectors, and renumbered the sites.
    successor = merge_model(current, successor);
  } else if (requires_addresses) {
    refuse_added_nodes(current, successor);
  }
  return {successor,
          {{"grid", convert_grid_to_json(successor)},
           {"renames", renames},
           {"settings", make_settings_patch(successor, converted, changed)}}};
}

}  // namespace ras::rasctl
