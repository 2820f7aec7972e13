#pragma once

#include "arming/estimation/operating_point.hpp"
#include "grid/radial_lines.hpp"

namespace ras {

/// What the contingency's loss takes from the balance: a supply's output, or what a radial line
/// brings to the main island. Negative for an export or a load, and 0 for any other line.
double get_lost_supply_mw(const GridModel& model, const RadialLines& radial_lines,
                          const FlowSolution& solution, ContingencyId id);

/// Takes the contingencies' elements out of service, and removes what is behind the radial lines
/// among them.
OperatingPoint remove_lost_parts(const GridModel& model, const RadialLines& radial_lines,
                                 OperatingPoint point, std::span<const ContingencyId> lost);

}  // namespace ras
