#pragma once

#include <span>

#include "arming/grid_snapshot.hpp"

namespace ras {

/// Completes a snapshot whose feeders and generators are screened: replaces their untrusted
/// values, merges the two ends of each branch, sets the frequency and alarms topology changes.
void complete_snapshot(const GridModel& model, std::span<const PointState> from_ends,
                       std::span<const PointState> to_ends, std::span<const PointState> frequencies,
                       GridSnapshot& snapshot);

}  // namespace ras
