#pragma once

// The intermediate state of the grid generator.
//
// Each zone is a load pocket: a mesh of distribution buses, fed from a stiff backbone through
// corridors. A corridor is two parallel circuits in series with one transformer.

#include <array>
#include <random>

#include "sim/physics/grid_generator.hpp"

namespace ras::sim {

class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  double draw_uniform(double low, double high) {
    return std::uniform_real_distribution(low, high)(engine_);
  }
  std::uint32_t draw_index(std::size_t count) {
    return static_cast<std::uint32_t>(engine_() % count);
  }
  std::mt19937_64& get_engine() { return engine_; }

 private:
  std::mt19937_64 engine_;
};

struct ZoneLayout {
  /// Substation n has distribution bus n.
  SubstationId first_substation = 0;
  std::uint32_t substation_count = 0;
  std::vector<BusIndex> backbone_buses;
  double load_mw = 0;
  std::vector<std::uint32_t> mesh_branches;
};

struct Corridor {
  std::array<std::uint32_t, 2> circuits{};
  std::uint32_t transformer = 0;
  /// Index among its zone's corridors.
  std::uint32_t rank = 0;
};

struct GridLayout {
  GridModel model;
  double load_mw = 0;
  std::vector<ZoneLayout> zones;
  std::vector<std::uint32_t> backbone_branches;
  std::vector<Corridor> corridors;
  /// Each in descending order of output.
  std::vector<std::uint32_t> interconnectors;
  std::vector<std::uint32_t> large_units;
  /// Units inside a zone, whose loss overloads its corridors.
  std::vector<std::uint32_t> local_units;
};

/// Adds the backbone, the meshes and corridor_count corridors, all unrated.
void build_network(GridLayout& layout, std::uint32_t corridor_count, Random& random);

/// Rates the corridors so that outages overload them, and every other branch so that neither an
/// outage nor a shed does.
void rate_branches(GridLayout& layout, Random& random);

/// Adds a bipole, tower lines, a busbar and a right of way, where their elements are contingencies.
void add_groups(GridLayout& layout);

}  // namespace ras::sim
