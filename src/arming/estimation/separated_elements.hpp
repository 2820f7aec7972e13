#pragma once

#include "arming/estimation/grid_snapshot.hpp"

namespace ras {

/// The contingencies whose loss cannot change the balance or the flows of the main island. Each
/// list is in ascending order.
///
/// An island needs no governor to run, so the measurements decide, and not the power flow. A
/// de-energized supply with no load beside it is in neither list: it can deliver again only to the
/// main island.
struct SeparatedElements {
  SeparatedElements(const GridModel& model, const GridSnapshot& snapshot);

  bool contains(ContingencyId id) const;

  /// On another island that has load, or in GridSnapshot::unreported_separations.
  std::vector<ContingencyId> all;
  /// Those of all whose island is measured to supply its load.
  std::vector<ContingencyId> energized;
};

}  // namespace ras
