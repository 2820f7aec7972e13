#pragma once

#include "sim/deterministic/fault_profile.hpp"
#include "sim/deterministic/world.hpp"

namespace ras::sim::deterministic {

/// Plays one run: bursts of events under faults, each followed by an operator's restoration, and
/// at the end a power loss on every controller. It fills the world's trace.
void run_workload(World& world, FaultMix mix);

}  // namespace ras::sim::deterministic
