#pragma once

#include <vector>

#include "common/points.hpp"
#include "grid/grid_model.hpp"

namespace ras {

/// For each substation, its points in ascending order: feeders, generators, branch ends and
/// frequency.
std::vector<std::vector<PointId>> list_substation_points(const GridModel& model);

/// For each detector site, its contingency points in ascending order.
std::vector<std::vector<PointId>> list_detector_site_points(const GridModel& model);

/// The substation at which the point is measured; nullopt if the model has no such point.
std::optional<SubstationId> find_point_substation(const GridModel& model, PointId point);

}  // namespace ras
