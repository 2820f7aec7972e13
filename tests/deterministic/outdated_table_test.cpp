#include <gtest/gtest.h>

#include "tests/deterministic/small_scenario.hpp"

namespace ras::sim::deterministic {
namespace {

// A load step gives the table too little load, as lost telemetry does in broad seed 70000092.
TEST(OutdatedTable, OverloadThatTheTableDidNotForeseeIsAlarmedWithinTheBound) {
  SimulatedRun run = simulate_small_scenario(R"(
duration_s = 10
seed = 70000092
step = [
  {at_s = 3, action = "step_load", percent = 5},
  {at_s = 3.6, action = "trip", contingencies = [9]},
])");
  EXPECT_LE(run.records["physics"].at(0).at("max_loading_percent").get<double>(), 103);
  EXPECT_TRUE(has_raised_alarm(run, "overload_unrelieved"));
  EXPECT_EQ(run.findings.violations, std::vector<std::string>());
}

}  // namespace
}  // namespace ras::sim::deterministic
