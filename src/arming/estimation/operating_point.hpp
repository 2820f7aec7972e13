#pragma once

#include "arming/estimation/grid_snapshot.hpp"
#include "arming/types/table_details.hpp"
#include "grid/islands.hpp"
#include "grid/power_flow.hpp"

namespace ras {

/// The inputs of one power flow.
struct OperatingPoint {
  Topology topology;
  std::vector<double> feeder_mw;
  std::vector<double> generator_mw;
};

OperatingPoint make_operating_point(const GridModel& model, const GridSnapshot& snapshot);
/// The state that a table was computed for.
OperatingPoint make_operating_point(const GridModel& model, const TableDetails& details);
Islands find_snapshot_islands(const GridModel& model, const GridSnapshot& snapshot);
/// Without the supplies and the load of the other islands, which have their own frequency.
OperatingPoint restrict_to_main_island(const GridModel& model, OperatingPoint point);
void store_operating_point(const OperatingPoint& point, TableDetails& details);

/// The power through a contingency's element: signed for a line.
double get_element_flow_mw(const Contingency& contingency, const FlowSolution& solution);

}  // namespace ras
