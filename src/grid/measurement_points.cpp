#include "grid/measurement_points.hpp"

#include "grid/retirement.hpp"

namespace ras {
namespace {

std::size_t count_points(const GridModel& model, PointKind kind) {
  switch (kind) {
    case PointKind::feeder:
      return model.feeders.size();
    case PointKind::generator:
      return model.generators.size();
    case PointKind::branch_from:
    case PointKind::branch_to:
      return model.branches.size();
    case PointKind::frequency:
      return model.substations.size();
    case PointKind::contingency:
      return model.contingencies.size();
  }
  return 0;
}

}  // namespace

std::optional<SubstationId> find_point_substation(const GridModel& model, PointId point) {
  if (point.index >= count_points(model, point.kind)) {
    return std::nullopt;
  }
  switch (point.kind) {
    case PointKind::feeder:
      return model.get_feeder_substation(point.index);
    case PointKind::generator:
      return model.buses[model.generators[point.index].bus].substation;
    case PointKind::branch_from:
      return model.buses[model.branches[point.index].from_bus].substation;
    case PointKind::branch_to:
      return model.buses[model.branches[point.index].to_bus].substation;
    case PointKind::frequency:
      return point.index;
    case PointKind::contingency:
      return model.detector_sites[model.contingencies[point.index].detector_site];
  }
  return std::nullopt;
}

std::vector<std::vector<PointId>> list_substation_points(const GridModel& model) {
  std::vector<std::vector<PointId>> points(model.substations.size());
  for (const PointKind kind : {PointKind::feeder, PointKind::generator, PointKind::branch_from,
                               PointKind::branch_to, PointKind::frequency}) {
    for (PointId point{kind, 0}; point.index < count_points(model, kind); ++point.index) {
      if (!is_retired(model, point)) {
        points[find_point_substation(model, point).value()].push_back(point);
      }
    }
  }
  return points;
}

}  // namespace ras
