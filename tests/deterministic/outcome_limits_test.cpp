// Limits on the physical outcome, with nothing excused, totalled over fixed seeds.
//
// A change that only shifts the schedule moves single episodes, so each limit is the measured total
// with a margin. Lower a limit when the scheme improves. `ras-simulate --mix MIX --seeds 10` prints
// the totals.

#include <gtest/gtest.h>

#include "sim/deterministic/scenario_generator.hpp"
#include "sim/deterministic/simulation.hpp"

namespace ras::sim::deterministic {
namespace {

struct OutcomeLimits {
  const char* name;
  FaultMix mix;
  std::size_t min_episode_count;
  audit::LimitCounts max_episodes;
  std::size_t max_excursion_count;
  double max_shed_mw;
  /// The make-ups, the frequency loop and the under-frequency stages.
  double max_backup_mw;
};

using FixedSeeds = testing::TestWithParam<OutcomeLimits>;

TEST_P(FixedSeeds, StayWithinTheirOutcomeLimits) {
  const OutcomeLimits& limits = GetParam();
  audit::PhysicalOutcome total;
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    total.add_outcome(simulate_scenario(parse_scenario(generate_scenario(seed, limits.mix)))
                          .findings.physical_outcome);
  }
  SCOPED_TRACE(audit::format_outcome(total));
  EXPECT_GE(total.episode_count, limits.min_episode_count);
  EXPECT_LE(total.episodes.underfrequency, limits.max_episodes.underfrequency);
  EXPECT_LE(total.episodes.overfrequency, limits.max_episodes.overfrequency);
  EXPECT_LE(total.episodes.overloaded, limits.max_episodes.overloaded);
  EXPECT_LE(total.excursions.sum_counts(), limits.max_excursion_count);
  EXPECT_LE(total.sum_shed_mw(), limits.max_shed_mw);
  EXPECT_LE(total.shed_mw["makeup"] + total.shed_mw["relief"] + total.shed_mw["underfrequency"] +
                total.shed_mw["frequency_loop"],
            limits.max_backup_mw);
}

INSTANTIATE_TEST_SUITE_P(
    Simulation, FixedSeeds,
    testing::Values(OutcomeLimits{"Broad", FaultMix::broad, 155, {12, 0, 6}, 2, 23'000, 1'700},
                    OutcomeLimits{"Focused", FaultMix::focused, 160, {36, 0, 8}, 2, 23'200, 4'200},
                    OutcomeLimits{"Disturbed", FaultMix::disturbed, 68, {1, 2, 1}, 2, 6'600, 300}),
    [](const auto& parameter_info) { return parameter_info.param.name; });

}  // namespace
}  // namespace ras::sim::deterministic
