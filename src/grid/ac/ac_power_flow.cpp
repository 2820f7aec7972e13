#include "grid/ac/ac_power_flow.hpp"

#include <algorithm>

#include "grid/ac/ac_equations.hpp"

namespace ras {
namespace {

/// The part of the per-unit power into one end that the voltage at the source end drives.
Complex compute_power_term(const TwoPort& port, const AcSolution& solution, std::size_t end,
                           std::size_t source) {
  const Complex current =
      multiply_finite(port.admittances[end][source], solution.voltages_pu[port.buses[source]]);
  return multiply_finite(solution.voltages_pu[port.buses[end]], std::conj(current));
}

}  // namespace

AcInputs::AcInputs(const GridModel& model, const Topology& topology,
                   std::span<const double> feeder_mw, std::span<const double> setpoint_mw)
    : bus_load_mw(model.buses.size()),
      generator_mw(setpoint_mw.begin(), setpoint_mw.end()),
      branch_service(topology.branches.begin(), topology.branches.end()),
      generator_service(topology.generators.begin(), topology.generators.end()) {
  for (FeederId feeder = 0; feeder < feeder_mw.size(); ++feeder) {
    bus_load_mw[model.feeders[feeder].bus] += feeder_mw[feeder];
  }
}

void AcInputs::set_service(const Contingency& contingency, double service) {
  (contingency.kind == ContingencyKind::line ? branch_service
                                             : generator_service)[contingency.element] = service;
}

AcPowerFlow::AcPowerFlow(const GridModel& model)
    : model_(model), network_(make_ac_network(model)) {}

std::optional<AcSolution> AcPowerFlow::solve(const AcInputs& inputs,
                                             const AcSolution* start) const {
  std::optional<AcSolution> solution = AcEquations(model_, network_, inputs).solve(start);
  if (!solution) {
    return std::nullopt;
  }
  solution->flows_mva.resize(network_.branches.size());
  for (std::size_t branch = 0; branch < network_.branches.size(); ++branch) {
    const TwoPort& port = network_.branches[branch];
    for (const std::size_t end : {0, 1}) {
      solution->flows_mva[branch][end] = model_.base_mva * inputs.branch_service[branch] *
                                         (compute_power_term(port, *solution, end, 0) +
                                          compute_power_term(port, *solution, end, 1));
    }
  }
  return solution;
}

std::vector<double> AcPowerFlow::compute_branch_relief(const AcInputs& inputs,
                                                       const AcSolution& solution,
                                                       std::uint32_t branch) const {
  const TwoPort& port = network_.branches[branch];
  const std::size_t end = solution.get_critical_end(branch);
  const Complex own = compute_power_term(port, solution, end, end);
  const Complex mutual = compute_power_term(port, solution, end, 1 - end);
  // Times a change of the complex power, its real part is the fall of the apparent power.
  const Complex projection = -model_.base_mva * inputs.branch_service[branch] *
                             std::conj(own + mutual) / std::abs(own + mutual);
  const std::size_t near_bus = port.buses[end];
  const std::size_t far_bus = port.buses[1 - end];
  std::vector<BlockValue> gradient(model_.buses.size());
  gradient[near_bus][0] = -(projection * mutual).imag();
  gradient[far_bus][0] = (projection * mutual).imag();
  gradient[near_bus][1] = (projection * (2.0 * own + mutual)).real();
  gradient[far_bus][1] = (projection * mutual).real();
  return AcEquations(model_, network_, inputs).compute_shed_effects(solution, std::move(gradient));
}

std::vector<double> AcPowerFlow::compute_voltage_relief(const AcInputs& inputs,
                                                        const AcSolution& solution,
                                                        BusIndex bus) const {
  std::vector<BlockValue> gradient(model_.buses.size());
  gradient[bus][1] = std::abs(solution.voltages_pu[bus]);
  return AcEquations(model_, network_, inputs).compute_shed_effects(solution, std::move(gradient));
}

}  // namespace ras
