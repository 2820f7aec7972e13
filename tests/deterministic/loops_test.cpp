// The replacement loop and the relief loop, judged by what opens and by how the grid fares.

#include <gmock/gmock.h>

#include "sim/deterministic/scenario_generator.hpp"
#include "tests/deterministic/small_scenario.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras::sim::deterministic {
namespace {

/// The times of the openings with the cause, in seconds after the last loss.
std::vector<double> list_opening_delays_s(SimulatedRun& run, std::string_view cause) {
  const double lost_at_us = run.records["detections"].back().at("time_us");
  std::vector<double> delays_s;
  for (const auto& command : run.records["breakers"]) {
    if (command.value("cause", "") == cause && command.at("operated") == true) {
      delays_s.push_back((command.at("time_us").get<double>() - lost_at_us) / 1e6);
    }
  }
  return delays_s;
}

void expect_no_replacement(SimulatedRun run) {
  EXPECT_GT(run.findings.rules["P5 upper bound"].checked, 0);
  EXPECT_EQ(run.findings.physical_outcome.shed_mw["makeup"], 0);
  EXPECT_THAT(run.findings.violations, testing::IsEmpty());
}

/// The unit returns with its feeders, and trips again while its detectors cannot report.
void expect_second_loss_shed_once(std::string_view steps) {
  SimulatedRun run = simulate_small_scenario(fmt::format(R"(
duration_s = 16
step = [
  {{at_s = 3.07, action = "trip", contingencies = [1]}},
  {{at_s = 4, action = "close_by_hand"}},
  {}
])",
                                                         steps));
  audit::PhysicalOutcome& outcome = run.findings.physical_outcome;
  EXPECT_TRUE(outcome.is_secure());
  EXPECT_THAT(run.records["episodes"].at(0).at("makeup_feeders"), testing::IsEmpty());
  // Only the first loss has an entry, and one action of the frequency loop answers the second.
  const std::vector<double> delays_s = list_opening_delays_s(run, "frequency_loop");
  ASSERT_THAT(delays_s, testing::Not(testing::IsEmpty()));
  EXPECT_LT(std::ranges::max(delays_s) - std::ranges::min(delays_s), 0.5);
  EXPECT_NEAR(outcome.sum_shed_mw() - outcome.shed_mw["frequency_loop"],
              run.records["episodes"].at(0).at("tripped_mw").get<double>(), 1);
  const double lost_mw = run.records["detections"].back().at("power_mw");
  const double loop_mw = outcome.shed_mw["frequency_loop"];
  EXPECT_LE(loop_mw, lost_mw);
  expect_no_replacement(std::move(run));
}

TEST(Replacement, UnreportedSecondLossIsNotShedForUnderTheFirst) {
  expect_second_loss_shed_once(R"(
  {at_s = 6.4, action = "kill", nodes = "detectors"},
  {at_s = 6.5, action = "trip", contingencies = [1]},)");
}

TEST(Replacement, SecondLossThatIsReportedLateIsShedForOnce) {
  expect_second_loss_shed_once(R"(
  {at_s = 8.4, action = "partition", nodes = "detectors"},
  {at_s = 8.5, action = "trip", contingencies = [1]},
  {at_s = 12, action = "heal"},)");
}

