// Contingency 10 is the radial line of interconnector 0, and 11 that of interconnector 1.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "sim/deterministic/simulation.hpp"

namespace ras::sim::deterministic {
namespace {

struct Outcome {
  std::map<std::string, double> cause_mw;
  double min_frequency_hz = 50;
};

Outcome simulate_ties(int duration_s, const std::string& steps) {
  SimulatedRun run = simulate_scenario(parse_scenario(fmt::format(R"(
duration_s = {}
grid = {{substations = 20, zones = 2, feeders = 100, contingencies = 10, radial_ties = 2}}
system = {{controllers = 3, telemetry_per_s = 1000}}
step = [{}])",
                                                                  duration_s, steps)));
  EXPECT_THAT(run.findings.violations, testing::IsEmpty()) << steps;
  Outcome outcome;
  for (const auto& command : run.records["breakers"]) {
    if (command.at("operated").get<bool>()) {
      outcome.cause_mw[command.at("cause")] += command.at("load_mw").get<double>();
    }
  }
  for (const auto& episode : run.records["physics"]) {
    outcome.min_frequency_hz =
        std::min(outcome.min_frequency_hz, episode.at("min_frequency_hz").get<double>());
  }
  return outcome;
}

/// The tie, alone or with its interconnector in either order, must shed as the interconnector does.
void expect_shed_of_the_infeed(const std::string& cause, int trip_s, std::string_view faults) {
  const auto simulate_trip = [&](std::string_view elements) {
    return simulate_ties(trip_s + 6, fmt::format(R"({}{{at_s = {}, action = "trip", {}}})", faults,
                                                 trip_s, elements));
  };
  const double infeed_mw = simulate_trip("contingencies = [0]").cause_mw[cause];
  ASSERT_GT(infeed_mw, 50);
  for (const char* const elements :
       {"contingencies = [10]", "contingencies = [10, 0], offsets_ms = [0, 30]",
        "contingencies = [0, 10], offsets_ms = [0, 30]"}) {
    const Outcome outcome = simulate_trip(elements);
    EXPECT_THAT(outcome.cause_mw, testing::ElementsAre(testing::Pair(
                                      cause, testing::DoubleNear(infeed_mw, 0.1 * infeed_mw))))
        << elements;
    EXPECT_GT(outcome.min_frequency_hz, 49.0) << elements;
  }
}

TEST(RadialTie, TableShedsOnceForTheTieAndItsInfeed) {
  expect_shed_of_the_infeed("table", 5, "");
}

TEST(RadialTie, LocalDefaultShedsOnceForTheTieAndItsInfeed) {
  expect_shed_of_the_infeed("default", 14,
                            R"({at_s = 1, action = "kill", nodes = "controllers"},)");
}

TEST(RadialTie, SecondTieIsShedForWhileTheFrequencyStillFalls) {
  for (const double delay_s : {0.1, 0.9, 2.5}) {
    const Outcome outcome = simulate_ties(14, fmt::format(R"(
{{at_s = 5, action = "trip", contingencies = [10]}},
{{at_s = {}, action = "trip", contingencies = [11]}})",
                                                          5 + delay_s));
    EXPECT_GT(outcome.min_frequency_hz, 48.8) << delay_s;
  }
}

// The snapshots are at 0.35 s of each period, and the infeed's report follows the tie's by 0.38 s.
TEST(RadialTie, NextTableDoesNotShedAgainForTheInfeedsReport) {
  const auto simulate_losses = [](double tie_s) {
    return simulate_ties(11, fmt::format(R"(
{{at_s = {}, action = "trip", contingencies = [10]}},
{{at_s = 6.35, action = "trip", contingencies = [7]}})",
                                         tie_s))
        .cause_mw["table"];
  };
  const double expected_mw = simulate_losses(3.7);
  for (const double tie_s : {4.0, 4.15, 4.3}) {
    EXPECT_NEAR(simulate_losses(tie_s), expected_mw, 0.1 * expected_mw) << tie_s;
  }
}

TEST(RadialTie, MakeupOrTheFrequencyLoopReplacesManyDeadTargets) {
  Outcome outcome = simulate_ties(12, R"(
{at_s = 6.9, action = "kill", nodes = "substations:30%"},
{at_s = 7, action = "trip", contingencies = [10]})");
  EXPECT_GT(outcome.cause_mw["makeup"] + outcome.cause_mw["frequency_loop"], 0);
  EXPECT_GT(outcome.min_frequency_hz, 48.8);
}

TEST(RadialTie, MakeupReplacesDeadTargets) {
  Outcome outcome = simulate_ties(12, R"(
{at_s = 6.9, action = "kill", nodes = "substation:3"},
{at_s = 7, action = "trip", contingencies = [10]})");
  // With more targets dead, the frequency loop can act first.
  EXPECT_GT(outcome.cause_mw["makeup"], 50);
  EXPECT_EQ(outcome.cause_mw["frequency_loop"], 0);
  EXPECT_GT(outcome.min_frequency_hz, 48.8);
}

}  // namespace
}  // namespace ras::sim::deterministic
