#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <numeric>

#include "base/errors.hpp"
#include "grid/import/case_derivation.hpp"
#include "grid/islands.hpp"

namespace ras {
namespace {

using Adjacency = std::vector<std::vector<std::uint32_t>>;

constexpr std::uint32_t unassigned = UINT32_MAX;

/// Breadth-first search from a new seed, over the nodes that are nearer to it than to any other.
void claim_nearest_nodes(const Adjacency& adjacency, std::uint32_t seed, ZoneId zone,
                         std::vector<std::uint32_t>& distances, std::vector<ZoneId>& zones) {
  distances[seed] = 0;
  zones[seed] = zone;
  for (std::deque queue{seed}; !queue.empty(); queue.pop_front()) {
    for (const std::uint32_t neighbour : adjacency[queue.front()]) {
      if (distances[queue.front()] + 1 < distances[neighbour]) {
        distances[neighbour] = distances[queue.front()] + 1;
        zones[neighbour] = zone;
        queue.push_back(neighbour);
      }
    }
  }
}

/// Repeatedly splits the largest zone, by seeding a new one at its most distant node.
std::vector<ZoneId> partition_graph(const Adjacency& adjacency, std::uint32_t zone_count) {
  std::vector<ZoneId> zones(adjacency.size());
  std::vector<std::uint32_t> distances(adjacency.size(), unassigned);
  claim_nearest_nodes(adjacency, 0, 0, distances, zones);
  for (ZoneId zone = 1; zone < std::min<std::size_t>(zone_count, zones.size()); ++zone) {
    std::vector<std::uint32_t> sizes(zone);
    for (const ZoneId member_zone : zones) {
      ++sizes[member_zone];
    }
    const auto largest = static_cast<ZoneId>(std::ranges::max_element(sizes) - sizes.begin());
    std::uint32_t seed = unassigned;
    for (std::uint32_t node = 0; node < zones.size(); ++node) {
      if (zones[node] == largest && (seed == unassigned || distances[node] > distances[seed])) {
        seed = node;
      }
    }
    claim_nearest_nodes(adjacency, seed, zone, distances, zones);
  }
  return zones;
}

/// Numbers the distinct values of a bus column; empty if it has only one.
std::vector<ZoneId> read_zone_column(ImportedGrid& grid, const MatpowerCase& source,
                                     const Islands& groups, double MatpowerBus::*column,
                                     std::string_view label) {
  GridModel& model = grid.model;
  std::map<double, ZoneId> ids;
  for (const BusIndex bus : groups.first_buses) {
    ids.emplace(source.buses[bus].*column, 0);
  }
  std::vector<ZoneId> zones;
  if (ids.size() > 1) {
    for (auto& [number, id] : ids) {
      id = static_cast<ZoneId>(model.zones.size());
      model.zones.push_back({fmt::format("{} {}", label, number)});
    }
    for (const BusIndex bus : groups.first_buses) {
      zones.push_back(ids.at(source.buses[bus].*column));
    }
    std::vector<std::string> items;
    for (BusIndex bus = 0; bus < source.buses.size(); ++bus) {
      const MatpowerBus& own = source.buses[bus];
      const MatpowerBus& first = source.buses[groups.first_buses[groups.bus_islands[bus]]];
      if (own.load_mw != 0 && own.*column != first.*column) {
        items.push_back(fmt::format("{0}: {1} {2} becomes {1} {3}, that of {4}", own.name, label,
                                    own.*column, first.*column, first.name));
      }
    }
    add_itemized_note(grid.notes, "Changed: buses with load take the zone of their substation",
                      items);
  }
  return zones;
}

/// Returns the zone of each group of buses.
std::vector<ZoneId> derive_zones(ImportedGrid& grid, const MatpowerCase& source,
                                 const Islands& groups, std::uint32_t zone_count) {
  GridModel& model = grid.model;
  std::vector<ZoneId> zones = read_zone_column(grid, source, groups, &MatpowerBus::zone, "Zone");
  if (zones.empty()) {
    zones = read_zone_column(grid, source, groups, &MatpowerBus::area, "Area");
  }
  if (zones.empty()) {
    Adjacency adjacency(groups.first_buses.size());
    for (const Branch& branch : model.branches) {
      adjacency[groups.bus_islands[branch.from_bus]].push_back(groups.bus_islands[branch.to_bus]);
      adjacency[groups.bus_islands[branch.to_bus]].push_back(groups.bus_islands[branch.from_bus]);
    }
    zones = partition_graph(adjacency, zone_count);
    grid.has_derived_zones = true;
    for (ZoneId zone = 0; zone <= std::ranges::max(zones); ++zone) {
      model.zones.push_back({fmt::format("Z{}", zone)});
    }
    grid.notes.push_back(fmt::format("Derived: {} zones, since the case has one zone and one area.",
                                     model.zones.size()));
  }
  return zones;
}

void check_substation_sizes(const MatpowerCase& source, const Islands& groups) {
  constexpr std::size_t max_bus_count = 200;
  std::vector<std::size_t> bus_counts(groups.first_buses.size());
  for (const auto group : groups.bus_islands) {
    ++bus_counts[group];
  }
  const auto largest = std::ranges::max_element(bus_counts);
  const bool has_only_transformers =
      bus_counts.size() == 1 && *largest > 2 &&
      std::ranges::count(source.buses, source.buses[0].base_kv, &MatpowerBus::base_kv) ==
          std::ssize(source.buses);
  if (*largest > max_bus_count || has_only_transformers) {
    throw InputError(
        "transformers and couplers join {} buses into the substation of {}; write 0 or 1 in TAP "
        "for a line, and give it a reactance",
        *largest, source.buses[groups.first_buses[largest - bus_counts.begin()]].name);
  }
}

}  // namespace

void derive_substations(ImportedGrid& grid, const MatpowerCase& source, std::uint32_t zone_count) {
  GridModel& model = grid.model;
  model.buses.resize(source.buses.size());
  std::vector<bool> is_internal;
  is_internal.reserve(source.branches.size());
  for (std::size_t index = 0; index < source.branches.size(); ++index) {
    is_internal.push_back(source.is_transformer[index] || source.branches[index].reactance_pu == 0);
  }
  const Islands groups = find_islands(model, is_internal);
  check_substation_sizes(source, groups);
  const std::vector<ZoneId> zones = derive_zones(grid, source, groups, zone_count);

  std::vector<std::uint32_t> order(zones.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](std::uint32_t group) {
    return std::pair(zones[group], groups.first_buses[group]);
  });
  std::vector<SubstationId> group_substations(order.size());
  for (const std::uint32_t group : order) {
    group_substations[group] = static_cast<SubstationId>(model.substations.size());
    model.substations.push_back({source.buses[groups.first_buses[group]].name, zones[group]});
  }
  for (BusIndex bus = 0; bus < model.buses.size(); ++bus) {
    model.buses[bus].substation = group_substations[groups.bus_islands[bus]];
  }
  grid.notes.push_back(
      fmt::format("Derived: {} substations, from the buses that transformers and couplers join.",
                  model.substations.size()));
}

}  // namespace ras
