#pragma once

#include <vector>

#include "base/points.hpp"
#include "grid/grid_model.hpp"

namespace ras {

/// For each substation, its points in ascending order: feeders, generators, branch ends and
/// frequency. Retired ones are left out.
std::vector<std::vector<PointId>> list_substation_points(const GridModel& model);

/// The substation at which the point is measured; nullopt if the model has no such point.
std::optional<SubstationId> find_point_substation(const GridModel& model, PointId point);

}  // namespace ras
