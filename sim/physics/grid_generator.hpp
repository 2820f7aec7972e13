#pragma once

// Generates Bivarra, a synthetic grid that depends on load shedding. See docs/reference/grids.md.

#include <optional>

#include "grid/grid_model.hpp"

namespace ras::sim {

struct GridSize {
  std::uint32_t substation_count = 1200;
  std::uint32_t zone_count = 40;
  std::uint32_t feeder_count = 6000;
  std::uint32_t contingency_count = 300;
  /// The first so many interconnectors get a radial AC line each, which is a further contingency.
  std::uint32_t radial_tie_count = 0;
  /// Each adds a substation, a feeder and contingencies: see physics/export_plants.hpp.
  std::uint32_t export_plant_count = 0;
  /// If present, adds an area that imports this share of its load: see physics/radial_area.hpp.
  std::optional<double> area_import_share;
};

/// The result has exactly the given sizes and depends only on the arguments. Throws InputError,
/// naming the scenario key, for sizes that do not fit together.
GridModel generate_grid(const GridSize& size, std::uint64_t seed);

/// Moves the element of a supply's contingency to a new bus, behind an unrated line, and returns
/// that line's new contingency. If is_reversed, the line's flow is negative while it supplies.
ContingencyId add_radial_tie(GridModel& model, ContingencyId supply, bool is_reversed);

}  // namespace ras::sim
