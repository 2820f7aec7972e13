#include "grid/islands.hpp"

#include <algorithm>
#include <numeric>

namespace ras {

Islands find_islands(const GridModel& model, const std::vector<bool>& is_branch_in_service) {
  // Union-find in which the root of a set is its lowest bus.
  std::vector<BusIndex> parents(model.buses.size());
  std::iota(parents.begin(), parents.end(), 0);
  const auto find_root = [&](BusIndex bus) {
    while (parents[bus] != bus) {
      parents[bus] = parents[parents[bus]];
      bus = parents[bus];
    }
    return bus;
  };
  for (std::size_t index = 0; index < model.branches.size(); ++index) {
    if (is_branch_in_service[index]) {
      const BusIndex from_root = find_root(model.branches[index].from_bus);
      const BusIndex to_root = find_root(model.branches[index].to_bus);
      parents[std::max(from_root, to_root)] = std::min(from_root, to_root);
    }
  }

  Islands islands{std::vector<std::uint32_t>(parents.size()), {}};
  std::vector<std::uint32_t> bus_counts(parents.size());
  for (BusIndex bus = 0; bus < parents.size(); ++bus) {
    if (bus_counts[find_root(bus)]++ == 0) {
      islands.first_buses.push_back(bus);
    }
  }
  std::ranges::stable_sort(islands.first_buses, std::greater{},
                           [&](BusIndex root) { return bus_counts[root]; });
  for (std::uint32_t island = 0; island < islands.first_buses.size(); ++island) {
    islands.bus_islands[islands.first_buses[island]] = island;
  }
  for (BusIndex bus = 0; bus < parents.size(); ++bus) {
    islands.bus_islands[bus] = islands.bus_islands[find_root(bus)];
  }
  return islands;
}

std::vector<std::uint32_t> list_substation_islands(const GridModel& model, const Islands& islands) {
  std::vector<std::uint32_t> substation_islands(model.substations.size(), UINT32_MAX);
  for (BusIndex bus = 0; bus < model.buses.size(); ++bus) {
    std::uint32_t& island = substation_islands[model.buses[bus].substation];
    island = std::min(island, islands.bus_islands[bus]);
  }
  std::ranges::replace(substation_islands, UINT32_MAX, 0);
  return substation_islands;
}

}  // namespace ras