// Two of the first three events never reach the history, so it has other targets for the fourth
// than the substations. A crew has closed those.
TEST(Replacement, NoneFollowsIfTheHistoryLacksAnEarlierEvent) {
  expect_no_replacement(simulate_small_scenario(R"(
duration_s = 12
seed = 73000255
step = [
  {at_s = 2.3, action = "partition", nodes = ["all"], from = ["controllers"], one_way = true},
  {at_s = 2.33, action = "trip", contingencies = [2, 5, 7], offsets_ms = [0, 3, 37]},
  {at_s = 2.5, action = "restart", nodes = ["zone:0"], disk = "empty"},
  {at_s = 4.3, action = "close_by_hand"},
  {at_s = 5, action = "heal"},
  {at_s = 5, action = "partition", nodes = ["detector:6", "detector:7"], from = ["controllers"]},
  {at_s = 5.7, action = "trip", contingencies = [4]},
])"));
}

TEST(Replacement, NoneFollowsACrewsCloseWhileAnotherZoneIsSilent) {
  expect_no_replacement(simulate_small_scenario(R"(
duration_s = 18
seed = 26026
network = {loss_percent = 1, loss_burst_ms = 0, duplicate_percent = 5, delay_ms = [80, 80]}
step = [
  {at_s = 0.508611, action = "trip", contingencies = [6], mode = "blocked"},
  {at_s = 2.408379, action = "pause", nodes = ["zone:0"]},
  {at_s = 3.608611, action = "close_by_hand"},
  {at_s = 8.574368, action = "resume", nodes = ["zone:0"]},
  {at_s = 8.622518, action = "trip", contingencies = [8], mode = "from_end"},
])"));
}

// The controllers do not hear the element's site, so nothing shows its return.
TEST(Replacement, NoneFollowsAnEntryThatOpenedAndThatACrewClosed) {
  for (const double close_s : {3.9, 4.5, 5.1}) {
    SCOPED_TRACE(close_s);
    expect_no_replacement(simulate_small_scenario(fmt::format(R"(
duration_s = 12
step = [
  {{at_s = 3, action = "trip", contingencies = [9]}},
  {{at_s = 3.6, action = "partition", nodes = ["substations", "detectors"], from = ["controllers"]}},
  {{at_s = {}, action = "close_by_hand"}},
  {{at_s = 5.3, action = "heal"}},
  {{at_s = 5.3, action = "kill", nodes = ["detectors"]}},
  {{at_s = 5.4, action = "trip", contingencies = [9]}},
])",
                                                              close_s)));
  }
}

// The targets' zone is cut off, and the controllers measure nothing, so no balance is known.
TEST(Replacement, CutOffZoneThatNoBalanceShowsIsLeftToTheFrequencyLoop) {
  SimulatedRun run = simulate_small_scenario(R"(
duration_s = 12
step = [
  {at_s = 2.9, action = "partition", nodes = ["zone:0"], from = ["all"]},
  {at_s = 2.9, action = "partition", nodes = "substations", from = "controllers"},
  {at_s = 3, action = "trip", contingencies = [0]},
])");
  audit::PhysicalOutcome& outcome = run.findings.physical_outcome;
  EXPECT_GT(outcome.shed_mw["frequency_loop"], 0);
  EXPECT_EQ(outcome.shed_mw["makeup"], 0);
  EXPECT_GT(outcome.min_frequency_hz, 48.8);
}

TEST(Replacement, SecondLossDuringARunDownLeavesTheGridSecure) {
  for (const auto* const fault :
       {R"("jam_breakers", percent = 15)",
        R"("partition", nodes = "substations:30%", from = "controllers")"}) {
    SimulatedRun run = simulate_small_scenario(fmt::format(R"(
duration_s = 34
step = [
  {{at_s = 2, action = "run_down", contingencies = [0], duration_s = 25}},
  {{at_s = 5, action = {}}},
  {{at_s = 20, action = "trip", contingencies = [2]}},
])",
                                                           fault));
    EXPECT_TRUE(run.findings.physical_outcome.is_secure()) << fault;
    EXPECT_EQ(run.findings.physical_outcome.shed_mw["underfrequency"], 0) << fault;
  }
}

/// The last loss coincides with a crew's close, which its table has not seen.
TEST(Relief, LoadThatClosedAfterTheSnapshotDoesNotRaiseTheBound) {
  SimulatedRun run = simulate_small_scenario(R"(
duration_s = 20
seed = 16
network = {delay_ms = [80, 80]}
step = [
  {at_s = 7.9932, action = "trip", contingencies = [0, 2, 8, 5], offsets_ms = [0, 20, 26, 32]},
  {at_s = 13.9, action = "close_by_hand"},
  {at_s = 13.9678, action = "trip", contingencies = [9]},
])");
  const auto& outcome = run.records["physics"].back();
  ASSERT_GT(outcome.at("max_loading_percent").get<double>(), 100);
  EXPECT_LE(outcome.at("shed_mw").get<double>(),
            1.05 * run.records["episodes"].back().at("entry_mw").get<double>());
  EXPECT_TRUE(has_raised_alarm(run, "overload_unrelieved"));
  EXPECT_THAT(run.findings.violations, testing::IsEmpty());
}

