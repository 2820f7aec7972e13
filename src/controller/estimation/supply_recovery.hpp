#pragma once

#include "arming/estimation/grid_snapshot.hpp"
#include "controller/state/history.hpp"

namespace ras {

/// How much a supply delivers of the most that it has lost. ElementState says only whether it
/// carries power: a unit that is `returned` at 5% needs no more shed, and cannot carry a
/// restoration.
enum class SupplyRecovery : std::uint8_t { complete, partial, negligible };

/// By generator. With has_unstored_loss, every contingency counts as having had an event.
std::vector<SupplyRecovery> list_supply_recoveries(const GridModel& model, const History& history,
                                                   const GridSnapshot& snapshot,
                                                   bool has_unstored_loss);

}  // namespace ras
