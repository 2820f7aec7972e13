#include "sim/deterministic/process_selector.hpp"

#include "sim/deterministic/controller_process.hpp"

namespace ras::sim::deterministic {
namespace {

/// Returns any controller while there is no leader.
Process& select_leader(World& world) {
  for (std::uint32_t index = 0; index < world.layout.controller_count; ++index) {
    ControllerProcess& process = get_controller_process(world, index);
    if (process.is_running() && process.get_controller()->get_consensus_status().is_ready_leader) {
      return process;
    }
  }
  return select_process(world, Role::controller);
}

/// One process of the role, and a random subset of the others, with or without the other roles.
std::vector<Process*> select_subset(World& world, Role role, bool mixes_roles) {
  std::vector<Process*> processes{&select_process(world, role)};
  const double share = world.random.draw_one_of({0.0, 0.0, 0.25, 0.25, 0.7});
  for (const auto& process : world.processes) {
    if ((mixes_roles || process->get_id().role == role) && process.get() != processes.front() &&
        world.random.draw_chance(share)) {
      processes.push_back(process.get());
    }
  }
  return processes;
}

}  // namespace

std::vector<Process*> list_processes(World& world, Role role) {
  std::vector<Process*> processes;
  for (const auto& process : world.processes) {
    if (process->get_id().role == role) {
      processes.push_back(process.get());
    }
  }
  return processes;
}

Process& select_process(World& world, Role role) {
  const std::vector<Process*> processes = list_processes(world, role);
  return *processes[world.random.draw_index(processes.size())];
}

std::vector<Process*> select_processes(World& world, FaultScope scope, std::uint32_t site) {
  Random& random = world.random;
  std::vector<Process*> detectors{&world.get_process({Role::detector, 2 * site}),
                                  &world.get_process({Role::detector, 2 * site + 1})};
  switch (scope) {
    case FaultScope::any:
      break;
    case FaultScope::leader:
      return {&select_leader(world)};
    case FaultScope::controllers:
      return select_subset(world, Role::controller, false);
    case FaultScope::substations:
      return select_subset(world, Role::substation, false);
    case FaultScope::site_detector:
      return {detectors[random.draw_index(detectors.size())]};
    case FaultScope::site_detectors:
      return detectors;
    case FaultScope::site_and_substations: {
      std::vector<Process*> processes = select_subset(world, Role::substation, false);
      processes.insert(processes.end(), detectors.begin(), detectors.end());
      return processes;
    }
  }
  const Role role = random.draw_one_of({Role::controller, Role::detector, Role::substation});
  if (role == Role::controller && random.draw_chance(0.4)) {
    return {&select_leader(world)};
  }
  return select_subset(world, role, random.draw_chance(0.25));
}

}  // namespace ras::sim::deterministic
