#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <numeric>
#include <ranges>
#include <set>

#include "base/csv/csv_table.hpp"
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

/// The case's own name if no other number has it, and otherwise the label and the number too.
std::string make_zone_name(std::string_view label, double number,
                           const std::map<double, std::string>& names) {
  const auto own = names.find(number);
  if (own == names.end() || own->second.empty()) {
    return fmt::format("{} {}", label, number);
  }
  const bool is_unique = std::ranges::count(names | std::views::values, fold_name(own->second),
                                            [](const auto& name) { return fold_name(name); }) == 1;
  return is_unique ? own->second : fmt::format("{} {} {}", label, number, own->second);
}

/// Numbers the distinct values of a bus column; empty if it has fewer than min_count.
std::vector<ZoneId> read_zone_column(ImportedGrid& grid, const GridCase& source,
                                     const Islands& groups, double CaseBus::*column,
                                     std::size_t min_count = 2) {
  GridModel& model = grid.model;
  const bool is_zone = column == &CaseBus::zone;
  const auto get_name = [&](double number) {
    return make_zone_name(is_zone ? "Zone" : "Area", number,
                          is_zone ? source.zone_names : source.area_names);
  };
  std::map<double, ZoneId> ids;
  for (const BusIndex bus : groups.first_buses) {
    ids.emplace(source.buses[bus].*column, 0);
  }
  if (ids.size() < min_count) {
    return {};
  }
  for (auto& [number, id] : ids) {
    id = static_cast<ZoneId>(model.zones.size());
    model.zones.push_back({get_name(number)});
  }
  std::vector<ZoneId> zones;
  zones.reserve(groups.first_buses.size());
  for (const BusIndex bus : groups.first_buses) {
    zones.push_back(ids.at(source.buses[bus].*column));
  }
  std::set<BusIndex> load_buses;
  for (const CaseLoad& load : source.loads) {
    load_buses.insert(load.bus);
  }
  std::vector<std::string> items;
  for (const BusIndex bus : load_buses) {
    const CaseBus& own = source.buses[bus];
    const CaseBus& first = source.buses[groups.first_buses[groups.bus_islands[bus]]];
    if (own.*column != first.*column) {
      items.push_back(fmt::format("{}: {} becomes {}, that of {}", own.name, get_name(own.*column),
                                  get_name(first.*column), first.name));
    }
  }
  add_itemized_note(grid.notes, "Changed: buses with load take the zone of their substation",
                    items);
  return zones;
}

/// Returns the zone of each group of buses.
std::vector<ZoneId> derive_zones(ImportedGrid& grid, const GridCase& source, const Islands& groups,
                                 std::uint32_t zone_count) {
  GridModel& model = grid.model;
  std::vector<ZoneId> zones =
      read_zone_column(grid, source, groups, &CaseBus::zone, source.has_registered_zones ? 1 : 2);
  if (zones.empty()) {
    zones = read_zone_column(grid, source, groups, &CaseBus::area);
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

/// A substation that the case states is not limited.
void check_substation_sizes(const GridCase& source, const Islands& groups) {
  constexpr std::size_t max_bus_count = 200;
  std::vector<std::size_t> bus_counts(groups.first_buses.size());
  for (BusIndex bus = 0; bus < source.buses.size(); ++bus) {
    bus_counts[groups.bus_islands[bus]] += source.buses[bus].substation.empty() ? 1 : 0;
  }
  const auto largest = std::ranges::max_element(bus_counts);
  const CaseBus& first = source.buses[groups.first_buses[largest - bus_counts.begin()]];
  const bool is_matpower = first.asset_key.empty();
  const bool has_only_transformers =
      is_matpower && bus_counts.size() == 1 && *largest > 2 &&
      std::ranges::count(source.buses, first.base_kv, &CaseBus::base_kv) ==
          std::ssize(source.buses);
  if (*largest > max_bus_count || has_only_transformers) {
    throw InputError("transformers and couplers join {} buses into the substation of {}; {}",
                     *largest, first.name,
                     is_matpower ? "write 0 or 1 in TAP for a line, and give it a reactance"
                                 : "assign them with --substation-register");
  }
}

/// Buses with the same stated substation form one group. Any other bus joins the first such bus
/// that transformers and couplers connect it to, or else all those buses.
Islands group_buses(const GridModel& model, const GridCase& source) {
  Islands joined = find_islands(model, source.is_internal);
  std::map<std::uint32_t, BusIndex> stated_buses;
  for (BusIndex bus = 0; bus < source.buses.size(); ++bus) {
    if (!source.buses[bus].substation.empty()) {
      stated_buses.emplace(joined.bus_islands[bus], bus);
    }
  }
  if (stated_buses.empty()) {
    return joined;
  }
  Islands groups;
  std::map<std::pair<std::string, BusIndex>, std::uint32_t> indices;
  for (BusIndex bus = 0; bus < source.buses.size(); ++bus) {
    BusIndex first = bus;
    if (source.buses[bus].substation.empty()) {
      const auto stated = stated_buses.find(joined.bus_islands[bus]);
      first = stated != stated_buses.end() ? stated->second
                                           : joined.first_buses[joined.bus_islands[bus]];
    }
    const std::string name = fold_name(source.buses[first].substation);
    const auto [entry, is_new] =
        indices.emplace(std::pair(name, name.empty() ? first : 0), groups.first_buses.size());
    if (is_new) {
      groups.first_buses.push_back(first);
    }
    groups.bus_islands.push_back(entry->second);
  }
  return groups;
}

}  // namespace

void derive_substations(ImportedGrid& grid, const GridCase& source, const ImportOptions& options) {
  GridModel& model = grid.model;
  model.buses.resize(source.buses.size());
  const Islands groups = group_buses(model, source);
  check_substation_sizes(source, groups);
  const std::vector<ZoneId> zones = derive_zones(grid, source, groups, options.zone_count);

  std::vector<std::uint32_t> order(zones.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](std::uint32_t group) {
    return std::pair(zones[group], groups.first_buses[group]);
  });
  std::vector<SubstationId> group_substations(order.size());
  for (const std::uint32_t group : order) {
    group_substations[group] = static_cast<SubstationId>(model.substations.size());
    const CaseBus& first = source.buses[groups.first_buses[group]];
    model.substations.push_back(
        {first.substation.empty() ? first.name : first.substation, zones[group]});
  }
  for (BusIndex bus = 0; bus < model.buses.size(); ++bus) {
    model.buses[bus] = {group_substations[groups.bus_islands[bus]], source.buses[bus].asset_key};
  }
  grid.notes.push_back(
      fmt::format("Derived: {} substations, from the buses that transformers and couplers join.",
                  model.substations.size()));
}

}  // namespace ras
