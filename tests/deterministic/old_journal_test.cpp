#include <gtest/gtest.h>

#include "tests/deterministic/small_scenario.hpp"

namespace ras::sim::deterministic {
namespace {

// The journal and the first position both have the feeders open, and no controller has seen them
// closed.
TEST(OldJournal, TripOnAnOldJournalIsStoredAfterAControllerOutage) {
  std::size_t trip_count = 0;
  std::size_t missing_count = 0;
  // The times cover the period in which the bays publish their positions.
  for (const double time_s : {11.1, 11.2, 11.3, 11.4, 11.5}) {
    SimulatedRun run = simulate_small_scenario(fmt::format(R"(
duration_s = 16
step = [
  {{at_s = 1, action = "trip", contingencies = [0]}},
  {{at_s = 3, action = "snapshot_disk", nodes = ["substations"]}},
  {{at_s = 5, action = "close_by_hand"}},
  {{at_s = 10, action = "kill", nodes = ["substations", "controllers"]}},
  {{at_s = {}, action = "restart", nodes = ["substations"], disk = "old"}},
  {{at_s = {}, action = "trip", contingencies = [0]}},
  {{at_s = 13, action = "restart", nodes = ["controllers"]}},
])",
                                                           time_s, time_s + 0.1));
    trip_count += run.findings.rules["P7 complete history"].checked;
    missing_count += run.findings.rules["P7 complete history"].violated;
  }
  ASSERT_GT(trip_count, 0);
  EXPECT_EQ(missing_count, 0);
}

// The controllers run, and see the feeders open for only about 2 s.
TEST(OldJournal, TripOnAnOldJournalIsStoredIfACrewClosesTheFeederAtOnce) {
  std::size_t missing_count = 0;
  for (const double time_s : {11.1, 11.2, 11.3, 11.4, 11.5}) {
    SimulatedRun run = simulate_small_scenario(fmt::format(R"(
duration_s = 16
step = [
  {{at_s = 1, action = "trip", contingencies = [0]}},
  {{at_s = 3, action = "snapshot_disk", nodes = ["substations"]}},
  {{at_s = 5, action = "close_by_hand"}},
  {{at_s = {}, action = "restart", nodes = ["substations"], disk = "old"}},
  {{at_s = {}, action = "trip", contingencies = [0]}},
  {{at_s = 13.6, action = "close_by_hand"}},
])",
                                                           time_s, time_s + 0.1));
    ASSERT_GT(run.findings.rules["P7 complete history"].checked, 0);
    missing_count += run.findings.rules["P7 complete history"].violated;
  }
  EXPECT_EQ(missing_count, 0);
}

}  // namespace
}  // namespace ras::sim::deterministic
