#include <gmock/gmock.h>

#include <set>

#include "tests/deterministic/small_scenario.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras::sim::deterministic {
namespace {

TEST(LocalDefault, ControllersWithNoQuorumReportSuccessiveLossesTruly) {
  auto result = simulate_scenario(parse_scenario(R"(
duration_s = 32
grid = {substations = 24, zones = 6, feeders = 180, contingencies = 8}
system = {telemetry_per_s = 500}
step = [
  {at_s = 1, action = "kill", nodes = ["controller:0", "controller:1", "controller:2"]},
  {at_s = 14, action = "trip", contingencies = [0]},
  {at_s = 20, action = "close_by_hand"},
  {at_s = 26, action = "trip", contingencies = [0]},
])"));
  EXPECT_THAT(result.findings.violations, testing::IsEmpty());
  std::set<std::string> reported_events;
  for (const auto& report : result.records["reports"]) {
    reported_events.insert(report.at("event_id").get<std::string>());
    EXPECT_NE(report.at("status"), "unreachable") << report.dump();
  }
  EXPECT_EQ(reported_events.size(), 2);
  for (const auto& alarm : result.records["alarms"]) {
    EXPECT_NE(alarm.at("alarm"), "entry_insecure") << alarm.dump();
  }
}

TEST(LocalDefault, RelievesALineThatTripsAMinuteAfterAnother) {
  auto result = simulate_scenario(parse_scenario(R"(
duration_s = 80
seed = 8801
grid = {substations = 150, zones = 6, feeders = 750, contingencies = 37}
system = {telemetry_per_s = 7500, telemetry_skew = 0.9}
step = [
  {at_s = 1, action = "kill", nodes = ["controller:0", "controller:1", "controller:2"]},
  {at_s = 15, action = "trip", contingencies = [10]},
  {at_s = 75, action = "trip", contingencies = [12]},
])"));
  EXPECT_THAT(result.findings.violations, testing::IsEmpty());
  const auto& episode = result.records["physics"].at(1);
  EXPECT_LE(episode.at("max_loading_percent").get<double>(), 100);
  EXPECT_LE(episode.at("max_frequency_hz").get<double>(), 51.5);
}

/// Plays the steps on a 1,000 MW grid, and checks the frequency of every episode.
void expect_frequency_within(double min_hz, double max_hz, int duration_s, std::string_view steps) {
  auto result = simulate_scenario(parse_scenario(fmt::format(R"(
duration_s = {}
grid = {{substations = 20, zones = 2, feeders = 100, contingencies = 10}}
system = {{controllers = 3, telemetry_per_s = 1000}}
step = [{}])",
                                                             duration_s, steps)));
  ASSERT_FALSE(result.records["physics"].empty());
  for (const auto& episode : result.records["physics"]) {
    EXPECT_GE(episode.at("min_frequency_hz").get<double>(), min_hz) << episode.dump();
    EXPECT_LE(episode.at("max_frequency_hz").get<double>(), max_hz) << episode.dump();
  }
}

TEST(UnderfrequencyStages, SubstationsThatStartDuringAnExcursionCauseNoOverfrequency) {
  expect_frequency_within(47.5, 51.5, 6, R"(
  {at_s = 0.5, action = "kill", nodes = "detectors"},
  {at_s = 0.5, action = "kill", nodes = "zone:0"},
  {at_s = 1, action = "trip", contingencies = [0]},
  {at_s = 2.6, action = "restart", nodes = "zone:0"})");
}

TEST(OverfrequencyReclose, RemovesTheSurplusOfAllStagesAfterASteepFall) {
  expect_frequency_within(47.5, 51.5, 16, R"(
  {at_s = 0.5, action = "kill", nodes = "detectors"},
  {at_s = 1, action = "trip", contingencies = [1, 3, 4, 6], offsets_ms = [0, 145, 250, 280]})");
}

TEST(SmallerLoss, UnitsThatDispatchHasLoweredSinceTheTableCauseNoSurplus) {
  expect_frequency_within(48.8, 50.7, 16, R"(
  {at_s = 1, action = "trip", contingencies = [0]},
  {at_s = 6.5, action = "kill", nodes = "controllers"},
  {at_s = 7, action = "restore"},
  {at_s = 9, action = "trip", contingencies = [4, 5, 6]})");
}

TEST(Restoration, ImportThatRisesWithTheRecloseIsShedForInFull) {
  expect_frequency_within(48.8, 51.5, 16, R"(
  {at_s = 1, action = "trip", contingencies = [0, 1, 2]},
  {at_s = 8.2, action = "restore"},
  {at_s = 11, action = "trip", contingencies = [0]})");
}

TEST(Headroom, LossJustBeforeASnapshotUsesUpAStandingSurplus) {
  expect_frequency_within(48.95, 51.5, 12, R"(
  {at_s = 2, action = "trip", contingencies = [9]},
  {at_s = 6.595, action = "trip", contingencies = [0]},
  {at_s = 8.8, action = "trip", contingencies = [6]})");
}

TEST(Restoration, FeedersAreArmedAgainWhileTheSchemesTimeIsAnHourAheadOfTheMeters) {
  expect_frequency_within(48.8, 51.5, 52, R"(
  {at_s = 1, action = "skew_clock", nodes = "all", offset_ms = 3600000},
  {at_s = 1, action = "restart", nodes = "all"},
  {at_s = 5, action = "skew_clock", nodes = "all", offset_ms = 0},
  {at_s = 14, action = "trip", contingencies = [0, 1, 2]},
  {at_s = 20, action = "restore"},
  {at_s = 30, action = "trip", contingencies = [0, 1, 2]},
  {at_s = 36, action = "restore"},
  {at_s = 46, action = "trip", contingencies = [0, 1, 2]})");
}

TEST(LocalDefault, SubstationsThatLostTheSummedLossCauseNoOverfrequency) {
  expect_frequency_within(48.8, 51.5, 28, R"(
  {at_s = 1, action = "kill", nodes = "controllers"},
  {at_s = 14, action = "trip", contingencies = [0, 1]},
  {at_s = 18, action = "close_by_hand"},
  {at_s = 19, action = "restart", nodes = "zone:0", disk = "empty"},
  {at_s = 24, action = "trip", contingencies = [0]})");
}

TEST(LocalDefault, PassesOverTheSharesOfSubstationsThatWereDownAtTheLastTable) {
  expect_frequency_within(49, 51.5, 26, R"(
  {at_s = 1, action = "kill", nodes = "substations:50%"},
  {at_s = 8, action = "kill", nodes = "controllers"},
  {at_s = 20, action = "trip", contingencies = [0]})");
}

TEST(LocalDefault, ReturnedSubstationsShedWhatTheRemainingSharesCannot) {
  // With restarted detectors, no node can serve the last table.
  for (const std::string_view step :
       {"", R"({at_s = 9, action = "restart", nodes = "detectors"},)"}) {
    SCOPED_TRACE(step);
    expect_frequency_within(48.8, 50.7, 30,
                            fmt::format(R"(
  {{at_s = 1, action = "kill", nodes = "substations:80%"}},
  {{at_s = 8, action = "kill", nodes = "controllers"}},
  {}
  {{at_s = 12, action = "restart", nodes = "substations:80%"}},
  {{at_s = 24, action = "trip", contingencies = [0, 1]}})",
                                        step));
  }
}

TEST(LocalDefault, ReturnedSubstationsAddNothingWhileLossesRotateThroughTheRemainingShares) {
  expect_frequency_within(48.8, 50.7, 48, R"(
  {at_s = 1, action = "kill", nodes = "substations:50%"},
  {at_s = 8, action = "kill", nodes = "controllers"},
  {at_s = 12, action = "restart", nodes = "substations:50%"},
  {at_s = 22, action = "trip", contingencies = [0]},
  {at_s = 26, action = "close_by_hand"},
  {at_s = 32, action = "trip", contingencies = [0]},
  {at_s = 36, action = "close_by_hand"},
  {at_s = 42, action = "trip", contingencies = [0]})");
}

TEST(LocalDefault, PassesOverAStandingShedAfterARestartOfTheWholeField) {
  expect_frequency_within(48.9, 51.5, 64, R"(
  {at_s = 1, action = "trip", contingencies = [0]},
  {at_s = 50, action = "kill", nodes = "controllers"},
  {at_s = 51, action = "restart", nodes = ["detectors", "substations"]},
  {at_s = 58, action = "trip", contingencies = [1, 2]})");
}

TEST(LocalDefault, ReplacesJammedBreakers) {
  auto result = simulate_scenario(parse_scenario(R"(
duration_s = 20
grid = {substations = 20, zones = 2, feeders = 100, contingencies = 10}
system = {controllers = 3, telemetry_per_s = 1000}
step = [
  {at_s = 1, action = "kill", nodes = "controllers"},
  {at_s = 1, action = "jam_breakers", feeders = [
    2, 4, 6, 7, 9, 11, 12, 14, 18, 21, 24, 27, 30, 31, 32, 33, 34, 35, 36, 38, 40, 41, 42, 43, 44,
    45, 47, 48, 49, 50, 51, 52, 55, 56, 59, 61, 62, 64, 65, 66, 68, 70, 72, 74, 75, 76, 77, 82,
    83, 86, 88, 89, 90, 91, 92, 94, 95, 96, 97, 99]},
  {at_s = 14, action = "trip", contingencies = [0]},
])"));
  const double nadir_hz = result.records["physics"].at(0).at("min_frequency_hz");
  EXPECT_GT(nadir_hz, 48.8);
  EXPECT_THAT(result.findings.violations, testing::IsEmpty());
}

TEST(KnownBug, DefaultStaysAboveTheStagesWithNearlyAllOfItsTargetsJammed) {
  auto result = simulate_scenario(parse_scenario(R"(
duration_s = 20
seed = 10
grid = {substations = 20, zones = 2, feeders = 100, contingencies = 10}
system = {controllers = 3, telemetry_per_s = 1000}
step = [
  {at_s = 1, action = "kill", nodes = "controllers"},
  {at_s = 1, action = "jam_breakers", feeders = [
    0, 1, 2, 4, 5, 6, 7, 8, 9, 10, 12, 13, 14, 16, 19, 23, 24, 25, 26, 27, 28, 29, 30, 32, 33, 35,
    36, 39, 40, 41, 43, 44, 45, 46, 47, 48, 51, 52, 54, 56, 62, 63, 64, 70, 73, 74, 75, 81, 82,
    83, 85, 87, 88, 90, 91, 92, 94, 95, 96, 99]},
  {at_s = 14, action = "trip", contingencies = [0]},
])"));
  EXPECT_KNOWN_BUG(result.records["physics"].at(0).at("min_frequency_hz") > 48.8);
  EXPECT_THAT(result.findings.violations, testing::IsEmpty());
}

TEST(LocalDefault, ReplacesSubstationsThatDiedAfterTheLastTable) {
  expect_frequency_within(48.8, 50.5, 30, R"(
  {at_s = 1, action = "kill", nodes = "controllers"},
  {at_s = 9, action = "kill", nodes = "substations:50%"},
  {at_s = 13, action = "trip", contingencies = [0]},
  {at_s = 22, action = "trip", contingencies = [1]})");
}

TEST(LocalDefault, CompleteShedGetsNoMakeup) {
  SimulatedRun run = simulate_small_scenario(R"(
duration_s = 24
step = [
  {at_s = 1, action = "kill", nodes = "controllers"},
  {at_s = 13, action = "trip", contingencies = [1, 0, 2], offsets_ms = [0, 1500, 2400]},
])");
  ASSERT_FALSE(run.records["breakers"].empty());
  for (const auto& command : run.records["breakers"]) {
    EXPECT_EQ(command.at("cause"), "default");
  }
}

TEST(LocalDefault, ReplacesTheQuotaOfADeadSubstation) {
  SimulatedRun run = simulate_small_scenario(R"(
duration_s = 20
step = [
  {at_s = 1, action = "kill", nodes = "controllers"},
  {at_s = 9, action = "kill", nodes = "substations:50%"},
  {at_s = 13, action = "trip", contingencies = [9]},
])");
  const double loading_percent = run.records["physics"].at(0).at("max_loading_percent");
  EXPECT_KNOWN_BUG(loading_percent <= 100);
}

TEST(LocalDefault, ShedsForAnImportWhoseRelaysHaveTheWrongSign) {
  SimulatedRun run = simulate_small_scenario(R"(
duration_s = 28
step = [
  {at_s = 0, action = "scale_inputs", nodes = "detectors", scale = -1},
  {at_s = 5, action = "kill", nodes = "controllers"},
  {at_s = 8, action = "restart", nodes = "detectors"},
  {at_s = 20, action = "trip", contingencies = [0]},
])");
  EXPECT_GT(run.findings.physical_outcome.shed_mw["default"], 170);
  EXPECT_GT(run.findings.physical_outcome.min_frequency_hz, 49.1);
}

TEST(LocalDefault, HalfWithoutAQuorumOrTheFirstSharesTripsNoStage) {
  SimulatedRun run = simulate_scenario(parse_scenario(R"(
duration_s = 26
seed = 8801
grid = {substations = 60, zones = 6, feeders = 300, contingencies = 20}
system = {telemetry_per_s = 3000}
step = [
  {at_s = 1, action = "partition", nodes = ["zone:0", "zone:1", "zone:3", "controller:0", "controller:1", "controller:2"], from = ["zone:2", "zone:4", "zone:5", "controller:3", "controller:4"]},
  {at_s = 18, action = "trip", contingencies = [0]},
])"));
  EXPECT_TRUE(run.findings.physical_outcome.is_secure());
  EXPECT_EQ(run.findings.physical_outcome.shed_mw["underfrequency"], 0);
}

TEST(LastTable, JammedBreakersAreReplacedWithoutALeader) {
  SimulatedRun run = simulate_small_scenario(R"(
duration_s = 12
step = [
  {at_s = 1, action = "kill", nodes = "controllers"},
  {at_s = 1, action = "jam_breakers", percent = 60},
  {at_s = 6, action = "trip", contingencies = [0]},
])");
  const double nadir_hz = run.records["physics"].at(0).at("min_frequency_hz");
  EXPECT_GT(nadir_hz, 48.8);
}

/// Whether any controller ends with shed_incomplete, after a loss at trip_time_s with no quorum.
bool has_incomplete_shed_alarm(int trip_time_s, std::string_view steps) {
  SimulatedRun run = simulate_small_scenario(fmt::format(R"(
duration_s = 40
step = [
  {{at_s = 1, action = "kill", nodes = ["controller:0", "controller:1"]}},
  {{at_s = {}, action = "trip", contingencies = [9]}},
  {}
])",
                                                         trip_time_s, steps));
  std::map<std::string, bool> states;
  for (const auto& alarm : run.records["alarms"]) {
    if (alarm.at("alarm") == "shed_incomplete") {
      states[alarm.at("node")] = alarm.at("active");
    }
  }
  return std::ranges::any_of(states, [](const auto& state) { return state.second; });
}

TEST(IncompleteShed, IsAlarmedWithoutAQuorum) {
  for (const int trip_time_s : {5, 14}) {
    EXPECT_TRUE(has_incomplete_shed_alarm(trip_time_s,
                                          R"({at_s = 2, action = "jam_breakers", percent = 100})"));
    EXPECT_FALSE(has_incomplete_shed_alarm(trip_time_s, ""));
  }
}

TEST(IncompleteShed, OnTheDefaultIsAlarmedAfterALateCommit) {
  const std::string restart = R"({at_s = 28, action = "restart", nodes = "controllers"},)";
  EXPECT_TRUE(has_incomplete_shed_alarm(
      14, restart + R"({at_s = 2, action = "jam_breakers", percent = 100})"));
  EXPECT_FALSE(has_incomplete_shed_alarm(14, restart));
}

TEST(LocalDefault, KeepsALossOnTheLastTableAcrossARestartOfTheWholeField) {
  expect_frequency_within(48.9, 51.5, 24, R"(
  {at_s = 1, action = "kill", nodes = "controllers"},
  {at_s = 3, action = "trip", contingencies = [0]},
  {at_s = 5, action = "restart", nodes = ["detectors", "substations"]},
  {at_s = 18, action = "trip", contingencies = [1]})");
}

/// Half of the substations miss the last tables, and then no controller or detector holds one.
double simulate_shed_mw(std::string_view restarted_nodes) {
  SimulatedRun run = simulate_small_scenario(fmt::format(R"(
duration_s = 26
step = [
  {{at_s = 1, action = "kill", nodes = "substations:50%"}},
  {{at_s = 8, action = "kill", nodes = "controllers"}},
  {{at_s = 9, action = "restart", nodes = "detectors"}},
  {{at_s = 12, action = "restart", nodes = "{}"}},
  {{at_s = 24, action = "trip", contingencies = [0]}},
])",
                                                         restarted_nodes));
  double shed_mw = 0;
  for (const auto& record : run.records["breakers"]) {
    if (record.at("command") == "trip" && record.at("operated") == true) {
      shed_mw += record.at("load_mw").get<double>();
    }
  }
  EXPECT_GT(shed_mw, 0);
  return shed_mw;
}

TEST(LocalDefault, ASubstationThatMissedTheLastTablesAddsNoShare) {
  const double expected_mw = simulate_shed_mw("detectors");
  EXPECT_NEAR(simulate_shed_mw("substations:50%"), expected_mw, 0.1 * expected_mw);
}

TEST(LocalDefault, ASubstationThatMissedTheLastTablesAddsNoShareAfterEveryNodeRestarts) {
  const double expected_mw = simulate_shed_mw("detectors");
  EXPECT_NEAR(simulate_shed_mw("substations"), expected_mw, 0.1 * expected_mw);
}

}  // namespace
}  // namespace ras::sim::deterministic
