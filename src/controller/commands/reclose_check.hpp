#pragma once

#include "arming/estimation/grid_snapshot.hpp"
#include "controller/state/history.hpp"

namespace ras {

/// Whether the snapshot lacks a branch or unit that has been in service, even one that is retired
/// or has no contingency.
bool has_lost_element(const GridModel& model, const History& history, const GridSnapshot& snapshot);

/// The branch or the reserve that cannot carry the load that `after` adds to `before`, if any.
std::optional<std::string> find_reclose_violation(const GridModel& model,
                                                  const GridSnapshot& before,
                                                  const GridSnapshot& after);

}  // namespace ras
