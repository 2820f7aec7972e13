#include <fmt/format.h>
#include <gmock/gmock.h>

#include "tests/deterministic/small_scenario.hpp"

namespace ras::sim::deterministic {
namespace {

// Detector A of each site lacks the newest table, so the two report different versions. The audit
// excuses a paused substation, so the test reads the trips themselves.
TEST(Stall, PausedSubstationsTripOnTheVersionOfTheOthers) {
  // The second pause starts between the arrivals of the two reports at some substations.
  for (const double pause_at_s : {4.49, 4.512}) {
    SimulatedRun run = simulate_scenario(parse_scenario(fmt::format(R"(
duration_s = 7
grid = {{ substations = 60, zones = 6, feeders = 300, contingencies = 20 }}
system = {{ telemetry_per_s = 1500 }}
step = [
  {{ at_s = 1.5, action = "partition", nodes = "detectors:A", from = ["controllers", "detectors"] }},
  {{ at_s = 4.5, action = "trip", select = "largest" }},
  {{ at_s = {}, action = "pause", nodes = "substations:50%" }},
  {{ at_s = 4.65, action = "resume", nodes = "down" }},
])",
                                                                    pause_at_s)));
    std::set<Version> versions;
    for (const nlohmann::json& trip : run.records["breakers"]) {
      if (trip.value("cause", "") == "table") {
        versions.insert(trip.at("version").get<Version>());
      }
    }
    EXPECT_THAT(versions, testing::SizeIs(1)) << pause_at_s;
  }
}

// The table changes between the two events. A substation that hears the second one first trips
// early, and is then paused until both have expired.
TEST(Stall, SubstationsPausedAfterAnEarlyTripRecordTheVersionThatWins) {
  int early_run_count = 0;
  for (int seed = 1; seed <= 12; ++seed) {
    SimulatedRun run = simulate_small_scenario(fmt::format(R"(
duration_s = 7
seed = {}
network = {{delay_ms = [5, 80], extreme_delay_percent = 100, loss_percent = 0}}
step = [
  {{at_s = 3.985, action = "trip", contingencies = [1, 0], offsets_ms = [0, 25]}},
  {{at_s = 4.03, action = "pause", nodes = "substations"}},
  {{at_s = 4.6, action = "resume", nodes = "down"}},
])",
                                                           seed));
    const nlohmann::json& version = run.records["episodes"].at(0).at("version");
    early_run_count += std::ranges::any_of(run.records["breakers"],
                                           [&](const auto& trip) {
                                             return trip.value("cause", "") == "table" &&
                                                    trip.at("version") != version;
                                           })
                           ? 1
                           : 0;
    EXPECT_FALSE(has_raised_alarm(run, "mixed_versions")) << seed;
  }
  EXPECT_GT(early_run_count, 0);
}

}  // namespace
}  // namespace ras::sim::deterministic
