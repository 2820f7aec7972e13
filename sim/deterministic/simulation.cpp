#include "sim/deterministic/simulation.hpp"

#include "sim/deterministic/workload.hpp"

namespace ras::sim::deterministic {

SeedResult simulate_seed(std::uint64_t seed, FaultMix mix, bool is_verbose) {
  World world(seed, is_verbose);
  run_workload(world, mix);
  const Analysis analysis(world.trace);
  return {check_promises(analysis),
          analysis.get_episodes().size(),
          world.trace.detections.size(),
          world.trace.faults.size(),
          world.get_time() - simulation_start,
          world.scheduler.get_action_count()};
}

}  // namespace ras::sim::deterministic