/// A line opens while no detector runs. steps are further TOML steps.
SimulatedRun simulate_unreported_line(std::string_view steps) {
  return simulate_small_scenario(fmt::format(R"(
duration_s = 10
network = {{delay_ms = [80, 80]}}
step = [
  {{at_s = 3, action = "kill", nodes = "detectors"}},
  {{at_s = 4, action = "trip", contingencies = [7]}},
  {}
])",
                                             steps));
}

// The lost line's breaker closes for 1 s with no power.
TEST(Relief, LineWithoutDetectorsIsRelievedDespiteABreakerTest) {
  for (const auto* const step :
       {"", R"({at_s = 4.3, action = "test_breaker", contingencies = [7]})"}) {
    SimulatedRun run = simulate_unreported_line(step);
    EXPECT_THAT(list_opening_delays_s(run, "relief"),
                testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(testing::Lt(2))));
    EXPECT_TRUE(run.findings.physical_outcome.is_secure());
    EXPECT_THAT(run.findings.violations, testing::IsEmpty());
  }
}

TEST(Relief, LineThatReturnsAfterItsBreakerTestGetsNone) {
  SimulatedRun run = simulate_unreported_line(R"(
  {at_s = 4.1, action = "test_breaker", contingencies = [7]},
  {at_s = 4.3, action = "restore"})");
  ASSERT_FALSE(run.records["detections"].empty());
  EXPECT_EQ(run.findings.physical_outcome.sum_shed_mw(), 0);
}

// No order is recalled, so this is the bound of docs/guarantees.md.
TEST(Relief, OverloadThatEndsOver700MsBeforeTheTripsGetsNone) {
  SimulatedRun run = simulate_unreported_line("");
  const double trip_s = 4 + std::ranges::min(list_opening_delays_s(run, "relief"));
  for (int end_ms = 4050; end_ms < 1000 * trip_s; end_ms += 100) {
    const double end_s = end_ms / 1000.0;
    for (const auto* const action : {R"("close_by_hand")", R"("step_load", percent = -20)"}) {
      run = simulate_unreported_line(fmt::format("{{at_s = {}, action = {}}}", end_s, action));
      EXPECT_THAT(list_opening_delays_s(run, "relief"), testing::Each(testing::Lt(end_s - 4 + 0.7)))
          << end_s << action;
    }
  }
}

// Load that had closed since the table's snapshot once allowed 66 MW for an entry of 41.
// The targets of the import open in a zone that the controllers do not hear.
TEST(Relief, SilentTargetsCountAgainstTheBound) {
  SimulatedRun run = simulate_small_scenario(R"(
duration_s = 10
seed = 9121
step = [
  {at_s = 1, action = "set_settings", zone_priorities = "reverse"},
  {at_s = 6.35, action = "trip", contingencies = [0, 7, 8]},
  {at_s = 6.36, action = "partition", nodes = ["controllers"], from = ["zone:1"]},
])");
  EXPECT_TRUE(has_raised_alarm(run, "overload_unrelieved"));
  EXPECT_LE(run.findings.physical_outcome.sum_shed_mw(),
            1.05 * run.records["episodes"].at(0).at("entry_mw").get<double>());
}

TEST(Relief, BriefPartialLossDoesNotRaiseALaterBound) {
  SimulatedRun run = simulate_small_scenario(R"(
duration_s = 16
step = [
  {at_s = 3, action = "run_down", contingencies = [1], duration_s = 0.6},
  {at_s = 3.45, action = "return_supply", contingencies = [1]},
  {at_s = 12, action = "step_load", percent = 15},
  {at_s = 12, action = "trip", contingencies = [7]},
])");
  EXPECT_TRUE(has_raised_alarm(run, "overload_unrelieved"));
  EXPECT_THAT(run.findings.violations, testing::IsEmpty());
}

