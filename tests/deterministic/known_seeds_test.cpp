// Open bugs that only whole random scenarios show so far.

#include <gtest/gtest.h>

#include "sim/deterministic/scenario_generator.hpp"
#include "sim/deterministic/simulation.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras::sim::deterministic {
namespace {

bool is_shed_bounded(std::uint64_t seed, FaultMix mix,
                     std::string_view rule_name = "P5 upper bound") {
  SimulatedRun run = simulate_scenario(parse_scenario(generate_scenario(seed, mix)));
  const auto& rule = run.findings.rules[rule_name];
  EXPECT_GT(rule.checked, 0);
  return rule.violated == 0;
}

TEST(KnownSeed, MakeupForTwoLateReportsUsesTheStoredVersion) {
  EXPECT_KNOWN_BUG(is_shed_bounded(26013, FaultMix::focused));
}

TEST(KnownSeed, MakeupAfterACrewClosesALinesReliefStaysWithinTheEntry) {
  EXPECT_KNOWN_BUG(is_shed_bounded(26026, FaultMix::focused));
}

TEST(KnownSeed, EventsBeforeAndAfterAPartitionStayWithinTheirEntry) {
  EXPECT_KNOWN_BUG(is_shed_bounded(26028, FaultMix::broad));
}

TEST(KnownSeed, NoMakeupFollowsAnEntryThatOpenedAndThatACrewClosed) {
  EXPECT_KNOWN_BUG(is_shed_bounded(151000062, FaultMix::broad));
}

TEST(KnownSeed, DefaultMakeupAfterACrewsCloseStaysWithinItsBound) {
  EXPECT_KNOWN_BUG(is_shed_bounded(151000460, FaultMix::focused, "P6 default make-up"));
}

}  // namespace
}  // namespace ras::sim::deterministic
