// The scheme under run-downs, supply returns and imperfect meters.

#include <gmock/gmock.h>

#include "base/errors.hpp"
#include "sim/deterministic/scenario_generator.hpp"
#include "sim/physics/grid_generator.hpp"
#include "sim/scenario/commissioned_scheme.hpp"
#include "tests/deterministic/small_scenario.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras::sim::deterministic {
namespace {

SimulatedRun simulate_disturbance(double duration_s, std::string_view steps) {
  return simulate_small_scenario(fmt::format("duration_s = {}\nstep = [{}]", duration_s, steps));
}

TEST(Disturbance, FastRunDownIsFirstReportedOnceAFifthHasGone) {
  SimulatedRun run = simulate_disturbance(
      8, R"({at_s = 1, action = "run_down", contingencies = [1], duration_s = 2})");
  EXPECT_THAT(run.findings.violations, testing::IsEmpty());
  ASSERT_EQ(run.records["detections"].size(), 2);
  const std::int64_t delay_us = run.records["detections"][0].at("time_us").get<std::int64_t>() -
                                run.records["steps"][0].at("time_us").get<std::int64_t>();
  EXPECT_THAT(delay_us, testing::AllOf(testing::Gt(380'000), testing::Lt(700'000)));
  EXPECT_GT(run.findings.rules["P2 trip deadline"].checked, 0);
  EXPECT_GT(run.findings.rules["P8 reported run-down"].checked, 0);
  EXPECT_TRUE(run.findings.physical_outcome.is_secure());
}

TEST(Disturbance, RunDownThatIsReversedEarlyIsAnEpisodeWithNoLoss) {
  SimulatedRun run = simulate_disturbance(8, R"(
  {at_s = 1, action = "run_down", contingencies = [0], duration_s = 20},
  {at_s = 2, action = "return_supply", contingencies = [0]})");
  EXPECT_THAT(run.findings.violations, testing::IsEmpty());
  EXPECT_THAT(run.records["detections"], testing::IsEmpty());
  EXPECT_EQ(run.findings.physical_outcome.episode_count, 1);
  EXPECT_EQ(run.findings.physical_outcome.sum_shed_mw(), 0);
}

TEST(Disturbance, SwingsAndPhaseJumpsOnNoisyMetersOpenNothing) {
  SimulatedRun run = simulate_disturbance(12, R"(
  {at_s = 0, action = "set_meters", frequency_noise_hz = 0.01, power_noise_percent = 1},
  {at_s = 1, action = "oscillate", amplitude_hz = 0.5, power_percent = 20, period_s = 2, duration_s = 6},
  {at_s = 9, action = "phase_jump", degrees = -60})");
  EXPECT_THAT(run.findings.violations, testing::IsEmpty());
  EXPECT_THAT(run.records["breakers"], testing::IsEmpty());
}

// The meters reach the substations, and the audit judges by the true frequency.
TEST(Disturbance, LocalSwingBelowAStageIsAFalseTrip) {
  SimulatedRun run = simulate_disturbance(
      8, R"({at_s = 1, action = "oscillate", amplitude_hz = 2, period_s = 4, duration_s = 20})");
  EXPECT_GT(run.findings.physical_outcome.shed_mw["underfrequency"], 0);
  EXPECT_GT(run.findings.rules["P8 real cause"].violated, 0);
}

TEST(Disturbance, RunDownThatADetectorReportsOneScanEarlyIsARealLoss) {
  SimulatedRun run =
      simulate_scenario(parse_scenario(generate_scenario(1033, FaultMix::disturbed)));
  EXPECT_GT(run.findings.rules["P7 true history"].checked, 0);
  EXPECT_EQ(run.findings.rules["P7 true history"].violated, 0);
}

TEST(Disturbance, ImportThatReturnsAtOnceIsAnsweredByTheReclose) {
  SimulatedRun run = simulate_disturbance(14, R"(
  {at_s = 1, action = "trip", contingencies = [0], mode = "blocked"},
  {at_s = 3, action = "return_supply", contingencies = [0], ramp_s = 2})");
  EXPECT_THAT(run.findings.violations, testing::IsEmpty());
  EXPECT_TRUE(std::ranges::any_of(run.records["breakers"], [](const auto& command) {
    return command.at("command") == "close";
  }));
}

TEST(Disturbance, ImportThatReturnsAfterTheRecloseWindowCausesNoOverfrequency) {
  const SimulatedRun run = simulate_disturbance(35, R"(
  {at_s = 1, action = "trip", contingencies = [0], mode = "blocked"},
  {at_s = 25, action = "return_supply", contingencies = [0], ramp_s = 2})");
  EXPECT_KNOWN_BUG(run.findings.physical_outcome.max_frequency_hz <= 51.5);
}

/// The load that the backstops shed after four losses, of which the largest returns.
double measure_repeated_shed_mw(int filter_ms) {
  auto shed_mw = simulate_scenario(parse_scenario(fmt::format(R"(
duration_s = 17
grid = {{substations = 20, zones = 2, feeders = 100, contingencies = 10}}
system = {{controllers = 1, telemetry_per_s = 1000}}
step = [
  {{at_s = 0, action = "set_meters", frequency_filter_ms = {}}},
  {{at_s = 2.3, action = "trip", contingencies = [0, 1, 4, 5]}},
  {{at_s = 10.3, action = "return_supply", contingencies = [0]}},
])",
                                                              filter_ms)))
                     .findings.physical_outcome.shed_mw;
  EXPECT_GT(shed_mw["table"], 0);
  return shed_mw["frequency_loop"] + shed_mw["underfrequency"];
}

