// Unit trips by the whole scheme. scenarios/units has the cases that need only an [expect] table.

#include <gmock/gmock.h>

#include "sim/deterministic/scenario_generator.hpp"
#include "sim/deterministic/simulation.hpp"

namespace ras::sim::deterministic {
namespace {

using testing::IsEmpty;

/// On a grid of 1,000 MW, lines 10 to 12 each trip a unit of 20 MW, lines 15 to 17 one of 50 MW,
/// and lines 18 to 20 one of 15 MW. Contingencies 13 and 14 monitor two of the first plant's units.
SimulatedRun simulate_plants(std::string_view scenario, double cap_mw = 3000) {
  return simulate_scenario(parse_scenario(fmt::format(R"(
grid = {{substations = 20, zones = 2, feeders = 100, contingencies = 10, export_plants = 3, trippable_units = "all", max_generation_trip_mw = {}}}
system = {{controllers = 3, telemetry_per_s = 1000}}
{})",
                                                      cap_mw, scenario)));
}

TEST(UnitScheme, FalseEventKeepsTheFrequencyWithinItsLimits) {
  const SimulatedRun run = simulate_plants(R"(
      duration_s = 30
      step = [{at_s = 4, action = "fail_relay", contingencies = [15], relay = 0, kind = "false_trip"},
              {at_s = 4, action = "fail_relay", contingencies = [15], relay = 1, kind = "false_trip"}])");
  const audit::PhysicalOutcome& outcome = run.findings.physical_outcome;
  EXPECT_EQ(outcome.unit_trip_count, 1);
  EXPECT_TRUE(outcome.is_secure()) << audit::format_outcome(outcome);
  EXPECT_THAT(outcome.shed_mw, testing::ElementsAre(testing::Key("table")));
}

// The first copies of the earlier event are dropped, so the second plant hears its own line first.
TEST(UnitScheme, SimultaneousLinesStayWithinTheCapInAnyOrderOfArrival) {
  const SimulatedRun run = simulate_plants(R"(
      duration_s = 7
      network = {delay_ms = [5, 10]}
      step = [{at_s = 4.999, action = "partition", nodes = "detectors"},
              {at_s = 5, action = "trip", contingencies = [10, 15], offsets_ms = [0, 18]},
              {at_s = 5.017, action = "heal"}])",
                                           60);
  EXPECT_THAT(run.findings.violations, IsEmpty());
  EXPECT_EQ(run.findings.physical_outcome.unit_trip_count, 1);
}

TEST(UnitScheme, TwoCircuitsOfOnePlantEndSecure) {
  for (const int offset_ms : {0, 30, 1500}) {
    const SimulatedRun run = simulate_plants(fmt::format(R"(
      duration_s = 11
      step = [{{at_s = 5, action = "trip", contingencies = [12, 10], offsets_ms = [0, {}]}}])",
                                                         offset_ms));
    EXPECT_THAT(run.findings.violations, IsEmpty()) << offset_ms;
    EXPECT_EQ(run.findings.physical_outcome.unit_trip_count, 3) << offset_ms;
    EXPECT_TRUE(run.findings.physical_outcome.is_secure()) << offset_ms;
  }
}

// The snapshot at 4.6 s comes before most units have reported their output after the first loss.
TEST(UnitScheme, TableFromJustAfterALossOfSupplyArmsTheUnits) {
  const SimulatedRun run = simulate_plants(R"(
      duration_s = 10
      step = [{at_s = 4.3, action = "trip", contingencies = [3]},
              {at_s = 6.3, action = "trip", contingencies = [10, 18]}])");
  EXPECT_THAT(run.findings.violations, IsEmpty());
  EXPECT_EQ(run.findings.physical_outcome.unit_trip_count, 2);
  EXPECT_TRUE(run.findings.physical_outcome.is_secure());
}

// The snapshot at 4.6 s is between the line's event and its unit's report.
TEST(UnitScheme, TableThatCoversOnlyTheLineDoesNotShedForItsUnit) {
  SimulatedRun run = simulate_plants(R"(
      duration_s = 10
      step = [{at_s = 4.57, action = "trip", contingencies = [10]},
              {at_s = 6.3, action = "trip", contingencies = [18]}])");
  EXPECT_THAT(run.findings.violations, IsEmpty());
  const nlohmann::json& episode = run.records["episodes"].back();
  EXPECT_EQ(episode.at("event_commanded_by"), nlohmann::json({"10-1", nullptr}));
  EXPECT_EQ(run.findings.physical_outcome.unit_trip_count, 2);
}

