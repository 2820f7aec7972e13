#pragma once

#include "sim/deterministic/fault_generator.hpp"

namespace ras::sim::deterministic {

/// Adds one fault of ten minutes: a split of the WAN in one or both directions, or the loss of the
/// quorum while the load rises by a sixth. Losses follow in its first seconds, throughout, and just
/// after its end. Returns the time at which the last group of losses has ended.
Duration add_split(Random& random, const FaultGenerator::System& system, StepList& steps);

}  // namespace ras::sim::deterministic