TEST(Disturbance, RecloseKeepsTheShedForTheSuppliesThatAreStillLost) {
  EXPECT_EQ(measure_repeated_shed_mw(0), 0);
}

TEST(Disturbance, RecloseKeepsTheLimitIfSeveralImportsReturnTogether) {
  const SimulatedRun run = simulate_scenario(parse_scenario(R"(
duration_s = 14
grid = {substations = 20, zones = 2, feeders = 100, contingencies = 10}
system = {controllers = 1, telemetry_per_s = 1000}
step = [
  {at_s = 2.3, action = "trip", contingencies = [0, 1, 2, 3]},
  {at_s = 10.3, action = "return_supply", contingencies = [0, 1, 2, 3]},
])"));
  EXPECT_THAT(run.findings.physical_outcome.max_frequency_hz,
              testing::Optional(testing::AllOf(testing::Gt(50.5), testing::Le(51.5))));
}

TEST(Disturbance, RecloseOnASlowMeterKeepsTheShedForTheSuppliesThatAreStillLost) {
  EXPECT_KNOWN_BUG(measure_repeated_shed_mw(500) == 0);
}

TEST(Disturbance, LongerRecloseWindowCoversAnImportThatReturnsLate) {
  Scenario scenario = parse_scenario(R"(
duration_s = 85
system = {controllers = 3, telemetry_per_s = 1000}
step = [
  {at_s = 1, action = "trip", contingencies = [0], mode = "blocked"},
  {at_s = 75, action = "return_supply", contingencies = [0], ramp_s = 2},
])");
  const GridModel model = generate_grid({20, 2, 100, 10}, 1);
  Settings settings = make_default_settings(model);
  settings.overfrequency_reclose_s = 3600;
  scenario.scheme = std::make_shared<const CommissionedScheme>(CommissionedScheme{model, settings});
  const SimulatedRun run = simulate_scenario(scenario);
  EXPECT_GT(run.findings.physical_outcome.max_frequency_hz, 50.5);
  EXPECT_LE(run.findings.physical_outcome.max_frequency_hz, 51.5);
  EXPECT_THAT(run.findings.violations, testing::IsEmpty());
}

TEST(Disturbance, ImportThatReturnsInOneStepOnSlowMetersCausesNoOverfrequency) {
  const SimulatedRun run = simulate_disturbance(28, R"(
  {at_s = 0, action = "set_meters", frequency_filter_ms = 500, frequency_noise_hz = 0.002},
  {at_s = 1, action = "trip", contingencies = [0], mode = "blocked"},
  {at_s = 18, action = "return_supply", contingencies = [0]})");
  EXPECT_LE(run.findings.physical_outcome.max_frequency_hz, 51.5);
  EXPECT_THAT(run.findings.violations, testing::IsEmpty());
}

TEST(Disturbance, SupplyThatTripsAgainJustAfterALateReturnNeedsNoReclose) {
  bool has_reclose = false;
  for (const double trip_s : {14.7, 15.2, 15.7, 16.2}) {
    SimulatedRun run = simulate_disturbance(22, fmt::format(R"(
  {{at_s = 0, action = "set_meters", frequency_filter_ms = 200}},
  {{at_s = 1, action = "trip", contingencies = [1], mode = "blocked"}},
  {{at_s = 12.7, action = "return_supply", contingencies = [1]}},
  {{at_s = {}, action = "trip", contingencies = [1], mode = "blocked"}})",
                                                            trip_s));
    has_reclose |= run.findings.rules["P9 no reclose"].violated > 0;
  }
  EXPECT_KNOWN_BUG(!has_reclose);
}

TEST(Disturbance, LineCannotRunDown) {
  EXPECT_THAT(
      [] {
        simulate_disturbance(
            2, R"({at_s = 1, action = "run_down", contingencies = [9], duration_s = 1})");
      },
      testing::ThrowsMessage<InputError>(
          testing::HasSubstr(":5: contingencies has the ID 9, which is a line")));
}

TEST(Disturbance, LocalSwingReclosesNoRelief) {
  SimulatedRun run = simulate_disturbance(10, R"(
  {at_s = 1, action = "trip", contingencies = [8]},
  {at_s = 1, action = "oscillate", amplitude_hz = 0.5, period_s = 1, duration_s = 8})");
  ASSERT_GT(run.findings.physical_outcome.shed_mw["table"], 0);
  for (const auto& command : run.records["breakers"]) {
    EXPECT_EQ(command.at("command"), "trip");
  }
}

}  // namespace
}  // namespace ras::sim::deterministic
