// The physical outcome of faults that only the substations' frequency loop can answer.

#include <gmock/gmock.h>

#include "tests/deterministic/small_scenario.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras::sim::deterministic {
namespace {

audit::PhysicalOutcome simulate_outcome(std::string_view steps, std::uint64_t seed = 1) {
  const SimulatedRun run =
      simulate_small_scenario(fmt::format("duration_s = 14\nseed = {}\nstep = [{}]", seed, steps));
  EXPECT_THAT(run.findings.violations, testing::IsEmpty());
  return run.findings.physical_outcome;
}

void expect_secured_by_loop(std::string_view steps) {
  audit::PhysicalOutcome outcome = simulate_outcome(steps);
  EXPECT_GT(outcome.min_frequency_hz, 48.8);
  EXPECT_LT(outcome.max_frequency_hz, 51);
  EXPECT_GT(outcome.shed_mw["frequency_loop"], 0);
  EXPECT_EQ(outcome.shed_mw["underfrequency"], 0);
}

TEST(FrequencyLoop, ShedsNothingAfterCorrectEntriesOnDisturbedMeters) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    audit::PhysicalOutcome outcome =
        simulate_outcome(fmt::format(R"(
  {{at_s = 0, action = "set_meters", frequency_noise_hz = 0.03, frequency_filter_ms = {}}},
  {{at_s = 3, action = "trip", contingencies = {}}},
  {{at_s = 3, action = "oscillate", amplitude_hz = 0.2, period_s = {}, duration_s = 10}},
  {{at_s = 3, action = "phase_jump", degrees = -30}},
  {{at_s = 5, action = "phase_jump", degrees = -30, window_ms = 200}})",
                                     seed % 3 * 100, seed % 2 == 0 ? "[0]" : "[0, 1, 4]",
                                     0.6 * static_cast<double>(seed)),
                         seed);
    EXPECT_GT(outcome.shed_mw["table"], 0);
    EXPECT_EQ(outcome.shed_mw["frequency_loop"], 0);
  }
}

TEST(FrequencyLoop, ShedsNothingAfterACorrectEntryOnMetersThatWereConstant) {
  for (const int contingency : {0, 1, 4}) {
    audit::PhysicalOutcome outcome = simulate_outcome(
        fmt::format(R"({{at_s = 3, action = "trip", contingencies = [{}]}})", contingency));
    EXPECT_EQ(outcome.shed_mw["frequency_loop"], 0) << contingency;
  }
}

/// The nodes are paused from before three losses at time_s until stall_s after them.
SimulatedRun simulate_stalled_losses(std::string_view nodes, double time_s, double stall_s) {
  return simulate_small_scenario(fmt::format(R"(
duration_s = 8
step = [
  {{at_s = 2.99, action = "pause", nodes = "{0}"}},
  {{at_s = {1}, action = "trip", contingencies = [0, 2, 3]}},
  {{at_s = {2}, action = "resume", nodes = "{0}"}},
])",
                                             nodes, time_s, time_s + stall_s));
}

TEST(FrequencyLoop, DoesNotRepeatAnEntryThatIsReportedAtTheEndOfItsLife) {
  double max_ratio = 0;
  for (const double time_s : {3.0, 3.05, 3.1, 3.15}) {
    SimulatedRun run = simulate_stalled_losses("detectors", time_s, 0.377);
    double lost_mw = 0;
    for (const auto& detection : run.records["detections"]) {
      lost_mw += detection.at("power_mw").get<double>();
    }
    max_ratio = std::max(max_ratio, run.findings.physical_outcome.sum_shed_mw() / lost_mw);
  }
  EXPECT_KNOWN_BUG(max_ratio <= 1);
}

TEST(FrequencyLoop, DoesNotRepeatAnEntryThatAStallHasDelayed) {
  for (const char* const nodes : {"detectors", "substations"}) {
    for (const double time_s : {3.0, 3.05, 3.1, 3.15}) {
      SimulatedRun run = simulate_stalled_losses(nodes, time_s, 0.32);
      audit::PhysicalOutcome& outcome = run.findings.physical_outcome;
      EXPECT_THAT(run.findings.violations, testing::IsEmpty());
      EXPECT_TRUE(outcome.is_secure());
      EXPECT_EQ(outcome.shed_mw["frequency_loop"], 0) << nodes << " at " << time_s;
    }
  }
}

