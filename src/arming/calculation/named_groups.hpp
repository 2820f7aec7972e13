#pragma once

#include "arming/calculation/compute_table.hpp"

namespace ras {

/// Solves each of the grid's named groups on a finished table, and fills TableDetails::groups. One
/// of more than three members that is insecure first gets a constraint of its own, if that secures
/// it within the storm budget and the caps. Smaller ones have been amended as any pair or triple.
/// unit_mw is the load of one balance unit.
void secure_named_groups(const GridModel& model, const Settings& settings,
                         const ComputeOptions& options, double unit_mw, ComputedTable& computed);

}  // namespace ras