TEST(Relief, StaysWithinTheEntryInARandomScenario) {
  SimulatedRun run = simulate_scenario(parse_scenario(generate_scenario(31013, FaultMix::broad)));
  for (const auto* const rule : {"P5 upper bound", "P5 relief bound", "P5 make-up bound"}) {
    EXPECT_EQ(run.findings.rules[rule].violated, 0) << rule;
  }
  EXPECT_GT(run.findings.rules["P5 upper bound"].checked, 0);
}

// The loop sheds in both zones while the controllers are cut off, and they then hear only one.
TEST(Replacement, CountsTheFrequencyLoopsTripsInASilentZone) {
  SimulatedRun run = simulate_small_scenario(R"(
duration_s = 9
seed = 2
step = [
  {at_s = 1, action = "jam_breakers", feeders = [0, 1, 2, 3, 4, 5, 6, 8, 9, 10, 12, 13, 14]},
  {at_s = 2.9, action = "partition", nodes = ["controllers"], from = ["zone:1"]},
  {at_s = 2.95, action = "partition", nodes = ["controllers"], from = ["zone:0"]},
  {at_s = 3, action = "trip", contingencies = [0]},
  {at_s = 4.4, action = "heal"},
  {at_s = 4.4, action = "partition", nodes = ["controllers"], from = ["zone:1"]},
])");
  EXPECT_TRUE(run.findings.physical_outcome.is_secure());
  EXPECT_KNOWN_BUG(run.findings.rules["P5 make-up bound"].violated == 0);
}

TEST(Relief, ReturnThatOnlyTheRelaysShowDoesNotRaiseALaterBound) {
  for (const int loss_s : {8, 9}) {
    SimulatedRun run = simulate_small_scenario(fmt::format(R"(
duration_s = 14
seed = 11
step = [
  {{at_s = 3, action = "trip", contingencies = [1]}},
  {{at_s = 6, action = "close_by_hand"}},
  {{at_s = 6, action = "kill", nodes = "substations:50%"}},
  {{at_s = {0}, action = "step_load", percent = 15}},
  {{at_s = {0}, action = "trip", contingencies = [7]}},
])",
                                                           loss_s));
    EXPECT_TRUE(has_raised_alarm(run, "overload_unrelieved"));
    EXPECT_THAT(run.findings.violations, testing::IsEmpty());
  }
}

// The unit's deficit brings the loop to its pickup just as the lines' overload is confirmed.
TEST(Relief, LeavesAnUnreportedDeficitToTheFrequencyLoop) {
  for (const auto& [seed, lines_s, unit_s] :
       {std::tuple(34, 4.058, 3.897), std::tuple(60, 3.616, 3.631)}) {
    SimulatedRun run = simulate_small_scenario(fmt::format(R"(
seed = {}
duration_s = 13
step = [
  {{at_s = 3.3, action = "kill", nodes = "detectors"}},
  {{at_s = {}, action = "trip", contingencies = [7, 8, 9]}},
  {{at_s = {}, action = "trip", contingencies = [1]}},
])",
                                                           seed, lines_s, unit_s));
    EXPECT_GT(run.findings.physical_outcome.shed_mw["relief"], 0);
    EXPECT_GT(run.findings.physical_outcome.shed_mw["frequency_loop"], 0);
    EXPECT_THAT(run.findings.violations, testing::IsEmpty());
  }
}

TEST(SilentZone, SwingOfItsBorderFlowsCausesNoMakeup) {
  SimulatedRun run = simulate_scenario(parse_scenario(R"(
duration_s = 11
grid = {substations = 24, zones = 4, feeders = 120, contingencies = 10}
system = {controllers = 3, telemetry_per_s = 600}
step = [
  {at_s = 4, action = "oscillate", amplitude_hz = 0.1, period_s = 4, duration_s = 30, power_percent = 5},
  {at_s = 6, action = "partition", nodes = "zone:0", from = "controllers", one_way = true},
  {at_s = 6.01, action = "trip", contingencies = [2]},
  {at_s = 10, action = "heal"},
])"));
  ASSERT_FALSE(run.records["breakers"].empty());
  for (const auto& command : run.records["breakers"]) {
    EXPECT_EQ(command.at("cause"), "table");
  }
}

}  // namespace
}  // namespace ras::sim::deterministic
