#pragma once

#include "arming/estimation/grid_snapshot.hpp"
#include "scheme/protocol/radial_supply.hpp"

namespace ras {

struct RadialSupplyDetails {
  /// Without supply_kw and is_default_supply.
  RadialSupply supply;
  /// Of the generators and the exporting feeders in the area.
  double capacity_mw = 0;
  /// The generator and interconnector contingencies in the area, if it is another island.
  std::vector<ContingencyId> separated_supplies;
};

/// The radial lines with supply behind them, and the open lines that would connect such an area to
/// the main island. In ascending order of line.
std::vector<RadialSupplyDetails> list_radial_supplies(const GridModel& model,
                                                      const std::vector<bool>& is_branch_closed);

}  // namespace ras
