#include "sim/deterministic/simulation.hpp"

#include <gmock/gmock.h>

namespace ras::sim::deterministic {
namespace {

constexpr std::uint64_t seeds_per_test = 25;
/// These have too few cases in seeds_per_test runs for a ratio. Planted bugs show that they apply.
constexpr std::array<std::string_view, 5> rare_rules = {"P1 mixed alarm", "P5 shortfall alarm",
                                                        "P5 unreachable target", "P8 lost site",
                                                        "P8 outdated table"};

class QuickSeedsTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(QuickSeedsTest, KeepEveryPromise) {
  std::map<std::string_view, RuleCounts> totals;
  for (std::uint64_t seed = GetParam(); seed < GetParam() + seeds_per_test; ++seed) {
    const SeedResult result = simulate_seed(seed, FaultMix::broad);
    EXPECT_THAT(result.findings.violations, testing::IsEmpty()) << "seed " << seed;
    for (const auto& [rule, counts] : result.findings.rules) {
      totals[rule].checked += counts.checked;
      totals[rule].skipped += counts.skipped;
    }
  }
  // A scheme that does nothing would put every case outside the assumptions.
  for (const auto& [rule, counts] : totals) {
    if (std::ranges::count(rare_rules, rule) == 0) {
      EXPECT_GT(4 * counts.checked, counts.skipped) << rule;
    }
  }
  EXPECT_GT(totals["P1 one version"].checked, 20 * seeds_per_test);
  EXPECT_GT(totals["P2 own version"].checked, 0);
  EXPECT_GT(totals["P8 outdated table"].checked, 0);
  EXPECT_GT(totals["P7 acknowledged item"].checked, 100 * seeds_per_test);
}

INSTANTIATE_TEST_SUITE_P(Simulation, QuickSeedsTest,
                         testing::Range<std::uint64_t>(1, 100, seeds_per_test));

TEST(Simulation, FocusedFaultsKeepEveryPromise) {
  for (std::uint64_t seed = 1; seed <= seeds_per_test; ++seed) {
    EXPECT_THAT(simulate_seed(seed, FaultMix::focused).findings.violations, testing::IsEmpty())
        << "seed " << seed;
  }
}

TEST(Simulation, ReplaysASeedExactly) {
  const SeedResult first = simulate_seed(7, FaultMix::broad);
  EXPECT_NE(simulate_seed(8, FaultMix::broad).action_count, first.action_count);
  const SeedResult replay = simulate_seed(7, FaultMix::broad);
  EXPECT_EQ(replay.action_count, first.action_count);
  EXPECT_EQ(replay.virtual_time, first.virtual_time);
}

}  // namespace
}  // namespace ras::sim::deterministic
