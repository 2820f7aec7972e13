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

/// Every cut of up to three lines of the main island, with no import_mw.
std::vector<LoadCut> list_cuts(const GridModel& model, const PowerFlow& power_flow);
/// Those of the cuts whose area imports.
std::vector<LoadCut> list_load_cuts(const GridModel& model, std::span<const LoadCut> cuts,
                                    const FlowSolution& solution);

}  // namespace ras
