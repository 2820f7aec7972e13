#include <fmt/core.h>
#include <gmock/gmock.h>

#include "sim/deterministic/simulation.hpp"
#include "sim/physics/grid_generator.hpp"

namespace ras::sim::deterministic {
namespace {

TEST(LineEnds, TheToEndAloneShedsWithOneRelayStuckAndTheFromEndDown) {
  const GridModel grid = generate_grid({20, 2, 100, 10}, 1);
  const auto line =
      std::ranges::find(grid.contingencies, ContingencyKind::line, &Contingency::kind);
  SimulatedRun run = simulate_scenario(parse_scenario(fmt::format(
      R"(
duration_s = 3
grid = {{ substations = 20, zones = 2, feeders = 100, contingencies = 10 }}
expect = {{ min_events = 1, min_largest_event_trips = 1 }}
step = [
  {{ at_s = 0.5, action = "kill", nodes = ["detector:{1}", "detector:{2}"] }},
  {{ at_s = 0.5, action = "fail_relay", contingencies = [{0}], relay = 3, kind = "stuck" }},
  {{ at_s = 1, action = "trip", contingencies = [{0}], mode = "to_end" }},
])",
      line - grid.contingencies.begin(), 2 * line->detector_site, 2 * line->detector_site + 1)));
  EXPECT_TRUE(run.findings.violations.empty());
  EXPECT_EQ(run.records["detections"].at(0)["detector_sites"],
            nlohmann::json::array({line->remote_detector_site.value_or(0)}));
  EXPECT_EQ(run.records["breakers"].at(0)["cause"], "table");
}

}  // namespace
}  // namespace ras::sim::deterministic
