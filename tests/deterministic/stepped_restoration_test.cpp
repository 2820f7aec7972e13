// Restorations on a grid whose frequency responds to the restored load.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "sim/deterministic/scenario_generator.hpp"
#include "tests/deterministic/small_scenario.hpp"

namespace ras::sim::deterministic {
namespace {

/// Sheds for the largest import, returns it, and requests one restoration at 5 s.
SimulatedRun simulate_restoration(double duration_s, std::string_view steps = "") {
  return simulate_scenario(parse_scenario(fmt::format(R"(
duration_s = {}
grid = {{substations = 20, zones = 2, feeders = 100, contingencies = 10, dispatched_pickup = false}}
system = {{controllers = 3, telemetry_per_s = 500}}
step = [
  {{at_s = 1, action = "trip", contingencies = [0]}},
  {{at_s = 5, action = "restore", repeat = false}},
  {}
])",
                                                      duration_s, steps)));
}

std::ptrdiff_t count_operations(SimulatedRun& run, const char* key, const char* value) {
  return std::ranges::count_if(run.records["breakers"], [&](const auto& command) {
    return command.at("operated") == true && command.value(key, "") == value;
  });
}

/// The scenario times of the closes, in ascending order.
std::vector<double> list_close_times_s(SimulatedRun& run) {
  const std::int64_t trip_time_us = run.records["steps"].front().at("time_us");
  std::vector<double> times_s;
  for (const auto& command : run.records["breakers"]) {
    if (command.at("operated") == true && command.at("command") == "close") {
      const std::int64_t time_us = command.at("time_us");
      times_s.push_back(1 + static_cast<double>(time_us - trip_time_us) / 1e6);
    }
  }
  return times_s;
}

void expect_no_stage(SimulatedRun& run) {
  EXPECT_THAT(run.findings.violations, testing::IsEmpty());
  EXPECT_EQ(count_operations(run, "cause", "underfrequency"), 0);
  for (const auto& sample : run.records["frequency"]) {
    ASSERT_GT(sample.at("frequency_hz"), 48.8);
  }
}

TEST(SteppedRestoration, ContinuesAfterASupplysRecoveryStep) {
  SimulatedRun run = simulate_small_scenario(R"(
duration_s = 30
step = [
  {at_s = 1, action = "trip", contingencies = [1], mode = "blocked"},
  {at_s = 5, action = "return_supply", contingencies = [1]},
  {at_s = 5.4, action = "restore", repeat = false},
])");
  ASSERT_EQ(run.records["detections"].size(), 2);
  ASSERT_GT(run.records["detections"][1].at("remaining_mw"), 0);
  EXPECT_EQ(count_operations(run, "command", "close"), count_operations(run, "command", "trip"));
  expect_no_stage(run);
}

TEST(SteppedRestoration, SwingDoesNotEnlargeTheSteps) {
  for (const double period_s : {0.8, 1.7, 3.3}) {
    SCOPED_TRACE(period_s);
    auto run = simulate_restoration(40, fmt::format(R"(
  {{at_s = 0, action = "set_meters", frequency_filter_ms = 100, frequency_noise_hz = 0.01}},
  {{at_s = 9, action = "restore", repeat = false}},
  {{at_s = 5.2, action = "oscillate", amplitude_hz = 0.2, period_s = {}, duration_s = 400}},)",
                                                    period_s));
    EXPECT_THAT(list_close_times_s(run), testing::Not(testing::IsEmpty()));
    EXPECT_EQ(count_operations(run, "cause", "frequency_loop"), 0);
    for (const auto& sample : run.records["frequency"]) {
      ASSERT_GT(sample.at("frequency_hz"), 49.1);
    }
  }
}

/// Three units with constant outputs near their minimum trip 50 ms after each step in turn.
bool is_reclose_needed_after_a_step(std::uint64_t seed) {
  const auto simulate_losses = [&](double duration_s, std::string_view step) {
    return simulate_scenario(parse_scenario(fmt::format(R"(
grid = {{substations = 20, zones = 2, feeders = 100, contingencies = 10}}
system = {{controllers = 3, telemetry_per_s = 1000}}
seed = {}
duration_s = {}
step = [
  {{at_s = 1, action = "trip", contingencies = [0, 2, 5]}},
  {{at_s = 5, action = "restore"}},
  {}
])",
                                                        seed, duration_s, step)));
  };
  SimulatedRun restoration = simulate_losses(22, "");
  double previous_s = 0;
  int tried_step_count = 0;
  for (const double close_s : list_close_times_s(restoration)) {
    if (close_s < std::exchange(previous_s, close_s) + 1 || close_s > 21) {
      continue;
    }
    ++tried_step_count;
    SimulatedRun run = simulate_losses(
        close_s + 8, fmt::format(R"({{at_s = {}, action = "trip", contingencies = [4, 5, 6]}})",
                                 close_s + 0.05));
    if (run.findings.rules["P9 no reclose"].violated > 0) {
      return true;
    }
  }
  EXPECT_GT(tried_step_count, 0);
  return false;
}

