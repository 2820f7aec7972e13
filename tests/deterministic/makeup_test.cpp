// The make-up when the controllers' view of a shed is delayed.

#include <gmock/gmock.h>

#include "tests/deterministic/small_scenario.hpp"

namespace ras::sim::deterministic {
namespace {

void expect_only_table_trips(const std::string& scenario) {
  SimulatedRun run = simulate_small_scenario(scenario);
  ASSERT_FALSE(run.records["breakers"].empty()) << scenario;
  for (const auto& command : run.records["breakers"]) {
    ASSERT_EQ(command.at("cause"), "table") << scenario;
  }
}

TEST(MissedEvent, TargetsThatItHasOpenedAreNotReplaced) {
  expect_only_table_trips(R"(
duration_s = 12
seed = 42
step = [
  {at_s = 5.262, action = "partition", nodes = "detectors", from = "leader", one_way = true},
  {at_s = 5.272, action = "trip", contingencies = [7]},
  {at_s = 5.572, action = "trip", contingencies = [8]},
  {at_s = 5.772, action = "heal"},
])");
}

TEST(LeaderChange, DeadTargetsOfACascadeAreReplacedBeforeTheRestoration) {
  SimulatedRun run = simulate_scenario(parse_scenario(R"(
grid = {substations = 60, zones = 6, feeders = 300, contingencies = 24}
system = {controllers = 5, telemetry_per_s = 3000}
seed = 26
duration_s = 18
step = [
  {at_s = 5.4946, action = "trip", select = "random", count = 3, offsets_ms = [0, 25, 184]},
  {at_s = 4.6101, action = "kill", nodes = "leader"},
  {at_s = 4.8957, action = "kill", nodes = "substations:15%"},
  {at_s = 7.9946, action = "restart", nodes = "down"},
  {at_s = 10.4946, action = "restore"}])"));
  EXPECT_THAT(run.findings.violations, testing::IsEmpty());
  EXPECT_GT(run.findings.rules["P8 needed make-up"].checked, 0);
  EXPECT_LE(run.records["physics"].at(0).at("max_loading_percent").get<double>(), 100);
}

TEST(PausedNodes, CauseNoMakeupOrDefaultTripForACompleteShed) {
  for (const auto* const nodes : {"all", "controllers", "leader", "substations"}) {
    for (const double duration_s : {0.02, 0.3, 1.0}) {
      for (const double start_s : {2.99 - duration_s, 3.1, 3.39}) {
        expect_only_table_trips(fmt::format(R"(
duration_s = 7
step = [
  {{at_s = 3, action = "trip", contingencies = [0]}},
  {{at_s = {1:.3f}, action = "pause", nodes = "{0}"}},
  {{at_s = {2:.3f}, action = "resume", nodes = "{0}"}},
])",
                                            nodes, start_s, start_s + duration_s));
      }
    }
  }
}

}  // namespace
}  // namespace ras::sim::deterministic
