#pragma once

#include "arming/estimation/grid_snapshot.hpp"

namespace ras {

/// The contingencies whose loss cannot change the balance or the flows of the main island.
///
/// An island needs no governor to run, so the measurements decide, and not the power flow. A
/// de-energized supply is expected to return on the main island.
struct SeparatedElements {
  SeparatedElements(const GridModel& model, const GridSnapshot& snapshot);

  bool contains(ContingencyId id) const;

  /// On another island that is measured to supply its load, in ascending order.
  std::vector<ContingencyId> energized;
};

}  // namespace ras
