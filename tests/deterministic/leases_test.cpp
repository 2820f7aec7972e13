// What waits for a hold while tables are late, the leader is dead or a site is silent, and how soon
// a table follows a change.

#include <gmock/gmock.h>

#include "tests/deterministic/small_scenario.hpp"

namespace ras::sim::deterministic {
namespace {

using testing::IsEmpty;

/// The share of the shed load whose command came over 5 ms after the longest path's delay.
double measure_waiting_share(std::string_view fault_steps, double loss_at_s) {
  SimulatedRun run = simulate_small_scenario(fmt::format(R"(
duration_s = {}
network = {{delay_ms = [5, 20], loss_percent = 0}}
step = [{} {{at_s = {}, action = "trip", contingencies = [0]}}])",
                                                         loss_at_s + 4, fault_steps, loss_at_s));
  EXPECT_THAT(run.findings.violations, IsEmpty());
  const std::int64_t voted_at_us = run.records["detections"].at(0).at("vote_time_us");
  double shed_mw = 0;
  double waiting_mw = 0;
  for (const auto& command : run.records["breakers"]) {
    const double load_mw = command.at("operated") ? command.at("load_mw").get<double>() : 0;
    shed_mw += load_mw;
    waiting_mw += command.at("time_us") > voted_at_us + 25'000 ? load_mw : 0;
  }
  return waiting_mw / shed_mw;
}

TEST(Leases, NothingWaitsAfterTheLeadersDeath) {
  for (const double loss_at_s : {3.5, 4.2, 4.8, 5.5}) {
    EXPECT_EQ(
        measure_waiting_share(R"({at_s = 2.5, action = "kill", nodes = "leader"},)", loss_at_s), 0)
        << loss_at_s;
  }
}

TEST(Leases, NothingWaitsWhileTablesAreSkipped) {
  // With under a tenth of the substations heard, no table is computed.
  EXPECT_EQ(measure_waiting_share(R"(
  {at_s = 1.2, action = "partition", nodes = "substations", from = "controllers", one_way = true},)",
                                  6.5),
            0);
}

TEST(Leases, MostOfTheShedDoesNotWaitForASilentSite) {
  EXPECT_LT(measure_waiting_share(
                R"({at_s = 1, action = "kill", nodes = ["detector:4", "detector:5"]},)", 20.5),
            0.15);
}

TEST(Leases, SilentSiteThatNamesAnOldTableMixesNoVersions) {
  for (const int offset_ms : {2, 30, 70}) {
    SimulatedRun run = simulate_small_scenario(fmt::format(R"(
duration_s = 12
network = {{delay_ms = [5, 80], extreme_delay_percent = 100, loss_percent = 0}}
step = [
  {{at_s = 1.5, action = "partition", nodes = ["detector:0", "detector:1"], from = ["controllers", "detectors"]}},
  {{at_s = 2, action = "set_settings", zone_priorities = "reverse"}},
  {{at_s = 8.5, action = "trip", contingencies = [0, 1], offsets_ms = [0, {}]}},
])",
                                                           offset_ms));
    EXPECT_THAT(run.findings.violations, IsEmpty());
    EXPECT_THAT(run.findings.rules.at("P1 one version").excused, IsEmpty());
    EXPECT_FALSE(has_raised_alarm(run, "mixed_versions"));
  }
}

TEST(UrgentTable, ProtectedFeederIsSparedOneSecondAfterTheSetting) {
  const auto list_tripped_feeders = [](std::string_view steps, double loss_at_s) {
    SimulatedRun run = simulate_small_scenario(fmt::format(
        "duration_s = 10\nstep = [{} {{at_s = {}, action = 'trip', contingencies = [0]}}]", steps,
        loss_at_s));
    EXPECT_THAT(run.findings.violations, IsEmpty());
    std::vector<FeederId> feeders;
    for (const auto& command : run.records["breakers"]) {
      feeders.push_back(command.at("feeder"));
    }
    return feeders;
  };
  const FeederId feeder = list_tripped_feeders("", 3).at(0);
  for (int phase_ms = 0; phase_ms < 2000; phase_ms += 250) {
    const double changed_at_s = 2 + phase_ms / 1000.0;
    EXPECT_THAT(list_tripped_feeders(
                    fmt::format("{{at_s = {}, action = 'set_settings', protected_feeders = [{}]}},",
                                changed_at_s, feeder),
                    changed_at_s + 1),
                testing::AllOf(testing::Not(IsEmpty()), testing::Not(testing::Contains(feeder))))
        << phase_ms;
  }
}

TEST(UrgentTable, SubstationsThatHaveMissedItTripOnTime) {
  SimulatedRun run = simulate_small_scenario(R"(
duration_s = 10
network = {delay_ms = [70, 80], loss_percent = 0}
step = [
  {at_s = 2, action = "partition", nodes = "controllers", from = "substations", one_way = true},
  {at_s = 2, action = "step_load", percent = 3},
  {at_s = 3.3, action = "trip", contingencies = [0]},
])");
  const std::int64_t detected_at_us = run.records["detections"].at(0).at("time_us");
  ASSERT_THAT(run.records["breakers"], testing::Not(IsEmpty()));
  for (const auto& command : run.records["breakers"]) {
    EXPECT_LE(command.at("time_us"), detected_at_us + 100'000);
  }
}

}  // namespace
}  // namespace ras::sim::deterministic