TEST(UnitScheme, ScenarioSelectsALineWhoseEntryHasOnlyAUnit) {
  SimulatedRun run = simulate_plants(R"(
      duration_s = 5
      step = [{at_s = 4, action = "trip", select = "largest", count = 12}])");
  EXPECT_THAT(run.records["steps"].at(0).at("contingencies"), testing::Contains(10));
}

// The governors load the other units, and the entry has planned the nadir at the security limit.
TEST(UnitScheme, JammedUnitIsReplacedWhileASupplyIsLost) {
  SimulatedRun run = simulate_plants(R"(
      duration_s = 10
      step = [{at_s = 3, action = "jam_breakers", units = [11]},
              {at_s = 5, action = "trip", contingencies = [10, 3], offsets_ms = [0, 120]}])");
  EXPECT_THAT(run.findings.violations, IsEmpty());
  const audit::PhysicalOutcome& outcome = run.findings.physical_outcome;
  EXPECT_TRUE(outcome.is_secure()) << audit::format_outcome(outcome);
  EXPECT_EQ(run.records["actuators"].back().at("cause"), "makeup");
}

TEST(UnitScheme, PlantThatIsNotHeardIsNotReliedOn) {
  SimulatedRun run = simulate_plants(R"(
      duration_s = 12
      step = [{at_s = 1, action = "partition", nodes = "substation:21", from = "controllers"},
              {at_s = 8, action = "trip", contingencies = [15]}])");
  EXPECT_THAT(run.findings.violations, IsEmpty());
  EXPECT_THAT(run.records["actuators"], IsEmpty());
  EXPECT_EQ(run.findings.rules["P8 secure grid"].excused["the table had alarmed the case"], 1);
}

// Line 21 has no rating. While it counted as out, its table's entry bounded later relief.
TEST(UnitScheme, UnratedLineThatReturnedBeforeARestartAllowsNoRelief) {
  SimulatedRun run = simulate_plants(R"(
      duration_s = 34
      step = [{at_s = 4, action = "trip", contingencies = [21]},
              {at_s = 8, action = "close_by_hand"},
              {at_s = 9, action = "restart", nodes = "controllers"},
              {at_s = 14, action = "trip", contingencies = [0]},
              {at_s = 18, action = "close_by_hand"},
              {at_s = 29, action = "trip", contingencies = [15, 16]}])");
  EXPECT_THAT(run.findings.violations, IsEmpty());
  EXPECT_GT(run.findings.physical_outcome.episodes.overloaded, 0);
}

// After the restart, no telemetry shows that line 21 has long returned.
TEST(UnitScheme, LineThatReturnedAndIsSilentAfterARestartAllowsNoRelief) {
  SimulatedRun run = simulate_plants(R"(
      duration_s = 34
      step = [{at_s = 4, action = "trip", contingencies = [21]},
              {at_s = 8, action = "close_by_hand"},
              {at_s = 14, action = "trip", contingencies = [0]},
              {at_s = 18, action = "close_by_hand"},
              {at_s = 28.9, action = "kill", nodes = "substation:22"},
              {at_s = 28.9, action = "restart", nodes = "controllers"},
              {at_s = 29, action = "trip", contingencies = [15, 16]}])");
  EXPECT_THAT(run.findings.violations, IsEmpty());
  EXPECT_GT(run.findings.physical_outcome.episodes.overloaded, 0);
}

TEST(UnitScheme, RandomScenarioKeepsThePromisesForUnits) {
  const SimulatedRun run = simulate_scenario(parse_scenario(generate_scenario(1, FaultMix::units)));
  EXPECT_THAT(run.findings.violations, testing::Each(testing::Not(testing::HasSubstr("unit"))));
  EXPECT_GE(run.findings.physical_outcome.unit_trip_count, 5);
}

}  // namespace
}  // namespace ras::sim::deterministic
