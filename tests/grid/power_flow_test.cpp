#include "grid/power_flow.hpp"

#include <gmock/gmock.h>

#include "tests/grid/triangle_grid.hpp"

namespace ras {
namespace {

auto is_near(const std::vector<double>& expected) {
  return testing::Pointwise(testing::DoubleNear(1e-9), expected);
}

class PowerFlowTest : public testing::Test {
 protected:
  FlowSolution solve() const {
    return PowerFlow(model_, topology_)
        .solve(get_nominal_loads(model_), get_nominal_setpoints(model_));
  }

  GridModel model_ = make_triangle_grid();
  Topology topology_{model_};
};

TEST_F(PowerFlowTest, SplitsFlowInInverseProportionToReactance) {
  EXPECT_THAT(solve().branch_flow_mw, is_near({30, 60, 30, 30}));
  EXPECT_NEAR(compute_max_loading_percent(model_, solve().branch_flow_mw), 60, 1e-9);
}

TEST_F(PowerFlowTest, SharesAnImbalanceByParticipation) {
  model_.feeders[0].load_mw += 40;
  EXPECT_THAT(solve().generator_output_mw, is_near({120, 10}));
  topology_.set_in_service(model_.contingencies[1], false);
  EXPECT_THAT(solve().generator_output_mw, is_near({0, 130}));
}

TEST_F(PowerFlowTest, PhaseShifterDrivesALoopFlow) {
  model_.branches[1].phase_shift_rad = 0.03;
  EXPECT_THAT(solve().branch_flow_mw, is_near({40, 50, 40, 30}));
}

TEST_F(PowerFlowTest, AcceptsASeriesCapacitor) {
  model_.branches[0].reactance_pu = -0.05;
  EXPECT_THAT(solve().branch_flow_mw, is_near({60, 30, 60, 30}));
}

TEST_F(PowerFlowTest, IslandWithNoGeneratorIsDeEnergized) {
  topology_.branches[3] = false;
  const PowerFlow power_flow(model_, topology_);
  EXPECT_EQ(power_flow.get_island_count(), 2);
  EXPECT_EQ(power_flow.get_island(3), 1);
  EXPECT_FALSE(power_flow.is_energized(3));
  EXPECT_THAT(solve().generator_output_mw, is_near({67.5, -7.5}));
}

TEST_F(PowerFlowTest, EachIslandBalancesItself) {
  topology_.branches[0] = topology_.branches[1] = false;
  EXPECT_THAT(solve().generator_output_mw, is_near({0, 90}));
  EXPECT_THAT(solve().branch_flow_mw, is_near({0, 0, 90, 30}));
}

TEST_F(PowerFlowTest, PtdfRowsAndColumnsPredictAShed) {
  const PowerFlow power_flow(model_, topology_);
  const std::vector<double> before_mw = solve().branch_flow_mw;
  model_.feeders[1].load_mw -= 1;
  const std::vector<double> after_mw = solve().branch_flow_mw;
  for (std::uint32_t branch = 0; branch < before_mw.size(); ++branch) {
    const double change_mw = after_mw[branch] - before_mw[branch];
    EXPECT_NEAR(power_flow.compute_ptdf_column(3)[branch], change_mw, 1e-9);
    EXPECT_NEAR(power_flow.compute_ptdf_row(branch)[3], change_mw, 1e-9);
  }
}

TEST_F(PowerFlowTest, LodfMovesTheFlowToTheParallelPathAndDetectsABridge) {
  const PowerFlow power_flow(model_, topology_);
  EXPECT_THAT(power_flow.compute_lodf_column(1), testing::Optional(is_near({1, -1, 1, 0})));
  EXPECT_EQ(power_flow.compute_lodf_column(3), std::nullopt);
}

}  // namespace
}  // namespace ras
