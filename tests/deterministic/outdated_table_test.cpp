#include "tests/deterministic/small_scenario.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras::sim::deterministic {
namespace {

// A load step gives the table too little load, as lost telemetry does in broad seed 70000092.
TEST(OutdatedTable, MakeupRelievesAnOverloadThatTheTableDidNotForesee) {
  SimulatedRun run = simulate_small_scenario(R"(
duration_s = 10
seed = 70000092
step = [
  {at_s = 3, action = "step_load", percent = 5},
  {at_s = 4.5, action = "trip", contingencies = [9]},
])");
  const double loading_percent = run.records["physics"].at(0).at("max_loading_percent");
  EXPECT_KNOWN_BUG(loading_percent <= 100);
}

}  // namespace
}  // namespace ras::sim::deterministic
