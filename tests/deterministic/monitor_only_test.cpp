// The whole scheme while it is monitor-only, judged by the breakers of the simulated plant.

#include <gmock/gmock.h>

#include "tests/deterministic/small_scenario.hpp"

namespace ras::sim::deterministic {
namespace {

using testing::IsEmpty;

SimulatedRun simulate_pilot(bool starts_monitor_only, const std::map<Duration, bool>& changes,
                            std::string_view steps) {
  Scenario scenario = parse_scenario(fmt::format(R"(
grid = {{substations = 20, zones = 2, feeders = 100, contingencies = 10}}
system = {{controllers = 3, telemetry_per_s = 1000}}
duration_s = 30
step = [{}])",
                                                 steps));
  scenario.is_monitor_only = starts_monitor_only;
  return simulate_scenario(scenario, {.monitor_only_changes = changes});
}

void expect_no_false_state(SimulatedRun& run) {
  for (const std::string_view name : {"breaker_failed", "breaker_defective", "shed_incomplete",
                                      "underfrequency_shed", "frequency_loop_shed"}) {
    EXPECT_FALSE(has_raised_alarm(run, name)) << name;
  }
}

TEST(MonitorOnly, RecordsTheEntryAndOpensNothingWhileTheFrequencyPassesTheStages) {
  SimulatedRun run = simulate_pilot(false, {{0s, true}},
                                    R"({at_s = 6, action = "trip", contingencies = [0, 1, 4]})");
  EXPECT_LT(run.findings.physical_outcome.min_frequency_hz, 48.6);
  EXPECT_THAT(run.records["breakers"], IsEmpty());
  const nlohmann::json& episode = run.records["episodes"].at(0);
  EXPECT_GT(episode.at("blocked_mw"), 0);
  EXPECT_EQ(episode.at("blocked_feeders"), episode.at("entry_feeders"));
  EXPECT_EQ(episode.at("tripped_mw"), 0);
  EXPECT_THAT(episode.at("makeup_feeders"), IsEmpty());
  expect_no_false_state(run);
}

TEST(MonitorOnly, HoldsOnTheLocalDefaultAfterRestartsWithNoController) {
  for (const bool is_provisioned : {false, true}) {
    SimulatedRun run = simulate_pilot(is_provisioned, {{0s, true}},
                                      fmt::format(R"(
      {{at_s = 6, action = "kill", nodes = "controllers"}},
      {{at_s = 18, action = "kill", nodes = "substations"}},
      {{at_s = 19, action = "restart", nodes = "substations", disk = "{}"}},
      {{at_s = 23, action = "trip", contingencies = [0, 1]}})",
                                                  is_provisioned ? "empty" : "intact"));
    EXPECT_THAT(run.records["breakers"], IsEmpty());
    EXPECT_GT(run.records["episodes"].at(0).at("blocked_mw"), 0);
  }
}

TEST(MonitorOnly, SurvivesTheLossOfEveryControllersDisk) {
  SimulatedRun run = simulate_pilot(false, {{0s, true}}, R"(
    {at_s = 6, action = "kill", nodes = "controllers"},
    {at_s = 7, action = "restart", nodes = "controllers", disk = "empty"},
    {at_s = 24, action = "trip", contingencies = [0]})");
  EXPECT_THAT(run.records["breakers"], IsEmpty());
  EXPECT_EQ(run.records["episodes"].at(0).at("is_monitor_only"), true);
}

TEST(MonitorOnly, ReleaseReplacesNoBlockedShedAndTheNextLossSheds) {
  SimulatedRun run = simulate_pilot(true, {{3200ms, false}}, R"(
    {at_s = 3, action = "trip", contingencies = [0]},
    {at_s = 3.6, action = "close_by_hand"},
    {at_s = 24, action = "trip", contingencies = [1]})");
  const auto& episodes = run.records["episodes"];
  ASSERT_EQ(episodes.size(), 2);
  EXPECT_GT(episodes[0].at("blocked_mw"), 0);
  EXPECT_GT(episodes[1].at("tripped_mw"), 0);
  EXPECT_EQ(episodes[1].at("tripped_feeders"), episodes[1].at("entry_feeders"));
  for (const nlohmann::json& operation : run.records["breakers"]) {
    EXPECT_GT(operation.at("time_us"), episodes[1].at("detected_at_us")) << operation;
  }
  expect_no_false_state(run);
}

}  // namespace
}  // namespace ras::sim::deterministic
