#pragma once

#include "sim/deterministic/fault_profile.hpp"
#include "sim/deterministic/world.hpp"

namespace ras::sim::deterministic {

std::vector<Process*> list_processes(World& world, Role role);
Process& select_process(World& world, Role role);
/// Returns at least one process. site is the detector site that the scope may refer to.
std::vector<Process*> select_processes(World& world, FaultScope scope, std::uint32_t site);

}  // namespace ras::sim::deterministic
