// The physical outcome of run-downs, returns and losses that the table did not foresee.

#include <gmock/gmock.h>

#include "tests/deterministic/small_scenario.hpp"

namespace ras::sim::deterministic {
namespace {

/// Contingency 0 is the largest import, of about 215 MW. Its site is at substation 5.
SimulatedRun simulate_supply_steps(double duration_s, std::string_view steps) {
  return simulate_small_scenario(fmt::format("duration_s = {}\nstep = [{}]", duration_s, steps));
}

std::ptrdiff_t count_recloses(SimulatedRun& run) {
  return std::ranges::count(run.records["breakers"], "close",
                            [](const nlohmann::json& record) { return record.at("command"); });
}

void expect_secure_without_stages(SimulatedRun& run) {
  audit::PhysicalOutcome& outcome = run.findings.physical_outcome;
  EXPECT_THAT(run.findings.violations, testing::IsEmpty());
  EXPECT_TRUE(outcome.is_secure());
  EXPECT_GT(outcome.min_frequency_hz, 48.9);
  EXPECT_EQ(outcome.shed_mw["underfrequency"], 0);
}

/// The reclose is the only remedy for the surplus of a return, which the audit lists as well.
void expect_no_violation_but_the_reclose(const SimulatedRun& run) {
  EXPECT_THAT(run.findings.violations, testing::Each(testing::StartsWith("P9 no reclose")));
}

class RunDownDuration : public testing::TestWithParam<double> {};

TEST_P(RunDownDuration, RunDownOfTheLargestImportNeedsNoReclose) {
  SimulatedRun run = simulate_supply_steps(
      GetParam() + 8,
      fmt::format(R"({{at_s = 1, action = "run_down", contingencies = [0], duration_s = {}}})",
                  GetParam()));
  expect_secure_without_stages(run);
  EXPECT_EQ(count_recloses(run), 0);
  EXPECT_LT(run.findings.physical_outcome.max_frequency_hz, 50.75);
}

INSTANTIATE_TEST_SUITE_P(Seconds, RunDownDuration, testing::Values(0.5, 4, 30, 60));

struct RunDownFault {
  const char* name;
  const char* step;
  /// Whether some target must have stayed closed.
  bool blocks_target = false;
};

class FaultedRunDown : public testing::TestWithParam<RunDownFault> {};

TEST_P(FaultedRunDown, FrequencyStaysAboveTheFirstStage) {
  SimulatedRun run = simulate_supply_steps(
      40,
      fmt::format(R"({}, {{at_s = 12, action = "run_down", contingencies = [0], duration_s = 20}})",
                  GetParam().step));
  const auto has_closed_target = [](const nlohmann::json& report) {
    return report.at("status") == "breaker_failed" || report.at("status") == "unreachable";
  };
  EXPECT_TRUE(!GetParam().blocks_target ||
              std::ranges::any_of(run.records["reports"], has_closed_target));
  expect_secure_without_stages(run);
}

INSTANTIATE_TEST_SUITE_P(
    Faults, FaultedRunDown,
    testing::Values(
        RunDownFault{"NoLeader", R"({at_s = 0, action = "kill", nodes = "controllers"})"},
        RunDownFault{"DeadSite",
                     R"({at_s = 16.2, action = "kill", nodes = ["substation:5", "substation:0"]})",
                     true},
        RunDownFault{"SilentSubstations", R"({at_s = 11.9, action = "partition",)"
                                          R"( nodes = "substations:30%", from = "controllers"})"},
        RunDownFault{"SlowNoisyMeters", R"({at_s = 0, action = "set_meters",)"
                                        R"( power_filter_ms = 1000, power_noise_percent = 1})"},
        RunDownFault{"JammedBreakers", R"({at_s = 1, action = "jam_breakers", percent = 15})",
                     true},
        RunDownFault{"SecondLoss", R"({at_s = 22, action = "trip", contingencies = [1]})"},
        RunDownFault{"OneDetectorWithAWrongScale",
                     R"({at_s = 5, action = "scale_inputs", nodes = "detectors:A", scale = 10})"}),
    [](const auto& item) { return item.param.name; });

TEST(SupplyReturn, ASupplyThatTripsAgainIntoItsOwnSurplusShedsNoMore) {
  for (const double second_trip_s : {2.5, 3.0}) {
    SimulatedRun run = simulate_supply_steps(10, fmt::format(R"(
    {{at_s = 1, action = "trip", contingencies = [0]}},
    {{at_s = 2, action = "return_supply", contingencies = [0]}},
    {{at_s = {}, action = "trip", contingencies = [0]}})",
                                                             second_trip_s));
    ASSERT_EQ(run.records["detections"].size(), 3);
    expect_no_violation_but_the_reclose(run);
    EXPECT_TRUE(run.findings.physical_outcome.is_secure());
    EXPECT_LT(run.findings.physical_outcome.max_frequency_hz, 50.9);
    EXPECT_GT(run.findings.physical_outcome.min_frequency_hz, 49);
  }
}

TEST(SupplyReturn, TripAfterTheRecloseIsShedAgainWhileSubstationsAreSilent) {
  SimulatedRun run = simulate_supply_steps(16, R"(
  {at_s = 1, action = "trip", contingencies = [0], mode = "blocked"},
  {at_s = 1.5, action = "partition", nodes = "substations:30%", from = "controllers"},
  {at_s = 2, action = "return_supply", contingencies = [0]},
  {at_s = 6, action = "trip", contingencies = [0], mode = "blocked"})");
  ASSERT_GT(count_recloses(run), 0);
  expect_no_violation_but_the_reclose(run);
  EXPECT_TRUE(run.findings.physical_outcome.is_secure());
}

TEST(SupplyReturn, AReturnThatTheDispatchAbsorbsDoesNotCancelTheNextShed) {
  for (const double second_trip_s : {4.0, 5.5}) {
    SimulatedRun run = simulate_supply_steps(12, fmt::format(R"(
    {{at_s = 1, action = "trip", contingencies = [0]}},
    {{at_s = 3, action = "restore"}},
    {{at_s = {}, action = "trip", contingencies = [0]}})",
                                                             second_trip_s));
    EXPECT_EQ(run.records["detections"].size(), 2);
    expect_secure_without_stages(run);
  }
}

