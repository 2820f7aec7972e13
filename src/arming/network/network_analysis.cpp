#include "arming/network/network_analysis.hpp"

#include <numeric>

namespace ras {
namespace {

/// An element that takes this close to all of its own transfer has no parallel path. A series
/// capacitor can take more than all.
constexpr double bridge_tolerance = 1e-6;
/// Of the matrix of sensitivities. Only the rows and columns that are used take memory. On a larger
/// grid, a table also uses too few of them twice.
constexpr std::size_t max_kept_element_count = 160'000'000;

/// All that an analysis reads of the model.
std::vector<double> list_network_parameters(const GridModel& model) {
  std::vector<double> values = {double(model.buses.size())};
  for (const Branch& branch : model.branches) {
    values.insert(values.end(),
                  {double(branch.from_bus), double(branch.to_bus), branch.reactance_pu});
  }
  for (const Generator& generator : model.generators) {
    values.insert(values.end(), {double(generator.bus), generator.participation});
  }
  for (const Contingency& contingency : model.contingencies) {
    values.insert(values.end(), {double(contingency.kind), double(contingency.element),
                                 contingency.is_retired ? 1.0 : 0.0});
  }
  return values;
}

/// The injections that cancel 1 MW through the contingency's element.
std::vector<BusInjection> list_transfer_injections(const GridModel& model,
                                                   const RadialLines& radial_lines,
                                                   ContingencyId id) {
  const Contingency& contingency = model.contingencies[id];
  if (contingency.kind != ContingencyKind::line) {
    return {{model.generators[contingency.element].bus, -1}};
  }
  const Branch& branch = model.branches[contingency.element];
  const BusInjection from_end{branch.from_bus, 1};
  const BusInjection to_end{branch.to_bus, -1};
  if (radial_lines.is_radial(id)) {
    return {radial_lines.get_direction(id) > 0 ? to_end : from_end};
  }
  return {from_end, to_end};
}

}  // namespace

OutageColumn compute_outage_column(const GridModel& model, const Topology& topology,
                                   const RadialLines& radial_lines,
                                   const ShedSensitivities& sensitivities, ContingencyId id) {
  const Eigen::VectorXd transfer =
      topology.is_in_service(model.contingencies[id])
          ? sensitivities.solve_effect(list_transfer_injections(model, radial_lines, id))
          : Eigen::VectorXd::Zero(sensitivities.get_row_count());
  const double self_coupling = transfer.tail(std::ssize(model.contingencies))[id];
  const bool splits_grid = std::abs(1 - self_coupling) < bridge_tolerance;
  const double scale = splits_grid ? 0 : 1 / (1 - self_coupling);
  return {(scale * transfer).cast<float>(), splits_grid};
}

NetworkAnalysis::NetworkAnalysis(const GridModel& model, const Topology& topology,
                                 bool finds_radial_lines)
    : model_(model),
      parameters_(list_network_parameters(model)),
      finds_radial_lines_(finds_radial_lines),
      power_flow_(model, topology),
      radial_lines_(finds_radial_lines ? RadialLines(model, topology.branches) : RadialLines()),
      outage_columns_(model.contingencies.size()) {
  if (model.buses.size() * (model.branches.size() + model.contingencies.size()) <=
      max_kept_element_count) {
    std::vector<std::uint32_t> branches(model.branches.size());
    std::iota(branches.begin(), branches.end(), 0);
    sensitivities_ = std::make_unique<ShedSensitivities>(model, power_flow_, branches);
  }
}

bool NetworkAnalysis::describes_network(const GridModel& model, const Topology& topology,
                                        bool finds_radial_lines) const {
  return &model == &model_ && finds_radial_lines == finds_radial_lines_ &&
         topology == power_flow_.get_topology() && list_network_parameters(model) == parameters_;
}

const std::vector<LoadCut>& NetworkAnalysis::get_cuts() const {
  return cuts_.get_or_compute([&] { return list_cuts(model_, power_flow_); });
}

const OutageColumn& NetworkAnalysis::get_outage_column(ContingencyId id) const {
  return outage_columns_[id].get_or_compute([&] {
    return compute_outage_column(model_, power_flow_.get_topology(), radial_lines_, *sensitivities_,
                                 id);
  });
}

}  // namespace ras
