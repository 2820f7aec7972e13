#include <cmath>
#include <numbers>

#include "sim/physics/grid_layout.hpp"

namespace ras::sim {
namespace {

// Reactances are given as the angle, in radians, across a branch that carries the reference power:
// the whole load for the backbone, and the zone's load otherwise.
constexpr double backbone_angle_rad = 0.12;
constexpr double circuit_angle_rad = 0.2;
constexpr double transformer_angle_rad = 0.35;
constexpr double mesh_angle_rad = 0.04;
constexpr double zone_tie_angle_rad = 6;

constexpr std::uint32_t min_substations_for_two_hubs = 8;
constexpr double mesh_chord_probability = 0.4;

std::uint32_t add_branch(GridModel& model, BusIndex from_bus, BusIndex to_bus, double angle_rad,
                         double reference_mw) {
  model.branches.push_back({from_bus, to_bus, angle_rad * model.base_mva / reference_mw});
  return static_cast<std::uint32_t>(model.branches.size() - 1);
}

BusIndex add_bus(GridModel& model, SubstationId substation) {
  model.buses.push_back({substation});
  return static_cast<BusIndex>(model.buses.size() - 1);
}

/// Zones lie on a square lattice, in rows.
std::vector<ZoneId> list_preceding_neighbours(ZoneId zone, std::size_t zone_count) {
  const auto row_length = static_cast<ZoneId>(std::ceil(std::sqrt(zone_count)));
  std::vector<ZoneId> neighbours;
  if (zone % row_length > 0) {
    neighbours.push_back(zone - 1);
  }
  if (zone >= row_length) {
    neighbours.push_back(zone - row_length);
  }
  return neighbours;
}

void build_backbone(GridLayout& layout, Random& random) {
  const auto connect = [&](BusIndex from_bus, BusIndex to_bus) {
    const double angle_rad = backbone_angle_rad * random.draw_uniform(0.7, 1.3);
    for (int circuit = 0; circuit < 2; ++circuit) {
      layout.backbone_branches.push_back(
          add_branch(layout.model, from_bus, to_bus, angle_rad, layout.load_mw));
    }
  };
  for (ZoneId id = 0; id < layout.zones.size(); ++id) {
    ZoneLayout& zone = layout.zones[id];
    zone.backbone_buses.push_back(add_bus(layout.model, zone.first_substation));
    if (zone.substation_count >= min_substations_for_two_hubs) {
      zone.backbone_buses.push_back(
          add_bus(layout.model, zone.first_substation + zone.substation_count / 2));
      connect(zone.backbone_buses.front(), zone.backbone_buses.back());
    }
    for (const ZoneId neighbour : list_preceding_neighbours(id, layout.zones.size())) {
      connect(zone.backbone_buses.front(), layout.zones[neighbour].backbone_buses.back());
    }
  }
}

BusIndex draw_distribution_bus(const ZoneLayout& zone, Random& random) {
  return zone.first_substation + random.draw_index(zone.substation_count);
}

/// A ring with random chords in each zone, and a weak tie to each neighbour.
void build_meshes(GridLayout& layout, Random& random) {
  for (ZoneId id = 0; id < layout.zones.size(); ++id) {
    ZoneLayout& zone = layout.zones[id];
    const auto connect = [&](BusIndex from_bus, BusIndex to_bus, double angle_rad) {
      if (from_bus != to_bus) {
        zone.mesh_branches.push_back(add_branch(layout.model, from_bus, to_bus,
                                                angle_rad * random.draw_uniform(0.5, 1.5),
                                                zone.load_mw));
      }
    };
    for (std::uint32_t offset = 0; offset < zone.substation_count; ++offset) {
      const BusIndex bus = zone.first_substation + offset;
      connect(bus, zone.first_substation + (offset + 1) % zone.substation_count, mesh_angle_rad);
      if (random.draw_uniform(0, 1) < mesh_chord_probability) {
        connect(bus, draw_distribution_bus(zone, random), mesh_angle_rad);
      }
    }
    for (const ZoneId neighbour : list_preceding_neighbours(id, layout.zones.size())) {
      const BusIndex bus = draw_distribution_bus(zone, random);
      connect(bus, draw_distribution_bus(layout.zones[neighbour], random), zone_tie_angle_rad);
    }
  }
}

/// Corridors come in turn from the zone's own hubs and from a neighbour's.
void add_corridor(GridLayout& layout, ZoneId id, std::uint32_t rank, Random& random) {
  const ZoneLayout& zone = layout.zones[id];
  std::vector<BusIndex> sources = zone.backbone_buses;
  const std::vector<ZoneId> neighbours = list_preceding_neighbours(id, layout.zones.size());
  const ZoneId neighbour = neighbours.empty() ? 1 % layout.zones.size() : neighbours.front();
  sources.push_back(layout.zones[neighbour].backbone_buses.back());
  const BusIndex source = sources[rank % sources.size()];

  // Multiples of the golden ratio spread any number of corridors evenly around the ring.
  const double ring_position = std::fmod(0.2 + rank * std::numbers::phi, 1.0);
  const SubstationId substation =
      zone.first_substation + static_cast<std::uint32_t>(ring_position * zone.substation_count);
  const BusIndex terminal = add_bus(layout.model, substation);
  const double reference_mw = zone.load_mw * random.draw_uniform(0.85, 1.15);
  Corridor corridor{.rank = rank};
  for (std::uint32_t& circuit : corridor.circuits) {
    circuit = add_branch(layout.model, source, terminal, circuit_angle_rad, reference_mw);
  }
  corridor.transformer =
      add_branch(layout.model, terminal, substation, transformer_angle_rad, reference_mw);
  layout.corridors.push_back(corridor);
}

}  // namespace

void build_network(GridLayout& layout, std::uint32_t corridor_count, Random& random) {
  build_backbone(layout, random);
  build_meshes(layout, random);
  const auto zone_count = static_cast<std::uint32_t>(layout.zones.size());
  for (std::uint32_t index = 0; index < corridor_count; ++index) {
    add_corridor(layout, index % zone_count, index / zone_count, random);
  }
}

}  // namespace ras::sim
