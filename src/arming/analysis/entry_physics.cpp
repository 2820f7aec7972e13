#include "arming/analysis/entry_physics.hpp"

#include <numeric>

#include "arming/optimization/balance_constraint.hpp"

namespace ras {

EntryPhysics::EntryPhysics(const GridModel& model, const TableDetails& details,
                           std::span<const ContingencyId> contingencies)
    : model_(model),
      point_(make_operating_point(model, details)),
      power_flow_(model, point_.topology),
      headroom_mw_(details.balance_headroom_mw) {
  point_.generator_mw =
      power_flow_.solve(point_.feeder_mw, point_.generator_mw).generator_output_mw;
  Topology topology = point_.topology;
  bool unbalances_island = false;
  for (const ContingencyId id : contingencies) {
    const Contingency& contingency = model.contingencies.at(id);
    if (contingency.kind != ContingencyKind::line && topology.is_in_service(contingency)) {
      const double flow_mw = details.contingencies[id].flow_mw;
      const bool is_islanded =
          power_flow_.get_island(model.generators[contingency.element].bus) != 0;
      const double supply_mw = point_.generator_mw[contingency.element] < 0 ? -flow_mw : flow_mw;
      loss_mw_ += is_islanded ? 0 : supply_mw;
      unbalances_island |= is_islanded && flow_mw > 0;
    }
    topology.set_in_service(contingency, false);
  }
  const std::uint32_t island_count = power_flow_.get_island_count();
  power_flow_ = power_flow_.with_topology(std::move(topology));
  splits_grid_ = power_flow_.get_island_count() > island_count || unbalances_island;
}

FlowSolution EntryPhysics::solve_after_shed(std::span<const FeederId> shed_feeders) const {
  std::vector<double> feeder_mw = point_.feeder_mw;
  for (const FeederId feeder : shed_feeders) {
    feeder_mw.at(feeder) = 0;
  }
  return power_flow_.solve_disturbed(feeder_mw, point_.generator_mw);
}

FrequencyExtremes EntryPhysics::compute_frequency_extremes(double shed_mw) const {
  OperatingPoint point = point_;
  point.topology.generators = power_flow_.get_topology().generators;
  point = restrict_to_main_island(model_, std::move(point));
  const double load_mw = std::reduce(point.feeder_mw.begin(), point.feeder_mw.end());
  const FrequencyResponse response =
      compute_frequency_response(model_, point.topology, load_mw - shed_mw, point.generator_mw);
  return compute_extremes(response, loss_mw_, shed_mw, shed_delay);
}

}  // namespace ras
