#include "controller/api/grid_layout.hpp"

#include <gtest/gtest.h>

#include <cmath>

namespace ras::api {
namespace {

/// A square lattice, and then isolated_count substations with no branch.
GridModel make_lattice(std::uint32_t side, std::uint32_t isolated_count) {
  GridModel model;
  for (SubstationId id = 0; id < side * side + isolated_count; ++id) {
    model.substations.emplace_back();
    model.buses.push_back({id});
    if (id < side * side && id % side > 0) {
      model.branches.push_back({id - 1, id});
    }
    if (id < side * side && id >= side) {
      model.branches.push_back({id - side, id});
    }
  }
  return model;
}

double compute_distance(const MapPosition& first, const MapPosition& second) {
  return std::hypot(first.x - second.x, first.y - second.y);
}

TEST(GridLayout, UnfoldsALattice) {
  const GridModel model = make_lattice(30, 0);
  const std::vector<MapPosition> positions = compute_grid_layout(model);
  for (const Branch& branch : model.branches) {
    EXPECT_LT(compute_distance(positions[branch.from_bus], positions[branch.to_bus]), 3);
  }
  // Opposite corners are 58 branches apart, and adjacent ones 29.
  EXPECT_GT(compute_distance(positions[0], positions[899]), 45);
  EXPECT_GT(compute_distance(positions[29], positions[870]), 45);
  EXPECT_GT(compute_distance(positions[0], positions[29]), 25);
}

TEST(GridLayout, GivesDistinctPositionsToTinyAndSeparateParts) {
  for (const auto& [side, isolated_count] : {std::pair(1U, 0U), {1U, 1U}, {2U, 0U}, {4U, 3U}}) {
    const std::vector<MapPosition> positions =
        compute_grid_layout(make_lattice(side, isolated_count));
    ASSERT_EQ(positions.size(), side * side + isolated_count);
    for (std::size_t first = 0; first < positions.size(); ++first) {
      for (std::size_t second = 0; second < first; ++second) {
        EXPECT_GT(compute_distance(positions[first], positions[second]), 0.2);
      }
    }
  }
}

}  // namespace
}  // namespace ras::api
