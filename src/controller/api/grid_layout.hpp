#pragma once

#include "grid/grid_model.hpp"

namespace ras::api {

/// A branch is about 1 long.
struct MapPosition {
  double x = 0;
  double y = 0;
};

/// By substation. A grid model has no coordinates, so the distances on the map approximate the
/// numbers of branches between the substations. Time and memory are linear in the grid's size.
std::vector<MapPosition> compute_grid_layout(const GridModel& model);

}  // namespace ras::api
