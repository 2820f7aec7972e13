#include "grid/change/model_merge.hpp"

#include <algorithm>
#include <functional>
#include <numeric>

#include "base/csv/csv_table.hpp"
#include "base/errors.hpp"
#include "grid/ac_data.hpp"
#include "grid/asset_keys.hpp"
#include "grid/change/branch_direction.hpp"
#include "grid/change/feeder_matching.hpp"
#include "grid/measurement_points.hpp"
#include "grid/retirement.hpp"

namespace ras {
namespace {

template <typename Element>
concept Retirable = requires(Element element) {
  element.is_retired;
};

/// The substations that an element is at.
template <typename Element>
std::vector<SubstationId> list_substations(const GridModel& model, const Element& element) {
  if constexpr (std::is_same_v<Element, Branch>) {
    return {model.buses[element.from_bus].substation, model.buses[element.to_bus].substation};
  } else if constexpr (std::is_same_v<Element, Generator>) {
    return {model.buses[element.bus].substation};
  } else if constexpr (std::is_same_v<Element, Bus>) {
    return {element.substation};
  } else if constexpr (std::is_same_v<Element, SubstationId>) {
    return {element};
  } else {
    return {};
  }
}

/// An element is identified by describe(model, element), and by the IDs of its substations, whose
/// names can repeat. Those that are equal in both match by position.
template <typename Element>
IdMap match_elements(const GridModel& current, const GridModel& proposed,
                     const IdMap& substation_ids, std::vector<Element> GridModel::*list,
                     const auto& describe) {
  struct Candidates {
    IdMap ids;
    std::size_t matched_count = 0;
    std::size_t listed_count = 0;
  };
  std::map<std::pair<std::string, std::vector<SubstationId>>, Candidates> groups;
  std::uint32_t next_id = 0;
  for (const Element& element : current.*list) {
    groups[{fold_name(describe(current, element)), list_substations(current, element)}]
        .ids.push_back(next_id++);
  }
  std::vector<Candidates*> listed_groups;
  for (const Element& element : proposed.*list) {
    std::vector<SubstationId> substations = list_substations(proposed, element);
    for (SubstationId& substation : substations) {
      substation = substation_ids[substation];
    }
    listed_groups.push_back(&groups[{fold_name(describe(proposed, element)), substations}]);
    ++listed_groups.back()->listed_count;
  }
  IdMap result;
  for (Candidates* const group : listed_groups) {
    auto& [ids, matched_count, listed_count] = *group;
    if constexpr (std::is_same_v<Element, Substation>) {
      // A model can omit a retired substation whose name another one has taken.
      const auto is_retired_id = [&](SubstationId id) {
        return current.substations[id].is_retired;
      };
      if (matched_count == 0 &&
          listed_count + std::ranges::count_if(ids, is_retired_id) == ids.size()) {
        std::erase_if(ids, is_retired_id);
      }
    }
    result.push_back(matched_count < ids.size() ? ids[matched_count++] : next_id++);
  }
  if constexpr (Retirable<Element>) {
    for (const auto& [key, group] : groups) {
      for (const std::uint32_t id : std::span(group.ids).subspan(group.matched_count)) {
        if (group.matched_count > 0 && !(current.*list)[id].is_retired) {
          throw InputError(
              "there are {} {}, but the new model lists {}, so it is unclear which is retired; "
              "list all of them in their order, and set is_retired or take one out of service",
              group.ids.size(), describe(current, (current.*list)[id]), group.matched_count);
        }
      }
    }
  }
  return result;
}

const std::string& get_bus_name(const GridModel& model, BusIndex bus) {
  return model.substations[model.buses[bus].substation].name;
}

void renumber_references(const IdMaps& ids, GridModel& model) {
  const auto renumber = [](auto& elements, auto member, const IdMap& map) {
    for (auto& element : elements) {
      std::uint32_t& reference = std::invoke(member, element);
      reference = map[reference];
    }
  };
  renumber(model.substations, &Substation::zone, ids.zones);
  renumber(model.buses, &Bus::substation, ids.substations);
  renumber(model.branches, &Branch::from_bus, ids.buses);
  renumber(model.branches, &Branch::to_bus, ids.buses);
  renumber(model.generators, &Generator::bus, ids.buses);
  renumber(model.embedded_dc_terminals, std::identity(), ids.generators);
  for (TrippableUnit& unit : model.trippable_units) {
    unit.generator = UnitId{ids.generators[get_generator_index(unit.generator)]};
  }
  renumber(model.feeders, &Feeder::bus, ids.buses);
  renumber(model.detector_sites, std::identity(), ids.substations);
  renumber(model.contingencies, &Contingency::detector_site, ids.detector_sites);
  for (Contingency& item : model.contingencies) {
    item.element =
        (item.kind == ContingencyKind::line ? ids.branches : ids.generators)[item.element];
    if (item.remote_detector_site) {
      item.remote_detector_site = ids.detector_sites[*item.remote_detector_site];
    }
  }
  for (ContingencyGroup& group : model.groups) {
    renumber(group.contingencies, std::identity(), ids.contingencies);
  }
}

/// Moves each of the elements to its ID. The other IDs keep their elements of current, as retired.
template <typename Element>
void arrange_elements(std::vector<Element> current, const IdMap& ids,
                      std::vector<Element>& elements) {
  if constexpr (Retirable<Element>) {
    for (Element& element : current) {
      element.is_retired = true;
    }
  }
  for (std::size_t index = 0; index < ids.size(); ++index) {
    current.resize(std::max(current.size(), std::size_t{ids[index]} + 1));
    current[ids[index]] = std::move(elements[index]);
  }
  elements = std::move(current);
}

/// A retired element may refer to something that has changed since.
void repair_retired_elements(GridModel& model) {
  for (Feeder& feeder : model.feeders) {
    if (feeder.is_retired) {
      feeder.underfrequency_stage.reset();
    }
  }
  for (Contingency& item : model.contingencies) {
    if (item.is_retired && item.kind != ContingencyKind::line) {
      item.kind = model.generators[item.element].is_interconnector ? ContingencyKind::interconnector
                                                                   : ContingencyKind::generator;
    }
  }
}

/// model has the IDs of current. Its buses can have been renumbered within their substations.
void keep_branch_directions(const GridModel& current, GridModel& model) {
  std::vector<std::size_t> reversed;
  for (std::size_t id = 0; id < current.branches.size(); ++id) {
    const Branch& before = current.branches[id];
    const Branch& after = model.branches[id];
    if (model.buses[after.from_bus].substation != current.buses[before.from_bus].substation ||
        (after.from_bus == before.to_bus && after.to_bus == before.from_bus)) {
      reversed.push_back(id);
    }
  }
  reverse_branches(reversed, model);
}

GridModel make_successor(const GridModel& current, const IdMaps& ids, GridModel model) {
  if (model.frequency.nominal_hz != current.frequency.nominal_hz) {
    throw InputError("frequency.nominal_hz is {}, but the scheme runs at {}",
                     model.frequency.nominal_hz, current.frequency.nominal_hz);
  }
  renumber_references(ids, model);
  arrange_elements(current.zones, ids.zones, model.zones);
  arrange_elements(current.substations, ids.substations, model.substations);
  arrange_elements(current.buses, ids.buses, model.buses);
  arrange_elements(current.branches, ids.branches, model.branches);
  arrange_elements(current.generators, ids.generators, model.generators);
  arrange_elements(current.feeders, ids.feeders, model.feeders);
  merge_asset_keys(current, ids.feeders, model);
  arrange_elements(current.detector_sites, ids.detector_sites, model.detector_sites);
  arrange_elements(current.contingencies, ids.contingencies, model.contingencies);
  if (model.ac) {
    AcData data = *model.ac;
    arrange_elements(std::vector<AcBus>(current.buses.size()), ids.buses, data.buses);
    arrange_elements(std::vector<AcBranch>(current.branches.size()), ids.branches, data.branches);
    arrange_elements(std::vector<AcGenerator>(current.generators.size()), ids.generators,
                     data.generators);
    model.ac = std::make_shared<const AcData>(std::move(data));
  }
  keep_branch_directions(current, model);
  // apply_retirements takes out the sites that watch something.
  model.retired_detector_sites.resize(model.detector_sites.size());
  std::iota(model.retired_detector_sites.begin(), model.retired_detector_sites.end(), 0);
  repair_retired_elements(model);
  apply_retirements(model);
  std::erase_if(model.trippable_units, [&](const TrippableUnit& unit) {
    return model.generators[get_generator_index(unit.generator)].is_retired;
  });
  std::ranges::sort(model.trippable_units, {}, &TrippableUnit::generator);
  return model;
}

void rename_asset(GridModel& model, std::size_t feeder, const std::string& key) {
  if (feeder >= model.feeders.size() || fold_name(key).empty() || is_generated_key(key)) {
    throw InputError(
        "feeder {} does not exist, or its new asset_key '{}' is empty or of the "
        "generated form",
        feeder, key);
  }
  const AssetIndex assets(model);
  const Asset& asset = assets.get_asset(feeder);
  if (const Asset* const other = assets.find_asset(key); other != nullptr && other != &asset) {
    throw InputError("feeder {} already has the asset_key '{}'", other->get_feeder(), key);
  }
  for (const FeederId id : asset.feeders) {
    model.feeders[id].asset_key = key;
  }
}

}  // namespace

IdMaps match_models(const GridModel& current, const GridModel& proposed) {
  IdMaps ids;
  const auto match = [&](auto list, const auto& describe) {
    return match_elements(current, proposed, ids.substations, list, describe);
  };
  // Keys take the place of positions, unless one of the models has none.
  const auto match_with_keys = [&](const GridModel& listed, auto list, const auto& describe) {
    const bool uses_keys = has_asset_keys(current.*list) && has_asset_keys(listed.*list);
    return match_elements(current, listed, ids.substations, list,
                          [&](const GridModel& model, const auto& element) {
                            return uses_keys && !element.asset_key.empty()
                                       ? fmt::format("{} with the asset_key '{}'",
                                                     describe(model, element), element.asset_key)
                                       : describe(model, element);
                          });
  };
  ids.zones =
      match(&GridModel::zones, [](const GridModel&, const Zone& zone) { return zone.name; });
  ids.substations = match(&GridModel::substations, [](const GridModel&, const Substation& item) {
    return fmt::format("substations named '{}'", item.name);
  });
  ids.buses =
      match_with_keys(proposed, &GridModel::buses, [](const GridModel& model, const Bus& bus) {
        return model.substations[bus.substation].name;
      });
  GridModel aligned{
      .substations = proposed.substations, .buses = proposed.buses, .branches = proposed.branches};
  reverse_branches(list_reversed_branches(current, proposed, ids.substations), aligned);
  ids.branches = match_with_keys(
      aligned, &GridModel::branches, [](const GridModel& model, const Branch& branch) {
        return fmt::format("branches from '{}' to '{}'", get_bus_name(model, branch.from_bus),
                           get_bus_name(model, branch.to_bus));
      });
  ids.generators = match_with_keys(
      proposed, &GridModel::generators, [](const GridModel& model, const Generator& unit) {
        return fmt::format("generators at '{}'", get_bus_name(model, unit.bus));
      });
  ids.feeders = match_feeders(current, proposed, ids.substations);
  ids.detector_sites =
      match(&GridModel::detector_sites,
            [](const GridModel& model, SubstationId site) { return model.substations[site].name; });
  ids.contingencies =
      match(&GridModel::contingencies, [&](const GridModel& model, const Contingency& item) {
        const bool is_line = item.kind == ContingencyKind::line;
        const IdMap& elements = is_line ? ids.branches : ids.generators;
        return fmt::format("{} {}", is_line ? "branch" : "generator",
                           &model == &current ? item.element : elements[item.element]);
      });
  return ids;
}

GridModel merge_model(const GridModel& current, const GridModel& proposed) {
  return make_successor(current, match_models(current, proposed), proposed);
}

GridModel restore_model(const GridModel& current, GridModel earlier) {
  // The keys of current stay.
  for (Feeder& feeder : earlier.feeders) {
    feeder.asset_key.clear();
  }
  const IdMaps same_ids = match_models(earlier, earlier);
  return make_successor(current, same_ids, std::move(earlier));
}

bool keeps_ids(const GridModel& earlier, const GridModel& later) {
  for (const PointKind kind : {PointKind::feeder, PointKind::generator, PointKind::branch_from,
                               PointKind::branch_to, PointKind::frequency}) {
    for (PointId point{kind, 0}; const auto substation = find_point_substation(earlier, point);
         ++point.index) {
      if (find_point_substation(later, point) != substation) {
        return false;
      }
    }
  }
  const auto get_element = [](const Contingency& item) {
    return std::pair(item.kind == ContingencyKind::line, item.element);
  };
  return std::ranges::mismatch(earlier.detector_sites, later.detector_sites).in1 ==
             earlier.detector_sites.end() &&
         std::ranges::mismatch(earlier.contingencies, later.contingencies, {}, get_element,
                               get_element)
                 .in1 == earlier.contingencies.end();
}

void rename_element(GridModel& model, std::string_view kind, std::size_t id,
                    const std::string& name) {
  const auto set_name = [&](auto& elements) {
    if (id >= elements.size() || fold_name(name).empty()) {
      throw InputError("{} {} does not exist, or its new name is empty", kind, id);
    }
    elements[id].name = name;
  };
  if (kind == "zone") {
    set_name(model.zones);
  } else if (kind == "substation") {
    set_name(model.substations);
  } else if (kind == "feeder") {
    set_name(model.feeders);
  } else if (kind == "asset") {
    rename_asset(model, id, name);
  } else {
    throw InputError("kind is '{}'; only a zone, a substation, a feeder or an asset can be renamed",
                     kind);
  }
}

}  // namespace ras
