// Open bugs that random seeds have found, each reduced to its cause.

#include "tests/support/known_bugs.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "tests/deterministic/small_scenario.hpp"

namespace ras::sim::deterministic {
namespace {

constexpr std::string_view small_system = R"(
grid = {substations = 20, zones = 2, feeders = 100, contingencies = 10}
system = {controllers = 3, telemetry_per_s = 1000})";

std::size_t count_violations(std::string_view rule, std::string_view scenario,
                             std::string_view system = small_system) {
  SimulatedRun run = simulate_scenario(parse_scenario(fmt::format("{}{}", system, scenario)));
  EXPECT_GT(run.findings.rules[rule].checked, 0);
  return run.findings.rules[rule].violated;
}

// A site that is cut off from the tables names an old version. The other site hears of that event
// after 80 ms, and only then can send the top-up for its own event.
TEST(Handover, TopUpForSimultaneousEventsOnTwoVersionsTripsOnTime) {
  EXPECT_EQ(count_violations("P2 trip deadline", R"(
duration_s = 16
seed = 40000397
network = {extreme_delay_percent = 100}
step = [
  {at_s = 1.24, action = "set_settings", zone_priorities = "reverse"},
  {at_s = 2.011, action = "trip", contingencies = [9]},
  {at_s = 8.011, action = "partition", nodes = ["all"], from = ["zone:0"], one_way = true},
  {at_s = 8.115, action = "trip", contingencies = [3]},
  {at_s = 12.554, action = "trip", contingencies = [4, 1], offsets_ms = [0, 0.5]},
])"),
            0);
}

// The same with no fault: the second table covers the first event, and the load has changed.
TEST(Handover, TopUpAcrossAChangeOfTableTripsOnTime) {
  EXPECT_EQ(count_violations("P2 trip deadline", R"(
duration_s = 11
seed = 7163
network = {loss_percent = 1, loss_burst_ms = 100, delay_ms = [80, 80]}
step = [
  {at_s = 3.9066, action = "step_load", percent = -8},
  {at_s = 4.6058, action = "trip", contingencies = [9], mode = "from_end"},
  {at_s = 7.9838, action = "trip", contingencies = [2]},
  {at_s = 8.0208, action = "trip", contingencies = [4], mode = "to_end"},
])"),
            0);
}

// The first event opens nothing, so only its detectors would report it. It gives the second event
// its version, which the history cannot derive without it.
TEST(LostEvent, HistoryHasTheVersionThatALostEventChose) {
  EXPECT_TRUE(count_violations("P1 recorded version", R"(
duration_s = 16
seed = 52000342
step = [
  {at_s = 1, action = "trip", contingencies = [0]},
  {at_s = 7.85, action = "kill", nodes = "controllers"},
  {at_s = 7.98, action = "trip", contingencies = [7, 2], offsets_ms = [0, 30]},
  {at_s = 8.8, action = "kill", nodes = "detectors"},
  {at_s = 9, action = "restart", nodes = "down"},
])") == 0);
}

// The controllers hear neither the loss of 173 MW in the zone nor the trips there. They take the
// difference for targets that stayed closed, and make up 221 MW.
TEST(KnownBug, MakeupForAnUnreportedLossInASilentZoneStaysWithinTheEntry) {
  EXPECT_KNOWN_BUG(count_violations("P5 make-up bound", R"(
duration_s = 9
seed = 40000185
network = {loss_percent = 1, loss_burst_ms = 100, extreme_delay_percent = 100}
step = [
  {at_s = 0.1, action = "set_settings", zone_priorities = "reverse"},
  {at_s = 3.848, action = "partition", nodes = ["zone:4"], from = ["all"], one_way = true},
  {at_s = 3.928, action = "trip", contingencies = [5, 0, 2], offsets_ms = [0, 3, 4]},
])",
                                    R"(
grid = {substations = 60, zones = 6, feeders = 300, contingencies = 24}
system = {controllers = 5, telemetry_per_s = 3000})") == 0);
}

// The losses come while the breakers close, so a periodic sample still shows a target open.
TEST(LossDuringAReclose, ClosingFeederIsNotReportedAsTripped) {
  for (int seed = 1; seed <= 8; ++seed) {
    EXPECT_EQ(count_violations("P3 true report", fmt::format(R"(
duration_s = 8
seed = {}
step = [
  {{at_s = 1, action = "trip", contingencies = [0, 1, 2]}},
  {{at_s = 4, action = "restore"}},
  {{at_s = 6.001, action = "trip", contingencies = [4, 7, 8]}},
])",
                                                             seed)),
              0);
  }
}

// The table is from before the reclose, and the restarted controllers first see the stages' feeders
// open. Only the stored trips have their loads.
TEST(LateEvent, MakeupCountsStagesThatNeitherTheTableNorTheControllersMeasured) {
  SimulatedRun run = simulate_small_scenario(R"(
duration_s = 17
step = [
  {at_s = 1, action = "trip", contingencies = [1, 2]},
  {at_s = 5.3, action = "partition", nodes = ["detectors"], from = ["all"]},
  {at_s = 5.3, action = "close_by_hand"},
  {at_s = 10, action = "trip", contingencies = [0]},
  {at_s = 12, action = "restart", nodes = "controllers"},
  {at_s = 13.4, action = "heal"},
])");
  ASSERT_EQ(run.records["episodes"].size(), 2);
  EXPECT_EQ(run.findings.physical_outcome.shed_mw["makeup"], 0);
  EXPECT_EQ(run.findings.violations, std::vector<std::string>());
}

// The zone's feeders are open before the partition and after it. Only the stored trips show that
// they closed and tripped again.
TEST(LateEvent, MakeupCountsStagesThatClosedAndTrippedDuringAPartition) {
  SimulatedRun run = simulate_small_scenario(R"(
duration_s = 17
step = [
  {at_s = 1, action = "trip", contingencies = [0, 1]},
  {at_s = 5.3, action = "partition", nodes = ["detectors", "zone:0"], from = ["all"]},
  {at_s = 5.4, action = "close_by_hand"},
  {at_s = 10, action = "trip", contingencies = [0]},
  {at_s = 13.4, action = "heal"},
])");
  ASSERT_EQ(run.records["episodes"].size(), 2);
  EXPECT_EQ(run.findings.violations, std::vector<std::string>());
}

// The last event has a later table.
TEST(NeededMakeup, LoadThatClosedBeforeALaterTableDoesNotRaiseTheShed) {
  EXPECT_EQ(count_violations("P5 upper bound", R"(
duration_s = 24
seed = 16
network = {loss_percent = 1, delay_ms = [80, 80]}
step = [
  {at_s = 7.9932, action = "trip", contingencies = [0, 2, 8, 5], offsets_ms = [0, 20, 26, 32]},
  {at_s = 13.9, action = "close_by_hand"},
  {at_s = 13.9678, action = "trip", contingencies = [9]},
  {at_s = 16.5808, action = "trip", contingencies = [8]},
])"),
            0);
}

// With a storm budget, the audit leaves targets that depend on the events' order out of the entry.
// A make-up replaces those at a dead substation.
TEST(NeededMakeup, AuditAcceptsAMakeupForTargetsThatDependOnTheOrder) {
  EXPECT_EQ(count_violations("P5 upper bound", R"(
duration_s = 19
seed = 6
network = {loss_burst_ms = 10, extreme_delay_percent = 100}
step = [
  {at_s = 4.5535, action = "kill", nodes = ["substation:8", "substation:1"]},
  {at_s = 4.9478, action = "set_settings", zone_priorities = "reverse"},
  {at_s = 6.8323, action = "trip", contingencies = [7], mode = "blocked"},
  {at_s = 6.8827, action = "trip", contingencies = [5], mode = "from_end"},
  {at_s = 6.9446, action = "trip", contingencies = [6], mode = "failed_reclose"},
  {at_s = 8.2619, action = "close_by_hand"},
  {at_s = 10.0093, action = "heal"},
  {at_s = 12.1098, action = "kill", nodes = ["substations:30%"]},
  {at_s = 14.0880, action = "trip", contingencies = [2], mode = "blocked"},
  {at_s = 14.0889, action = "trip", contingencies = [8]},
  {at_s = 14.0895, action = "trip", contingencies = [6], mode = "blocked"},
])"),
            0);
}

TEST(PhaseJump, OfAThirdOfACycleTripsNoStage) {
  SimulatedRun run = simulate_small_scenario(R"(
duration_s = 6
step = [{at_s = 2, action = "phase_jump", degrees = -120, window_ms = 250}])");
  EXPECT_KNOWN_BUG(run.records["breakers"].empty());
}

}  // namespace
}  // namespace ras::sim::deterministic
