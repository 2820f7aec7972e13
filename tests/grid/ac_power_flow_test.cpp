#include "grid/ac/ac_power_flow.hpp"

#include <gmock/gmock.h>

#include <fstream>

#include "grid/ac_data.hpp"
#include "grid/grid_file.hpp"
#include "grid/import/case_import.hpp"
#include "tests/support/temporary_directory.hpp"

namespace ras {
namespace {

/// It has taps, a phase shift, both kinds of shunt, a load of Mvar alone, a unit at its reactive
/// limit and one at a load bus.
constexpr std::string_view five_bus_case = R"(
function mpc = five
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [
  1 3   0  0 0  0 1 1 0 220 1 1.1 0.9;
  2 2  20 10 0  0 1 1 0 220 1 1.1 0.9;
  3 1 150 70 4 15 1 1 0 220 1 1.1 0.9;
  4 1  90 35 0  0 1 1 0 110 1 1.1 0.9;
  5 1   0  8 0 -5 1 1 0 110 1 1.1 0.9;
];
mpc.gen = [
  1 160 0 300 -300 1.04 100 1 400 0;
  2 100 0  25  -25 1.03 100 1 200 0;
  5  10 3  20  -20 1.00 100 1  20 0;
];
mpc.branch = [
  1 2 0.010 0.06 0.05 300 0 0 0    0 1;
  1 3 0.020 0.10 0.08 300 0 0 0    0 1;
  2 3 0.015 0.08 0.06 300 0 0 0    0 1;
  3 4 0.002 0.09 0    300 0 0 0.97 0 1;
  2 5 0.002 0.12 0    300 0 0 1.02 3 1;
  4 5 0.030 0.11 0.01 300 0 0 0    0 1;
];
)";

GridModel import_five_bus_case() {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "five.m";
  std::ofstream(path) << five_bus_case;
  return parse_grid(format_grid(import_case(path, {.feeder_count = 0}).model), "five.json");
}

class AcPowerFlowTest : public testing::Test {
 protected:
  GridModel model = import_five_bus_case();
  AcPowerFlow power_flow{model};
  AcInputs inputs{model, Topology(model), get_nominal_loads(model), get_nominal_setpoints(model)};
};

// The expected values are from MATPOWER's runpf with pf.enforce_q_lims.
TEST_F(AcPowerFlowTest, AgreesWithMatpower) {
  const AcSolution solution = power_flow.solve(inputs).value();
  const std::vector<double> voltages_pu = {1.04, 1.01101, 0.96179, 0.95899, 0.97383};
  for (BusIndex bus = 0; bus < voltages_pu.size(); ++bus) {
    EXPECT_NEAR(solution.get_voltage_pu(bus), voltages_pu[bus], 2e-5) << bus;
  }
  const std::vector<Complex> flows_mva = {{47.738, 40.052}, {111.751, 59.567}, {100.975, 43.708},
                                          {54.144, 36.006}, {26.383, 14.325},  {-35.942, -2.864}};
  for (std::size_t branch = 0; branch < flows_mva.size(); ++branch) {
    EXPECT_LT(std::abs(solution.flows_mva[branch][0] - flows_mva[branch]), 0.01) << branch;
  }
  EXPECT_FALSE(solution.holds_voltage[1]);
  EXPECT_DOUBLE_EQ(solution.generation_mvar[1], 25);
}

TEST_F(AcPowerFlowTest, ReliefAgreesWithFiniteDifferences) {
  const AcSolution solution = power_flow.solve(inputs).value();
  for (const BusIndex bus : {1, 2, 3}) {
    const auto solve_after_shed = [&](double shed_mw) {
      AcInputs changed = inputs;
      changed.bus_load_mw[bus] -= shed_mw;
      return power_flow.solve(changed, &solution).value();
    };
    const AcSolution before = solve_after_shed(-2);
    const AcSolution after = solve_after_shed(2);
    for (std::uint32_t branch = 0; branch < model.branches.size(); ++branch) {
      EXPECT_NEAR(power_flow.compute_branch_relief(inputs, solution, branch)[bus],
                  (before.get_apparent_mva(branch) - after.get_apparent_mva(branch)) / 4, 0.003);
    }
    EXPECT_NEAR(power_flow.compute_voltage_relief(inputs, solution, 3)[bus],
                (after.get_voltage_pu(3) - before.get_voltage_pu(3)) / 4, 5e-6);
  }
}

TEST_F(AcPowerFlowTest, SolvesAGridWithAPhaseShifterOfLowReactance) {
  constexpr double shift_rad = 0.262;
  model.branches[4].reactance_pu = 1e-4;
  model.branches[4].phase_shift_rad = shift_rad;
  auto data = std::make_shared<AcData>(*model.ac);
  data->branches[4].resistance_pu = 2e-5;
  data->branches[4].tap_ratio = 1;
  model.ac = data;
  const AcSolution solution = AcPowerFlow(model).solve(inputs).value();
  EXPECT_NEAR(std::arg(solution.voltages_pu[1] / solution.voltages_pu[4]), shift_rad, 1e-3);
  EXPECT_LT(solution.get_apparent_mva(4), 100);
}

TEST_F(AcPowerFlowTest, FindsNoSolutionBeyondTheTransferLimit) {
  inputs.bus_load_mw[3] = 600;
  EXPECT_FALSE(power_flow.solve(inputs));
}

TEST_F(AcPowerFlowTest, FindsNoSolutionOnceNoUnitHoldsAVoltage) {
  inputs.generator_service[0] = 0;
  EXPECT_FALSE(power_flow.solve(inputs));
}

TEST_F(AcPowerFlowTest, LeavesOutABusThatIsCutOff) {
  inputs.branch_service[3] = inputs.branch_service[5] = 0;
  const AcSolution solution = power_flow.solve(inputs).value();
  EXPECT_EQ(solution.get_voltage_pu(3), 0);
  EXPECT_NEAR(solution.slack_mw, -90, 4);
}

}  // namespace
}  // namespace ras
