// Known issues that one short scenario shows in the plant's records.

#include <gmock/gmock.h>

#include "tests/deterministic/small_scenario.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras::sim::deterministic {
namespace {

/// The plant's records of the commands that have opened a feeder for this cause.
std::vector<nlohmann::json> list_trips_by_cause(SimulatedRun& run, std::string_view cause) {
  std::vector<nlohmann::json> trips;
  std::ranges::copy_if(run.records["breakers"], std::back_inserter(trips), [&](const auto& record) {
    return record.at("command") == "trip" && record.at("operated") == true &&
           record.at("cause") == cause;
  });
  return trips;
}

TEST(KnownLimit, TripOfASubstationThatDiesBeforeItsConfirmationIsStored) {
  SimulatedRun run = simulate_small_scenario(R"(
duration_s = 12
network = {delay_ms = [10, 10]}
step = [
  {at_s = 4.5, action = "trip", contingencies = [0]},
  {at_s = 4.54, action = "power_loss", nodes = "substations"},
  {at_s = 6, action = "restart", nodes = "down"},
])");
  const std::size_t trip_count = list_trips_by_cause(run, "table").size();
  ASSERT_GT(trip_count, 0);
  EXPECT_KNOWN_BUG(run.records["episodes"].at(0).at("tripped_feeders").size() == trip_count);
}

TEST(KnownLimit, LossWhoseDetectorsDieUnheardJustAfterItIsStored) {
  SimulatedRun run = simulate_small_scenario(R"(
duration_s = 10
step = [
  {at_s = 4.4, action = "partition", nodes = "detectors"},
  {at_s = 4.5, action = "trip", contingencies = [1]},
  {at_s = 4.515, action = "power_loss", nodes = "detectors"},
  {at_s = 5, action = "heal"},
  {at_s = 5, action = "restart", nodes = "down"},
])");
  ASSERT_EQ(run.records["detections"].size(), 1);
  EXPECT_KNOWN_BUG(run.records["episodes"].size() == 1);
}

TEST(KnownLimit, LossWhileItsDetectorsStartGetsItsEntry) {
  SimulatedRun run = simulate_small_scenario(R"(
duration_s = 8
step = [
  {at_s = 4.5, action = "restart", nodes = "detectors"},
  {at_s = 4.6, action = "trip", contingencies = [0]},
])");
  ASSERT_EQ(run.records["detections"].size(), 1);
  EXPECT_KNOWN_BUG(!list_trips_by_cause(run, "table").empty());
}

TEST(KnownLimit, LossJustAfterAStepOfTheLoadGetsTheShedOfTheNewLoad) {
  const auto compute_shed_mw = [](double trip_s) {
    SimulatedRun run = simulate_small_scenario(fmt::format(R"(
duration_s = {}
step = [
  {{at_s = 4.5, action = "step_load", percent = 5}},
  {{at_s = {}, action = "trip", contingencies = [9]}},
])",
                                                           trip_s + 2, trip_s));
    double shed_mw = 0;
    for (const nlohmann::json& trip : list_trips_by_cause(run, "table")) {
      shed_mw += trip.at("load_mw").get<double>();
    }
    return shed_mw;
  };
  EXPECT_KNOWN_BUG(compute_shed_mw(4.7) > 0.9 * compute_shed_mw(7.5));
}

TEST(KnownLimit, TargetOfASubstationThatHasJustDiedIsUnreachableInItsFirstReport) {
  SimulatedRun run = simulate_small_scenario(R"(
duration_s = 7
step = [
  {at_s = 4.45, action = "kill", nodes = "substations"},
  {at_s = 4.5, action = "trip", contingencies = [0]},
])");
  ASSERT_EQ(run.records["reports"].back().at("status"), "unreachable");
  EXPECT_KNOWN_BUG(run.records["reports"].front().at("status") == "unreachable");
}

TEST(KnownLimit, SecondLineOfAPairTripsUnitsAfterAJammedOneWasReplaced) {
  const auto compute_final_loading_percent = [](std::string_view jammed_units) {
    SimulatedRun run = simulate_scenario(parse_scenario(fmt::format(R"(
duration_s = 16
grid = {{substations = 36, zones = 6, feeders = 180, contingencies = 20, export_plants = 3, trippable_units = "all"}}
system = {{controllers = 3, telemetry_per_s = 1800}}
step = [
  {{at_s = 1, action = "jam_breakers", units = [{}]}},
  {{at_s = 8.8, action = "trip", contingencies = [28, 29], offsets_ms = [0, 1300]}},
])",
                                                                    jammed_units)));
    return run.records["frequency"].back().at("max_loading_percent").get<double>();
  };
  ASSERT_LE(compute_final_loading_percent("17"), 100);
  EXPECT_KNOWN_BUG(compute_final_loading_percent("25") <= 100);
}

}  // namespace
}  // namespace ras::sim::deterministic
