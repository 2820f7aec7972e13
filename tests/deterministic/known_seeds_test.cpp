// Open bugs that only whole random scenarios show so far.

#include <fmt/format.h>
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

/// For the steps of a seed that suffice for its violation. The violation also needs a rare order of
/// messages, which any change of the schedule replaces, so several orders are tried.
bool is_rule_kept(std::string_view rule_name, Scenario scenario) {
  constexpr int attempt_count = 16;
  for (int attempt = 0; attempt < attempt_count; ++attempt) {
    SimulatedRun run = simulate_scenario(scenario);
    EXPECT_GT(run.findings.rules[rule_name].checked, 0);
    if (run.findings.rules[rule_name].violated > 0) {
      return false;
    }
    for (Step& step : scenario.steps) {
      step.time += 700us;
    }
  }
  return true;
}

bool is_rule_kept(std::string_view rule_name, std::string_view text) {
  return is_rule_kept(rule_name, parse_scenario(text));
}

bool is_shed_bounded(std::string_view text) {
  return is_rule_kept("P5 upper bound", fmt::format(R"(
grid = {{substations = 20, zones = 2, feeders = 100, contingencies = 10}}
system = {{controllers = 3, telemetry_per_s = 1000}}
{})",
                                                    text));
}

TEST(KnownSeed, LossJustBeforeItsDetectorsRestartIsStoredOnce) {
  EXPECT_KNOWN_BUG(is_rule_kept("P4 one event", R"(
grid = {substations = 20, zones = 2, feeders = 100, contingencies = 10}
system = {controllers = 5, telemetry_per_s = 1000}
network = {loss_percent = 20, loss_burst_ms = 10, duplicate_percent = 0}
duration_s = 20
seed = 630011
step = [
  {at_s = 7.844052, action = "restart", nodes = ["detector:3"]},
  {at_s = 8.072353, action = "partition", nodes = ["all"], from = ["zone:0"], one_way = true},
  {at_s = 10.942966, action = "trip", contingencies = [4], mode = "to_end"},
  {at_s = 10.950639, action = "restart", nodes = ["controller:1", "controller:2", "controller:0", "controller:2", "controller:3", "controller:4", "controller:0", "controller:4"]},
  {at_s = 10.957634, action = "skew_clock", nodes = ["zone:1"], offset_ms = -37000},
  {at_s = 10.957634, action = "restart", nodes = ["zone:1"]},
  {at_s = 11.157519, action = "restart", nodes = ["detector:2", "detector:3"], disk = "empty"},
  {at_s = 12.490531, action = "heal"},
  {at_s = 13.027260, action = "trip", contingencies = [7], mode = "both_ends"},
])"));
}

TEST(KnownSeed, UnitsOwnLossInAStormIsNotStoredAsCommanded) {
  Scenario scenario = parse_scenario(generate_scenario(620045, FaultMix::units));
  std::erase_if(scenario.steps, [](const Step& step) { return step.time > 16s; });
  scenario.duration = 20s;
  EXPECT_KNOWN_BUG(is_rule_kept("P7 true cause", scenario));
}

TEST(KnownSeed, UnitThatOpensDuringAnotherLossStaysWithinItsEntry) {
  EXPECT_KNOWN_BUG(is_rule_kept("P5 generation excess", R"(
grid = {substations = 20, zones = 2, feeders = 100, contingencies = 10, export_plants = 3, trippable_units = "all", max_generation_trip_mw = 1022}
system = {controllers = 5, telemetry_per_s = 1000}
network = {loss_percent = 5, loss_burst_ms = 0, duplicate_percent = 0, extreme_delay_percent = 100}
duration_s = 12
seed = 620038
step = [
  {at_s = 3.403344, action = "partition", nodes = ["detector:12", "detector:13", "substations:10%"], from = ["all"], one_way = true, planes = ["B"]},
  {at_s = 6.987022, action = "trip", contingencies = [16], mode = "from_end"},
  {at_s = 7.044961, action = "trip", contingencies = [1], mode = "blocked"},
])"));
}

TEST(KnownSeed, HeldTripsAfterAStepOfTheLoadOpenOnlyTheirEntry) {
  EXPECT_TRUE(is_shed_bounded(630057, FaultMix::focused, "P8 selected feeder"));
}

TEST(KnownSeed, SupplyThatTripsAgainJustAfterItsReturnNeedsNoReclose) {
  double max_frequency_hz = 0;
  for (const double trip_s : {10.7, 11.2, 11.7}) {
    const SimulatedRun run = simulate_scenario(parse_scenario(fmt::format(R"(
grid = {{substations = 20, zones = 2, feeders = 100, contingencies = 10}}
system = {{controllers = 3, telemetry_per_s = 1000}}
duration_s = 18
seed = 41067
step = [
  {{at_s = 0, action = "set_meters", frequency_filter_ms = 200, power_noise_percent = 0.2}},
  {{at_s = 4.137, action = "trip", contingencies = [1], mode = "blocked"}},
  {{at_s = 8.705, action = "return_supply", contingencies = [1]}},
  {{at_s = {}, action = "trip", contingencies = [1], mode = "blocked"}},
])",
                                                                          trip_s)));
    max_frequency_hz =
        std::max(max_frequency_hz, run.findings.physical_outcome.max_frequency_hz.value());
  }
  EXPECT_LT(max_frequency_hz, 51);
}

TEST(KnownSeed, MakeupForTwoLateReportsUsesTheStoredVersion) {
  EXPECT_TRUE(is_shed_bounded(R"(
duration_s = 24
seed = 26013
step = [
  {at_s = 0.106230, action = "set_settings", zone_priorities = "reverse"},
  {at_s = 3.982966, action = "trip", contingencies = [3], mode = "from_end"},
  {at_s = 6.375409, action = "restore"},
  {at_s = 10.254741, action = "pause", nodes = ["zone:0"]},
  {at_s = 13.101403, action = "pause", nodes = "controllers"},
  {at_s = 13.971807, action = "slow_disk", nodes = ["leader"], sync_ms = 910},
  {at_s = 13.985433, action = "resume", nodes = "controllers"},
  {at_s = 14.031550, action = "trip", contingencies = [5], mode = "to_end"},
  {at_s = 14.644648, action = "heal"},
  {at_s = 15.351325, action = "resume", nodes = ["zone:0"]},
]
network = {loss_percent = 0, loss_burst_ms = 10, duplicate_percent = 5, delay_ms = [80, 80]})"));
}

TEST(KnownSeed, LossesDuringARestorationNeedNoReclose) {
  EXPECT_TRUE(is_rule_kept("P9 no reclose", R"(
grid = {substations = 20, zones = 2, feeders = 100, contingencies = 10}
system = {telemetry_per_s = 1000}
network = {loss_burst_ms = 100, duplicate_percent = 5}
duration_s = 98
seed = 12
step = [
  {at_s = 4.092340, action = "trip", contingencies = [9], mode = "both_ends"},
  {at_s = 4.503969, action = "trip", contingencies = [0], mode = "to_end"},
  {at_s = 58.622267, action = "close_by_hand"},
  {at_s = 59.264941, action = "pause", nodes = ["leader"]},
  {at_s = 64.505472, action = "trip", contingencies = [0], mode = "blocked"},
  {at_s = 68.426742, action = "trip", contingencies = [2], mode = "failed_reclose"},
  {at_s = 68.449558, action = "trip", contingencies = [1], mode = "both_ends"},
  {at_s = 70.211284, action = "pause", nodes = ["leader"]},
  {at_s = 71.549558, action = "restore"},
  {at_s = 75.448040, action = "pause", nodes = ["detector:0", "detector:1", "substation:4"]},
  {at_s = 76.880978, action = "trip", contingencies = [2], mode = "from_end"},
  {at_s = 79.980978, action = "restore"},
  {at_s = 88.105097, action = "resume", nodes = ["detector:0", "detector:1", "substation:4"]},
  {at_s = 88.214383, action = "trip", contingencies = [0], mode = "to_end"},
  {at_s = 88.249545, action = "trip", contingencies = [9], mode = "both_ends"},
  {at_s = 88.302748, action = "trip", contingencies = [4], mode = "from_end"},
])"));
}

TEST(KnownSeed, EventsBeforeAndAfterAPartitionStayWithinTheirEntry) {
  EXPECT_KNOWN_BUG(is_shed_bounded(R"(
duration_s = 16
seed = 26028
step = [
  {at_s = 4.572, action = "partition", nodes = ["all"], from = ["zone:1"], one_way = true},
  {at_s = 4.5746, action = "trip", contingencies = [5], mode = "from_end"},
  {at_s = 4.6385, action = "trip", contingencies = [1], mode = "blocked"},
  {at_s = 6.3137, action = "close_by_hand"},
  {at_s = 8.81, action = "heal"},
  {at_s = 9.9915, action = "trip", contingencies = [3], mode = "both_ends"},
  {at_s = 10.044, action = "trip", contingencies = [6], mode = "to_end"},
])"));
}

// There is no fault. The line opens 45 MW of relief on one table, and the next table needs 23 MW.
TEST(KnownSeed, StormThatMovesToANewTableStaysWithinItsEntry) {
  EXPECT_KNOWN_BUG(is_shed_bounded(R"(
duration_s = 11
seed = 2
step = [
  {at_s = 1, action = "set_settings", zone_priorities = "reverse"},
  {at_s = 4.44, action = "trip", contingencies = [3, 2, 8, 5, 4], offsets_ms = [0, 750, 1360, 1820, 2510]},
])"));
}

// The controllers hear neither the trips nor the return of the unit. They measure only that the
// targets' load is connected.
TEST(KnownSeed, UnheardTargetsThatACrewClosesAtOnceGetNoMakeup) {
  EXPECT_KNOWN_BUG(is_shed_bounded(R"(
duration_s = 9
step = [
  {at_s = 2.95, action = "partition", nodes = "substations", from = "controllers", one_way = true},
  {at_s = 3, action = "trip", contingencies = [1]},
  {at_s = 3.3, action = "heal"},
  {at_s = 3.3, action = "partition", nodes = ["substation:0", "substation:1", "substation:8", "substation:9", "detectors"], from = "controllers", one_way = true},
  {at_s = 3.5, action = "close_by_hand"},
])"));
}

TEST(KnownSeed, NoMakeupFollowsAnEntryThatOpenedAndThatACrewClosed) {
  EXPECT_TRUE(is_shed_bounded(151000062, FaultMix::broad));
}

TEST(KnownSeed, DefaultKeepsItsBoundsAfterCrewsHaveClosedItsShed) {
  SimulatedRun run =
      simulate_scenario(parse_scenario(generate_scenario(151000460, FaultMix::focused)));
  EXPECT_GT(run.findings.rules["P6 default upper bound"].checked, 0);
  for (const char* const rule :
       {"P6 default upper bound", "P6 default make-up", "P8 needed frequency loop"}) {
    EXPECT_EQ(run.findings.rules[rule].violated, 0) << rule;
  }
}

}  // namespace
}  // namespace ras::sim::deterministic
