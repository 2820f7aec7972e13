#pragma once

// An element that has left the grid keeps its ID and its name, so that tables, mapping files and
// the history stay valid. It carries no power, is never armed, and raises no alarm.

#include "base/points.hpp"
#include "grid/grid_model.hpp"

namespace ras {

/// Retires whatever depends on a retired element, and takes all of it out of service. The model
/// must be valid. Throws InputError if the result is not.
void apply_retirements(GridModel& model);

// The node or the point must exist. A substation that only the EMS measures is in service, but its
// node and that node's frequency meter count as retired.
bool is_retired(const GridModel& model, NodeId node);
bool is_retired(const GridModel& model, PointId point);

bool has_ems_only_substation(const GridModel& model);
std::size_t count_active_substations(const GridModel& model);
/// The detectors and substations that are not retired, in ascending order.
std::vector<NodeId> list_active_field_nodes(const GridModel& model);

}  // namespace ras
