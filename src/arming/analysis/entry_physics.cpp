#include "arming/analysis/entry_physics.hpp"

#include <numeric>
#include <set>

#include "arming/optimization/balance_constraint.hpp"

namespace ras {

EntryPhysics::EntryPhysics(const GridModel& model, const TableDetails& details,
                           std::span<const ContingencyId> contingencies, const UnitSet& units)
    : EntryPhysics(model, details, PowerFlow(model, make_operating_point(model, details).topology),
                   contingencies, units) {}

EntryPhysics::EntryPhysics(const GridModel& model, const TableDetails& details,
                           const PowerFlow& intact, std::span<const ContingencyId> contingencies,
                           const UnitSet& units)
    : model_(model),
      point_(make_operating_point(model, details)),
      power_flow_(intact),
      headroom_mw_(details.balance_headroom_mw) {
  point_.generator_mw =
      power_flow_.solve(point_.feeder_mw, point_.generator_mw).generator_output_mw;
  Topology topology = point_.topology;
  for (const ContingencyId id : contingencies) {
    topology.set_in_service(model.contingencies.at(id), false);
  }
  UnitSet tripped = units;
  std::erase_if(tripped,
                [&](UnitId unit) { return !topology.generators[get_generator_index(unit)]; });
  for (const UnitId unit : tripped) {
    topology.generators[get_generator_index(unit)] = false;
  }
  power_flow_ = intact.with_topology(std::move(topology));
  for (const UnitId unit : tripped) {
    const std::uint32_t index = get_generator_index(unit);
    const bool is_in_main_island = power_flow_.get_island(model.generators[index].bus) == 0;
    loss_mw_ += is_in_main_island ? point_.generator_mw[index] : 0;
  }
  for (BusIndex bus = 0; bus < model.buses.size(); ++bus) {
    is_separated_.push_back(intact.get_island(bus) == 0 && power_flow_.get_island(bus) != 0);
  }
  for (const ContingencyId id : std::set(contingencies.begin(), contingencies.end())) {
    const Contingency& contingency = model.contingencies[id];
    if (contingency.kind == ContingencyKind::line || !point_.topology.is_in_service(contingency)) {
      continue;
    }
    const double flow_mw = details.contingencies[id].flow_mw;
    const BusIndex bus = model.generators[contingency.element].bus;
    if (power_flow_.get_island(bus) == 0) {
      loss_mw_ += point_.generator_mw[contingency.element] < 0 ? -flow_mw : flow_mw;
    }
    splits_grid_ |= intact.get_island(bus) != 0 && flow_mw > 0;
  }
  for (std::size_t unit = 0; unit < model.generators.size(); ++unit) {
    loss_mw_ += is_separated_[model.generators[unit].bus] ? point_.generator_mw[unit] : 0;
  }
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    if (is_separated_[model.feeders[feeder].bus]) {
      loss_mw_ -= point_.feeder_mw[feeder];
      splits_grid_ |= point_.feeder_mw[feeder] > 0;
    }
  }
  // A line within another island can split that one.
  splits_grid_ |= power_flow_.get_island_count() > intact.get_island_count() &&
                  std::ranges::count(is_separated_, true) == 0;
}

double EntryPhysics::sum_main_island_mw(std::span<const FeederId> feeders) const {
  double load_mw = 0;
  for (const FeederId feeder : feeders) {
    load_mw += is_in_main_island(feeder) ? point_.feeder_mw.at(feeder) : 0;
  }
  return load_mw;
}

FlowSolution EntryPhysics::solve_after_shed(std::span<const FeederId> shed_feeders) const {
  std::vector<double> feeder_mw = point_.feeder_mw;
  for (const FeederId feeder : shed_feeders) {
    feeder_mw.at(feeder) = 0;
  }
  FlowSolution solution = power_flow_.solve_disturbed(feeder_mw, point_.generator_mw);
  for (std::size_t branch = 0; branch < model_.branches.size(); ++branch) {
    if (is_separated_[model_.branches[branch].from_bus]) {
      solution.branch_flow_mw[branch] = 0;
    }
  }
  return solution;
}

FrequencyExtremes EntryPhysics::compute_frequency_extremes(double shed_mw) const {
  OperatingPoint point = point_;
  point.topology = power_flow_.get_topology();
  point = restrict_to_main_island(model_, std::move(point));
  const double load_mw = std::reduce(point.feeder_mw.begin(), point.feeder_mw.end());
  const FrequencyResponse response =
      compute_frequency_response(model_, point.topology, load_mw - shed_mw, point.generator_mw);
  return compute_extremes(response, loss_mw_, shed_mw, shed_delay);
}

}  // namespace ras
