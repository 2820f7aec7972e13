#include <rapidcheck.h>

#include <numeric>

#include "arming/analysis/entry_physics.hpp"
#include "arming/network/outage_model.hpp"
#include "arming/optimization/covering_lp.hpp"
#include "tests/arming/arming_fixture.hpp"

namespace ras {
namespace {

TEST(CoveringLp, FindsTheOptimumAfterEachRow) {
  CoveringLp program(Eigen::Vector3d(1, 2, 3), Eigen::Vector3d(4, 4, 10), 100);
  program.add_row(Eigen::Vector3d(1, 1, 1), 6);
  program.solve();
  EXPECT_TRUE(program.get_values().isApprox(Eigen::Vector3d(4, 2, 0)));

  // The cheapest variable now does harm.
  program.add_row(Eigen::Vector3d(-1, 0, 0.5), 0.5);
  program.solve();
  EXPECT_TRUE(program.get_values().isApprox(Eigen::Vector3d(1.0 / 3, 4, 5.0 / 3)));
  EXPECT_TRUE(program.is_binding(0) && program.is_binding(1));
  EXPECT_EQ(program.get_total_shortfall(), 0);
}

TEST(CoveringLp, LeavesAShortfallWhereReliefCostsMoreThanThePenalty) {
  CoveringLp program(Eigen::Vector2d(1, 1), Eigen::Vector2d(2, 1000), 10);
  program.add_row(Eigen::Vector2d(0.5, 0.01), 3);
  program.solve();
  EXPECT_TRUE(program.get_values().isApprox(Eigen::Vector2d(2, 0)));
  EXPECT_NEAR(program.get_total_shortfall(), 2, 1e-9);
}

TEST(CoveringLp, CostsNoMoreThanAnyPointOfALattice) {
  EXPECT_TRUE(rc::check([] {
    const auto draw_value = [] {
      return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(-4, 9)) / 4.0;
    };
    const Eigen::Vector3d costs = Eigen::Vector3d::NullaryExpr(draw_value).array() + 1.25;
    const Eigen::Matrix3d rows = Eigen::Matrix3d::NullaryExpr(draw_value);
    const Eigen::Vector3d requirements = 3 * Eigen::Vector3d::NullaryExpr(draw_value).eval();
    CoveringLp program(costs, Eigen::Vector3d::Constant(2), 20);
    for (int row = 0; row < 3; ++row) {
      program.add_row(rows.row(row), requirements[row]);
      program.solve();
    }
    const auto compute_cost = [&](const Eigen::Vector3d& values) {
      return costs.dot(values) + 20 * (requirements - rows * values).cwiseMax(0).sum();
    };
    const Eigen::Vector3d optimum = program.get_values();
    RC_ASSERT(optimum.minCoeff() > -1e-6 && optimum.maxCoeff() < 2 + 1e-6);
    for (int point = 0; point < 9 * 9 * 9; ++point) {
      const Eigen::Vector3i steps(point % 9, point / 9 % 9, point / 81);
      RC_ASSERT(compute_cost(optimum) <= compute_cost(steps.cast<double>() / 4) + 1e-4);
    }
  }));
}

TEST(CaseList, RoundTripsSetsOfEverySize) {
  const std::vector<ContingencySet> cases = {{}, {0}, {999}, {0, 1}, {0, 1, 2}, {7, 500, 999}};
  EXPECT_TRUE(CaseList({cases.rbegin(), cases.rend()}).list_cases() == cases);
}

using Compensation = ArmingTest;

TEST_F(Compensation, MatchesAFullPowerFlowForEveryCase) {
  const ComputedTable computed = compute();
  const OperatingPoint point = make_operating_point(model, computed.details);
  const PowerFlow power_flow(model, point.topology);
  const OutageModel outages(model, power_flow, point,
                            power_flow.solve(point.feeder_mw, point.generator_mw), settings, {});
  FlowVector flows;
  for (const Contingencies& ids : list_all_cases()) {
    const std::vector<FeederId> entry = list_entry(computed, ids);
    FlowVector effect = outages.make_zero_vector();
    std::vector<BusInjection> injections;
    injections.reserve(entry.size());
    for (const FeederId feeder : entry) {
      injections.push_back({model.feeders[feeder].bus, point.feeder_mw[feeder]});
    }
    outages.get_sensitivities().add_effect(injections, effect);
    ContingencySet contingencies;
    std::ranges::for_each(ids, [&](ContingencyId id) { contingencies.insert(id); });
    Outage(outages, contingencies).compute_flows(effect, flows);
    const FlowSolution expected =
        EntryPhysics(model, computed.details, ids).solve_after_shed(entry);
    for (std::uint32_t index = 0; index < flows.size(); ++index) {
      const MonitoredBranch& monitored = outages.get_monitored({index});
      ASSERT_NEAR(flows[index], expected.branch_flow_mw[monitored.branch] / monitored.limit_mw,
                  1e-4);
    }
  }
}

TEST_F(Compensation, RowsAndBlocksMatchThePowerFlowAlsoWithIslands) {
  Topology topology(model);
  for (std::size_t branch = 0; branch < model.branches.size(); branch += 3) {
    topology.branches[branch] = false;
  }
  const PowerFlow power_flow(model, topology);
  ASSERT_GT(power_flow.get_island_count(), 1);
  std::vector<std::uint32_t> rows(model.branches.size());
  std::iota(rows.begin(), rows.end(), 0);
  const ShedSensitivities sensitivities(model, power_flow, rows);
  RowBlock block;
  for (const std::uint32_t row : rows) {
    const std::size_t offset = row % row_block_size;
    if (offset == 0) {
      sensitivities.compute_block({&rows[row], std::min(row_block_size, rows.size() - row)}, 2,
                                  block);
    }
    const std::vector<double> expected = power_flow.compute_ptdf_row(row);
    for (BusIndex bus = 0; bus < expected.size(); ++bus) {
      ASSERT_NEAR(sensitivities.get_row(row)[bus], expected[bus], 1e-6);
      ASSERT_NEAR(block(Eigen::Index(offset), bus), 2 * expected[bus], 1e-5);
    }
  }
}

}  // namespace
}  // namespace ras
