#include "sim/deterministic/simulation.hpp"

#include <gmock/gmock.h>

#include "sim/deterministic/scenario_generator.hpp"

namespace ras::sim::deterministic {
namespace {

SimulatedRun simulate_seed(std::uint64_t seed, FaultMix mix) {
  return simulate_scenario(parse_scenario(generate_scenario(seed, mix)));
}

TEST(Simulation, ReplaysASeedExactly) {
  const Records first = simulate_seed(7, FaultMix::broad).records;
  EXPECT_FALSE(simulate_seed(8, FaultMix::broad).records == first);
  EXPECT_TRUE(simulate_seed(7, FaultMix::broad).records == first);
}

class RandomSeeds : public testing::TestWithParam<std::tuple<FaultMix, std::uint64_t>> {};

// A regression check on fixed seeds. docs/figures.md gives the rate of violations on new ones.
TEST_P(RandomSeeds, KeepEveryPromise) {
  SimulatedRun run = simulate_seed(std::get<1>(GetParam()), std::get<0>(GetParam()));
  EXPECT_THAT(run.findings.violations, testing::IsEmpty());
  EXPECT_GT(run.findings.rules["P4 single operation"].checked, 0);
}

INSTANTIATE_TEST_SUITE_P(Simulation, RandomSeeds,
                         testing::Combine(testing::Values(FaultMix::broad, FaultMix::focused),
                                          testing::Range<std::uint64_t>(1, 51)));

// These seeds have starvation and pauses on the small grids.
INSTANTIATE_TEST_SUITE_P(Overload, RandomSeeds,
                         testing::Combine(testing::Values(FaultMix::overload),
                                          testing::Range<std::uint64_t>(1, 10)));

INSTANTIATE_TEST_SUITE_P(FixedFailures, RandomSeeds,
                         testing::Combine(testing::Values(FaultMix::focused),
                                          testing::Values(73000122, 73000136, 73000222)));

}  // namespace
}  // namespace ras::sim::deterministic
