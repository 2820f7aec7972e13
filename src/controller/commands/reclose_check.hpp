#pragma once

#include "arming/estimation/grid_snapshot.hpp"
#include "controller/state/history.hpp"

namespace ras {

struct OperatingPoint;

/// What the units that pick up load can still supply.
double compute_reserve_mw(const GridModel& model, const OperatingPoint& point);

/// Returns the snapshot with each supply open that has had a loss and carries almost nothing. Its
/// breaker can be closed while its far end is open or its converter is blocked. With
/// has_unstored_loss, here and below, every contingency counts as having had an event.
GridSnapshot open_idle_supplies(const GridModel& model, const History& history,
                                GridSnapshot snapshot, bool has_unstored_loss = false);

/// Whether the snapshot lacks a branch or unit that has been in service, even one that is retired
/// or has no contingency. A lost import that has returned only in part counts while the reserve
/// is less than the open feeders' load.
bool has_lost_element(const GridModel& model, const History& history, const GridSnapshot& snapshot,
                      bool has_unstored_loss = false);

/// The branch or the reserve that cannot carry the load that `after` adds to `before`, if any.
std::optional<std::string> find_reclose_violation(const GridModel& model,
                                                  const GridSnapshot& before,
                                                  const GridSnapshot& after);

}  // namespace ras
