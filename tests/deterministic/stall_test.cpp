#include <fmt/format.h>
#include <gmock/gmock.h>

#include "sim/deterministic/simulation.hpp"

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

}  // namespace
}  // namespace ras::sim::deterministic
