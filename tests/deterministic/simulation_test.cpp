#include "sim/deterministic/simulation.hpp"

#include <gmock/gmock.h>

#include "sim/deterministic/scenario_generator.hpp"
#include "tests/support/known_bugs.hpp"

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

class UndiagnosedSeeds
    : public testing::TestWithParam<std::tuple<FaultMix, std::uint64_t, std::string>> {};

TEST_P(UndiagnosedSeeds, KeepTheRule) {
  const std::string& rule = std::get<2>(GetParam());
  const SimulatedRun run = simulate_seed(std::get<1>(GetParam()), std::get<0>(GetParam()));
  const bool is_kept = std::ranges::none_of(
      run.findings.violations, [&](const std::string& text) { return text.starts_with(rule); });
  EXPECT_KNOWN_BUG(is_kept);
}

INSTANTIATE_TEST_SUITE_P(Simulation, UndiagnosedSeeds,
                         testing::ValuesIn(std::vector<UndiagnosedSeeds::ParamType>{
                             {FaultMix::focused, 7158, "P5 upper bound"},
                             {FaultMix::focused, 73000094, "P5 upper bound"},
                             {FaultMix::focused, 73000122, "P5 make-up bound"},
                             {FaultMix::focused, 73000136, "P5 upper bound"},
                             {FaultMix::focused, 73000222, "P2 trip deadline"},
                             {FaultMix::focused, 73000255, "P5 upper bound"},
                             {FaultMix::focused, 73000270, "P2 trip deadline"},
                             {FaultMix::focused, 81000208, "P5 upper bound"},
                             {FaultMix::broad, 7046, "P2 trip deadline"},
                             {FaultMix::broad, 7163, "P2 trip deadline"},
                             {FaultMix::broad, 73000269, "P7 complete history"},
                             {FaultMix::broad, 81000015, "P2 trip deadline"}}));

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

}  // namespace
}  // namespace ras::sim::deterministic
