#include "arming/entry_physics.hpp"

namespace ras {

EntryPhysics::EntryPhysics(const GridModel& model, const TableDetails& details,
                           std::span<const ContingencyId> contingencies)
    : point_(make_operating_point(model, details)),
      power_flow_(model, point_.topology),
      deficit_mw_(-details.balance_headroom_mw) {
  Topology topology = point_.topology;
  for (const ContingencyId id : contingencies) {
    const Contingency& contingency = model.contingencies.at(id);
    if (contingency.kind != ContingencyKind::line && topology.is_in_service(contingency)) {
      deficit_mw_ += details.contingencies[id].flow_mw;
    }
    topology.set_in_service(contingency, false);
  }
  const std::uint32_t island_count = power_flow_.get_island_count();
  power_flow_ = power_flow_.with_topology(std::move(topology));
  splits_grid_ = power_flow_.get_island_count() > island_count;
}

FlowSolution EntryPhysics::solve_after_shed(std::span<const FeederId> shed_feeders) const {
  std::vector<double> feeder_mw = point_.feeder_mw;
  for (const FeederId feeder : shed_feeders) {
    feeder_mw.at(feeder) = 0;
  }
  return power_flow_.solve(feeder_mw, point_.generator_mw);
}

}  // namespace ras
