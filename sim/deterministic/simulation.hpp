#pragma once

#include "sim/deterministic/checkers.hpp"
#include "sim/deterministic/fault_profile.hpp"

namespace ras::sim::deterministic {

struct SeedResult {
  Findings findings;
  std::uint64_t episode_count = 0;
  std::uint64_t event_count = 0;
  std::uint64_t fault_count = 0;
  Duration virtual_time{};
  /// The number of scheduled actions, which nearly any divergence of a replay would change.
  std::uint64_t action_count = 0;
};

/// Runs the whole scheme under the seed's faults, and checks every promise.
SeedResult simulate_seed(std::uint64_t seed, FaultMix mix, bool is_verbose = false);

}  // namespace ras::sim::deterministic
