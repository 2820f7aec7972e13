#include "grid/retirement.hpp"

#include <algorithm>
#include <utility>

#include "base/errors.hpp"
#include "grid/detector_sites.hpp"
#include "grid/grid_file.hpp"

namespace ras {
namespace {

void retire_equipment(GridModel& model) {
  const auto is_bus_retired = [&](BusIndex bus) {
    return model.substations[model.buses[bus].substation].is_retired;
  };
  for (Feeder& feeder : model.feeders) {
    feeder.is_retired |= is_bus_retired(feeder.bus);
    if (feeder.is_retired) {
      feeder.load_mw = 0;
      feeder.underfrequency_stage.reset();
    }
  }
  for (Generator& unit : model.generators) {
    unit.is_retired |= is_bus_retired(unit.bus);
    unit.is_in_service &= !unit.is_retired;
  }
  for (Branch& branch : model.branches) {
    branch.is_retired |= is_bus_retired(branch.from_bus) || is_bus_retired(branch.to_bus);
    branch.is_in_service &= !branch.is_retired;
  }
}

void retire_contingencies(GridModel& model) {
  for (Contingency& item : model.contingencies) {
    item.is_retired |= item.kind == ContingencyKind::line
                           ? model.branches[item.element].is_retired
                           : model.generators[item.element].is_retired;
  }
  for (ContingencyGroup& group : model.groups) {
    std::erase_if(group.contingencies,
                  [&](ContingencyId id) { return model.contingencies[id].is_retired; });
  }
  std::erase_if(model.groups,
                [](const ContingencyGroup& group) { return group.contingencies.size() < 2; });
}

/// A site is in use exactly while it watches something, unless it never has.
void retire_detector_sites(GridModel& model) {
  std::vector<bool> has_watched(model.detector_sites.size());
  for (const std::uint32_t site : std::exchange(model.retired_detector_sites, {})) {
    has_watched[site] = true;
  }
  for (const Contingency& contingency : model.contingencies) {
    for (const std::uint32_t site : list_contingency_sites(contingency)) {
      has_watched[site] = true;
    }
  }
  for (std::uint32_t site = 0; site < model.detector_sites.size(); ++site) {
    const Substation& substation = model.substations[model.detector_sites[site]];
    const std::vector<ContingencyId> watched = list_site_contingencies(model, site);
    if (watched.empty() && (has_watched[site] || substation.is_retired)) {
      model.retired_detector_sites.push_back(site);
    } else if (substation.is_retired) {
      throw InputError("contingency '{}' is watched at substation '{}', which is retired",
                       model.contingencies[watched.front()].name, substation.name);
    }
  }
}

}  // namespace

void apply_retirements(GridModel& model) {
  retire_equipment(model);
  retire_contingencies(model);
  retire_detector_sites(model);
  validate_grid(model);
}

bool is_retired(const GridModel& model, NodeId node) {
  if (node.role == Role::substation) {
    return model.substations[node.index].is_retired || model.substations[node.index].is_ems_only;
  }
  return node.role == Role::detector &&
         std::ranges::binary_search(model.retired_detector_sites, node.index / 2);
}

bool is_retired(const GridModel& model, PointId point) {
  switch (point.kind) {
    case PointKind::feeder:
      return model.feeders[point.index].is_retired;
    case PointKind::generator:
      return model.generators[point.index].is_retired;
    case PointKind::branch_from:
    case PointKind::branch_to:
      return model.branches[point.index].is_retired;
    case PointKind::frequency:
      return is_retired(model, NodeId{Role::substation, point.index});
    case PointKind::contingency:
      return model.contingencies[point.index].is_retired;
  }
  return false;
}

bool has_ems_only_substation(const GridModel& model) {
  return std::ranges::any_of(model.substations, [](const Substation& substation) {
    return substation.is_ems_only && !substation.is_retired;
  });
}

std::size_t count_active_substations(const GridModel& model) {
  return std::ranges::count(model.substations, false, &Substation::is_retired);
}

std::vector<NodeId> list_active_field_nodes(const GridModel& model) {
  std::vector<NodeId> nodes;
  for (const auto& [role, count] : {std::pair(Role::detector, 2 * model.detector_sites.size()),
                                    std::pair(Role::substation, model.substations.size())}) {
    for (NodeId node{role, 0}; node.index < count; ++node.index) {
      if (!is_retired(model, node)) {
        nodes.push_back(node);
      }
    }
  }
  return nodes;
}

}  // namespace ras
