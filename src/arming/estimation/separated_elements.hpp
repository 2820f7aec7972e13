#pragma once

#include "arming/estimation/grid_snapshot.hpp"

namespace ras {

/// The contingencies whose loss cannot change the balance or the flows of the main island. Each
/// list is in ascending order.
///
/// An island needs no governor to run, so the measurements decide, and not the power flow. A
/// de-energized supply is expected to return on the main island.
struct SeparatedElements {
  SeparatedElements(const GridModel& model, const GridSnapshot& snapshot);

  bool contains(ContingencyId id) const;

  /// Those of energized, and those of GridSnapshot::unreported_separations on any other island.
  std::vector<ContingencyId> all;
  /// On another island that is measured to supply its load.
  std::vector<ContingencyId> energized;
};

}  // namespace ras
