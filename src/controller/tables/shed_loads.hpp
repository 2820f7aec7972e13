#pragma once

#include "arming/estimation/grid_snapshot.hpp"
#include "controller/state/replicated_state.hpp"

namespace ras {

/// Sets PointState::max_mw from the stored trip for each shed feeder whose opening this controller
/// has not measured.
void recall_shed_loads(const ReplicatedState& state, GridSnapshot& snapshot);

/// Whether a feeder of unknown load is proven to be open by a trip that the history lacks, as after
/// a restore from backup.
bool has_unstored_trip(const ReplicatedState& state, const GridSnapshot& snapshot);

}  // namespace ras
