#pragma once

#include "sim/deterministic/fault_generator.hpp"

namespace ras::sim::deterministic {

/// Adds the steps of FaultMix::disturbed: one set of meter settings, and groups of run-downs,
/// supply returns, oscillations, phase jumps and losses, each on the restored grid. Returns the
/// time at which the last group has ended.
Duration add_disturbances(Random& random, const GridModel& grid, StepList& steps);

}  // namespace ras::sim::deterministic
