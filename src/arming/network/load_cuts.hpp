#pragma once

#include "grid/power_flow.hpp"
#include "scheme/table/arming_table.hpp"

namespace ras {

/// Line contingencies that together, and no fewer, split an importing area off the grid. The rest
/// of the grid is left with that import as a surplus.
struct LoadCut {
  ContingencySet lines;
  double import_mw = 0;
  /// By bus.
  std::vector<bool> is_inside;
};

/// Every such cut of up to three lines of the main island.
std::vector<LoadCut> list_load_cuts(const GridModel& model, const PowerFlow& power_flow,
                                    const FlowSolution& solution);

}  // namespace ras