TEST(FrequencyLoop, ShedsForAnUnreportedImportOnNoisyMeters) {
  expect_secured_by_loop(R"(
  {at_s = 0, action = "set_meters", frequency_noise_hz = 0.01, frequency_filter_ms = 50},
  {at_s = 2.8, action = "kill", nodes = "detectors"},
  {at_s = 3, action = "trip", contingencies = [0]})");
}

TEST(FrequencyLoop, ShedsForAHeadroomThatATableHasGrantedAgain) {
  // No node hears of the first loss, and the snapshot at 4.6 s shows no fall yet.
  expect_secured_by_loop(R"(
  {at_s = 4.5, action = "kill", nodes = "detectors"},
  {at_s = 4.58, action = "trip", contingencies = [6]},
  {at_s = 4.7, action = "restart", nodes = "detectors"},
  {at_s = 6.5, action = "trip", contingencies = [1]})");
}

double simulate_loop_mw_in_large_swing(int contingency, double period_s, int duration_s) {
  SimulatedRun run = simulate_small_scenario(fmt::format(R"(
duration_s = 10
step = [
  {{at_s = 3, action = "trip", contingencies = [{}]}},
  {{at_s = 3, action = "oscillate", amplitude_hz = 0.5, period_s = {}, duration_s = {}}},
])",
                                                         contingency, period_s, duration_s));
  return run.findings.physical_outcome.shed_mw["frequency_loop"];
}

TEST(FrequencyLoop, LargeSwingAfterACorrectEntryShedsNothing) {
  for (const double period_s : {0.7, 1.5, 2.5, 5.0}) {
    EXPECT_EQ(simulate_loop_mw_in_large_swing(0, period_s, 8), 0) << period_s;
  }
}

TEST(FrequencyLoop, SwingThatReachesTheFirstStageShedsNothing) {
  EXPECT_KNOWN_BUG(simulate_loop_mw_in_large_swing(1, 3.5, 60) == 0);
}

TEST(FrequencyLoop, ShedsNoMoreThanAnUnreportedLoss) {
  double max_ratio = 0;
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    SimulatedRun run = simulate_small_scenario(fmt::format(R"(
duration_s = 10
seed = {}
step = [
  {{at_s = 2.8, action = "kill", nodes = "detectors"}},
  {{at_s = 3, action = "trip", contingencies = [1]}},
])",
                                                           seed));
    EXPECT_TRUE(run.findings.physical_outcome.is_secure());
    max_ratio =
        std::max(max_ratio, run.findings.physical_outcome.sum_shed_mw() /
                                run.records["detections"].at(0).at("power_mw").get<double>());
  }
  EXPECT_LE(max_ratio, 1);
}

TEST(FrequencyLoop, ShedsNoMoreThanAnUnreportedLossOnASlowFilter) {
  SimulatedRun run = simulate_small_scenario(R"(
duration_s = 10
step = [
  {at_s = 0, action = "set_meters", frequency_noise_hz = 0.002, frequency_filter_ms = 500},
  {at_s = 2.8, action = "kill", nodes = "detectors"},
  {at_s = 3, action = "trip", contingencies = [0]},
])");
  const double lost_mw = run.records["detections"].at(0).at("power_mw");
  EXPECT_KNOWN_BUG(run.findings.physical_outcome.sum_shed_mw() <= lost_mw);
}

TEST(FrequencyLoop, ShedsForTargetsThatAreCutOffWhileNoControllerRuns) {
  expect_secured_by_loop(R"(
  {at_s = 2, action = "kill", nodes = "controllers"},
  {at_s = 2.8, action = "partition", nodes = "substations"},
  {at_s = 3, action = "trip", contingencies = [0]})");
}

}  // namespace
}  // namespace ras::sim::deterministic