TEST(SupplyReturn, RampAfterAFastReturnShedsOnlyForTheRampWhileTheSiteIsSilent) {
  SimulatedRun run = simulate_supply_steps(60, R"(
  {at_s = 0.5, action = "partition", nodes = "substation:5", from = "controllers"},
  {at_s = 1, action = "trip", contingencies = [0], mode = "blocked"},
  {at_s = 2.5, action = "return_supply", contingencies = [0]},
  {at_s = 30, action = "run_down", contingencies = [0], duration_s = 200})");
  // Only the reclose bounds the surplus of the return.
  ASSERT_GT(count_recloses(run), 0);
  expect_no_violation_but_the_reclose(run);
  EXPECT_LT(run.findings.physical_outcome.max_frequency_hz, 51.5);
  const std::int64_t returned_us = run.records["steps"][2].at("time_us");
  for (const nlohmann::json& command : run.records["breakers"]) {
    EXPECT_TRUE(command.at("command") == "close" || command.at("time_us") < returned_us) << command;
  }
  EXPECT_GT(run.findings.physical_outcome.min_frequency_hz, 48.9);
}

// The unit takes up a share of a load step that no table has seen.
TEST(LargerLoss, ShedsMoreThanTheTableAssumed) {
  const auto simulate_trip = [](double load_step_percent) {
    return simulate_supply_steps(10, fmt::format(R"(
    {{at_s = 1, action = "kill", nodes = "controllers"}},
    {{at_s = 2, action = "step_load", percent = {}}},
    {{at_s = 4, action = "trip", contingencies = [4]}})",
                                                 load_step_percent));
  };
  SimulatedRun foreseen = simulate_trip(0);
  SimulatedRun larger = simulate_trip(15);
  const auto get_value = [](SimulatedRun& run, const char* key) {
    return run.records["episodes"].at(0).at(key).get<double>();
  };
  const double excess_mw = larger.records["detections"].at(0).at("power_mw").get<double>() -
                           foreseen.records["detections"].at(0).at("power_mw").get<double>();
  ASSERT_GT(excess_mw, 15);
  EXPECT_NEAR(get_value(larger, "entry_mw") - get_value(foreseen, "entry_mw"), excess_mw, 15);
  expect_secure_without_stages(larger);
}

TEST(StuckRelays, RecoveryLongAfterAMissedLossShedsNothing) {
  SimulatedRun run = simulate_supply_steps(26, R"(
  {at_s = 1, action = "fail_relay", contingencies = [0], relay = 0, kind = "stuck"},
  {at_s = 1, action = "fail_relay", contingencies = [0], relay = 1, kind = "stuck"},
  {at_s = 3, action = "trip", contingencies = [0]},
  {at_s = 20, action = "heal"})");
  EXPECT_EQ(run.findings.physical_outcome.shed_mw["table"], 0);
  ASSERT_EQ(run.records["episodes"].size(), 1);
  EXPECT_NEAR(run.records["episodes"][0].at("detected_at_us").get<double>(),
              run.records["detections"].at(0).at("time_us").get<double>(), 50'000);
}

}  // namespace
}  // namespace ras::sim::deterministic
