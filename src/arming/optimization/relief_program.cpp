#include "arming/optimization/relief_program.hpp"

#include <cmath>

#include "arming/optimization/covering_lp.hpp"

namespace ras {
namespace {

/// Far above the cost of relieving 1 MW by any useful action.
constexpr double shortfall_cost = 1e4;
constexpr double tolerance_mw = 0.01;

Eigen::VectorXd map_actions(const ReliefProblem& problem, const auto& get_value) {
  Eigen::VectorXd values(problem.actions.size());
  std::ranges::transform(problem.actions, values.data(), get_value);
  return values;
}

std::vector<double> compute_flows_mw(const GridModel& model, const PowerFlow& power_flow,
                                     const ReliefProblem& problem,
                                     const std::vector<double>& amounts_mw) {
  std::vector<double> injections_mw(model.buses.size());
  for (std::size_t index = 0; index < amounts_mw.size(); ++index) {
    injections_mw[problem.actions[index].bus] +=
        problem.actions[index].direction * amounts_mw[index];
  }
  std::vector<double> flows_mw = power_flow.compute_flow_changes(injections_mw);
  std::ranges::transform(flows_mw, problem.flows_mw, flows_mw.begin(), std::plus{});
  return flows_mw;
}

std::optional<std::uint32_t> find_worst_branch(const std::vector<double>& flows_mw,
                                               const std::vector<double>& targets_mw) {
  std::optional<std::uint32_t> worst;
  double max_excess_mw = tolerance_mw;
  for (std::uint32_t branch = 0; branch < flows_mw.size(); ++branch) {
    if (const double excess_mw = std::abs(flows_mw[branch]) - targets_mw[branch];
        excess_mw > max_excess_mw) {
      worst = branch;
      max_excess_mw = excess_mw;
    }
  }
  return worst;
}

}  // namespace

double get_relief_target_mw(double flow_mw, double limit_mw, double fraction) {
  return std::max(fraction * limit_mw, std::abs(flow_mw) <= limit_mw ? std::abs(flow_mw) : 0);
}

std::optional<std::vector<double>> solve_relief_problem(const GridModel& model,
                                                        const PowerFlow& power_flow,
                                                        const ReliefProblem& problem) {
  CoveringLp program(map_actions(problem, std::mem_fn(&ReliefAction::cost)),
                     map_actions(problem, std::mem_fn(&ReliefAction::max_mw)), shortfall_cost);
  const Eigen::VectorXd directions = map_actions(problem, std::mem_fn(&ReliefAction::direction));
  program.add_row(directions, problem.min_net_mw);
  program.add_row(-directions, -problem.max_net_mw);
  while (true) {
    program.solve();
    const Eigen::VectorXd values = program.get_values();
    const double net_mw = directions.dot(values);
    if (program.get_total_shortfall() > tolerance_mw ||
        net_mw < problem.min_net_mw - tolerance_mw || net_mw > problem.max_net_mw + tolerance_mw) {
      return std::nullopt;
    }
    std::vector<double> amounts_mw(values.begin(), values.end());
    const std::vector<double> flows_mw = compute_flows_mw(model, power_flow, problem, amounts_mw);
    const std::optional<std::uint32_t> branch = find_worst_branch(flows_mw, problem.targets_mw);
    if (!branch) {
      return amounts_mw;
    }
    if (program.get_row_count() == CoveringLp::max_row_count) {
      return std::nullopt;
    }
    const double sign = std::copysign(1.0, flows_mw[*branch]);
    const std::vector<double> factors = power_flow.compute_ptdf_row(*branch);
    const auto get_relief = [&](const ReliefAction& action) {
      const double relief = -sign * action.direction * factors[action.bus];
      return relief > 0 && relief < problem.min_relief ? 0 : relief;
    };
    program.add_row(map_actions(problem, get_relief),
                    sign * problem.flows_mw[*branch] - problem.targets_mw[*branch]);
  }
}

}  // namespace ras