class FrozenUnitMeters : public testing::TestWithParam<std::uint64_t> {};

TEST_P(FrozenUnitMeters, UnitsThatTripDuringAStepNeedNoReclose) {
  EXPECT_FALSE(is_reclose_needed_after_a_step(GetParam()));
}

INSTANTIATE_TEST_SUITE_P(Seeds, FrozenUnitMeters, testing::Range<std::uint64_t>(5, 11));

// A step is about 30 MW, which the cold-load pickup of a feeder of over 20 MW soon exceeds.
TEST(SteppedRestoration, OneRequestClosesEveryFeederThatFitsAStepAndTripsNoStage) {
  auto run = simulate_restoration(240);
  expect_no_stage(run);
  std::map<FeederId, double> open_mw;
  for (const auto& command : run.records["breakers"]) {
    if (command.at("command") == "trip") {
      open_mw.emplace(command.at("feeder"), command.at("load_mw"));
    } else {
      open_mw.erase(command.at("feeder").get<FeederId>());
    }
  }
  EXPECT_GT(count_operations(run, "command", "close"), 10);
  EXPECT_THAT(open_mw, testing::Each(testing::Pair(testing::_, testing::Gt(20))));
}

TEST(SteppedRestoration, NewLeaderCountsTheStepOfTheOldOne) {
  auto run = simulate_restoration(25, R"({at_s = 7.6, action = "kill", nodes = ["leader"]},)");
  expect_no_stage(run);
  EXPECT_THAT(list_close_times_s(run), testing::Contains(testing::Gt(12)));
}

// The table of the first step activates at 8 s.
TEST(SteppedRestoration, LossAtAnyPhaseOfAStepTripsNoStage) {
  for (const double loss_at_s : {7.9, 7.99, 8.05, 8.2, 9.0, 10.1, 12.3, 20.5}) {
    SCOPED_TRACE(loss_at_s);
    auto run = simulate_restoration(
        loss_at_s + 8,
        fmt::format(R"({{at_s = {}, action = "trip", contingencies = [0]}},)", loss_at_s));
    expect_no_stage(run);
    if (loss_at_s >= 8.2) {
      EXPECT_THAT(list_close_times_s(run), testing::Contains(testing::Lt(loss_at_s)));
    }
  }
}

using SteppedRestorationSeeds = testing::TestWithParam<std::tuple<FaultMix, std::uint64_t>>;

TEST_P(SteppedRestorationSeeds, KeepEveryPromise) {
  const auto [mix, seed] = GetParam();
  Scenario scenario = parse_scenario(generate_scenario(seed, mix));
  scenario.is_pickup_dispatched = false;
  SimulatedRun run = simulate_scenario(scenario);
  EXPECT_THAT(run.findings.violations, testing::IsEmpty());
  EXPECT_GT(count_operations(run, "command", "close"), 0);
}

INSTANTIATE_TEST_SUITE_P(Simulation, SteppedRestorationSeeds,
                         testing::Combine(testing::Values(FaultMix::broad, FaultMix::focused),
                                          testing::Range<std::uint64_t>(1, 6)));

TEST(SteppedRestoration, FeederThatIsLargerThanAStepTripsNoStage) {
  SimulatedRun run = simulate_scenario(parse_scenario(R"(
duration_s = 20
grid = {substations = 8, zones = 2, feeders = 8, contingencies = 4, dispatched_pickup = false}
system = {controllers = 3, telemetry_per_s = 500}
step = [
  {at_s = 1, action = "trip", contingencies = [0]},
  {at_s = 5, action = "restore", repeat = false},
])"));
  const std::int64_t restored_at_us = run.records["steps"].at(1).at("time_us");
  for (const auto& command : run.records["breakers"]) {
    ASSERT_TRUE(command.at("time_us") > restored_at_us || command.at("cause") == "table");
  }
  EXPECT_GT(count_operations(run, "command", "trip"), 0);
  EXPECT_EQ(count_operations(run, "cause", "underfrequency"), 0);
}

}  // namespace
}  // namespace ras::sim::deterministic
