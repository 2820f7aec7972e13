#include <gmock/gmock.h>

#include "sim/deterministic/simulation.hpp"

namespace ras::sim::deterministic {
namespace {

TEST(Restoration, LossJustBeforeARecloseLeavesNoOverload) {
  auto result = simulate_scenario(parse_scenario(R"(
duration_s = 14
grid = {substations = 60, zones = 6, feeders = 300, contingencies = 20}
system = {telemetry_per_s = 1500}
step = [
  {at_s = 1, action = "trip", contingencies = [0]},
  {at_s = 5, action = "restore"},
  {at_s = 7.995, action = "trip", contingencies = [8]},
])"));
  const double loading_percent = result.records["frequency"].back().at("max_loading_percent");
  EXPECT_LE(loading_percent, 100);
  EXPECT_THAT(result.findings.violations, testing::IsEmpty());
}

}  // namespace
}  // namespace ras::sim::deterministic
