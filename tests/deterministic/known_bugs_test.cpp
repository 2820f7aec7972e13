// Open bugs that random seeds have found, each reduced to its cause.

#include "tests/support/known_bugs.hpp"

#include <fmt/format.h>

#include "sim/deterministic/simulation.hpp"

namespace ras::sim::deterministic {
namespace {

constexpr std::string_view small_system = R"(
grid = {substations = 20, zones = 2, feeders = 100, contingencies = 10}
system = {controllers = 3, telemetry_per_s = 1000})";

std::size_t count_violations(std::string_view rule, std::string_view scenario,
                             std::string_view system = small_system) {
  SimulatedRun run = simulate_scenario(parse_scenario(fmt::format("{}{}", system, scenario)));
  EXPECT_GT(run.findings.rules[rule].checked, 0);
  return run.findings.rules[rule].violated;
}

// A site that is cut off from the tables names an old version. The other site hears of that event
// after 80 ms, and sends the top-up for its own event in the repeat at 160 ms.
TEST(KnownBug, TopUpForSimultaneousEventsOnTwoVersionsTripsOnTime) {
  EXPECT_KNOWN_BUG(count_violations("P2 trip deadline", R"(
duration_s = 16
seed = 40000397
network = {extreme_delay_percent = 100}
step = [
  {at_s = 1.24, action = "set_settings", zone_priorities = "reverse"},
  {at_s = 2.011, action = "trip", contingencies = [9]},
  {at_s = 8.011, action = "partition", nodes = ["all"], from = ["zone:0"], one_way = true},
  {at_s = 8.115, action = "trip", contingencies = [3]},
  {at_s = 12.554, action = "trip", contingencies = [4, 1], offsets_ms = [0, 0.5]},
])") == 0);
}

// The first event opens nothing, so only its detectors would report it. It gives the second event
// its version, which the history cannot derive without it.
TEST(LostEvent, HistoryHasTheVersionThatALostEventChose) {
  EXPECT_TRUE(count_violations("P1 recorded version", R"(
duration_s = 16
seed = 52000342
step = [
  {at_s = 1, action = "trip", contingencies = [0]},
  {at_s = 7.85, action = "kill", nodes = "controllers"},
  {at_s = 7.98, action = "trip", contingencies = [7, 2], offsets_ms = [0, 30]},
  {at_s = 8.8, action = "kill", nodes = "detectors"},
  {at_s = 9, action = "restart", nodes = "down"},
])") == 0);
}

// The controllers hear neither the loss of 173 MW in the zone nor the trips there. They take the
// difference for targets that stayed closed, and make up 221 MW.
TEST(KnownBug, MakeupForAnUnreportedLossInASilentZoneStaysWithinTheEntry) {
  EXPECT_KNOWN_BUG(count_violations("P5 make-up bound", R"(
duration_s = 9
seed = 40000185
network = {loss_percent = 1, loss_burst_ms = 100, extreme_delay_percent = 100}
step = [
  {at_s = 0.1, action = "set_settings", zone_priorities = "reverse"},
  {at_s = 3.848, action = "partition", nodes = ["zone:4"], from = ["all"], one_way = true},
  {at_s = 3.928, action = "trip", contingencies = [5, 0, 2], offsets_ms = [0, 3, 4]},
])",
                                    R"(
grid = {substations = 60, zones = 6, feeders = 300, contingencies = 24}
system = {controllers = 5, telemetry_per_s = 3000})") == 0);
}

}  // namespace
}  // namespace ras::sim::deterministic
