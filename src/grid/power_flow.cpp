#include "grid/power_flow.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/errors.hpp"
#include "grid/network_factors.hpp"

namespace ras {
namespace {

/// A branch that carries this close to all of a transfer across its own ends has no parallel path.
constexpr double bridge_tolerance = 1e-7;
constexpr double capacity_tolerance_mw = 1e-6;

}  // namespace

Topology::Topology(const GridModel& model) {
  for (const Branch& branch : model.branches) {
    branches.push_back(branch.is_in_service);
  }
  for (const Generator& generator : model.generators) {
    generators.push_back(generator.is_in_service);
  }
}

bool Topology::is_in_service(const Contingency& contingency) const {
  return !contingency.is_retired &&
         (contingency.kind == ContingencyKind::line ? branches : generators)[contingency.element];
}

void Topology::set_in_service(const Contingency& contingency, bool is_in_service) {
  (contingency.kind == ContingencyKind::line ? branches : generators)[contingency.element] =
      is_in_service;
}

PowerFlow::PowerFlow(const GridModel& model, Topology topology)
    : PowerFlow(model, std::move(topology), nullptr) {}

PowerFlow::PowerFlow(const GridModel& model, Topology topology,
                     std::shared_ptr<const NetworkFactors> network)
    : model_(&model),
      topology_(std::move(topology)),
      network_(network ? std::move(network)
                       : std::make_shared<NetworkFactors>(model, topology_.branches)),
      island_participation_(get_island_count()) {
  for (std::size_t index = 0; index < model.generators.size(); ++index) {
    if (topology_.generators[index]) {
      const Generator& generator = model.generators[index];
      island_participation_[get_island(generator.bus)] += generator.participation;
    }
  }
}

PowerFlow PowerFlow::with_topology(Topology topology) const {
  auto network = topology.branches == topology_.branches
                     ? network_
                     : std::make_shared<NetworkFactors>(*model_, topology.branches, network_.get());
  return {*model_, std::move(topology), std::move(network)};
}

std::uint32_t PowerFlow::get_island(BusIndex bus) const {
  return network_->get_islands().bus_islands[bus];
}

std::uint32_t PowerFlow::get_island_count() const {
  return static_cast<std::uint32_t>(network_->get_islands().first_buses.size());
}

bool PowerFlow::is_energized(BusIndex bus) const {
  return island_participation_[get_island(bus)] > 0;
}

double PowerFlow::get_slack_share(std::size_t generator) const {
  const Generator& unit = model_->generators[generator];
  return topology_.generators[generator] && is_energized(unit.bus)
             ? unit.participation / island_participation_[get_island(unit.bus)]
             : 0;
}

std::vector<double> PowerFlow::balance_injections(std::vector<double>& bus_injection_mw) const {
  RAS_CHECK(bus_injection_mw.size() == model_->buses.size(), "{} injections for {} buses",
            bus_injection_mw.size(), model_->buses.size());
  std::vector<double> surplus_mw(get_island_count());
  for (BusIndex bus = 0; bus < bus_injection_mw.size(); ++bus) {
    if (!is_energized(bus)) {
      bus_injection_mw[bus] = 0;
    }
    surplus_mw[get_island(bus)] += bus_injection_mw[bus];
  }
  std::vector<double> response_mw(model_->generators.size());
  for (std::size_t index = 0; index < response_mw.size(); ++index) {
    const BusIndex bus = model_->generators[index].bus;
    response_mw[index] = -surplus_mw[get_island(bus)] * get_slack_share(index);
    bus_injection_mw[bus] += response_mw[index];
  }
  return response_mw;
}

std::vector<double> PowerFlow::compute_flows(
    const std::vector<double>& balanced_injection_mw) const {
  std::vector<double> angles = balanced_injection_mw;
  network_->solve_angles(angles);
  std::vector<double> flow_mw(model_->branches.size());
  for (std::size_t index = 0; index < flow_mw.size(); ++index) {
    const Branch& branch = model_->branches[index];
    flow_mw[index] =
        network_->get_susceptance(index) * (angles[branch.from_bus] - angles[branch.to_bus]);
  }
  return flow_mw;
}

FlowSolution PowerFlow::solve(std::span<const double> feeder_load_mw,
                              std::span<const double> generator_setpoint_mw) const {
  RAS_CHECK(feeder_load_mw.size() == model_->feeders.size() &&
                generator_setpoint_mw.size() == model_->generators.size(),
            "{} loads and {} setpoints", feeder_load_mw.size(), generator_setpoint_mw.size());
  std::vector<double> injection_mw(model_->buses.size());
  for (std::size_t index = 0; index < feeder_load_mw.size(); ++index) {
    injection_mw[model_->feeders[index].bus] -= feeder_load_mw[index];
  }
  FlowSolution solution{{}, std::vector<double>(generator_setpoint_mw.size())};
  for (std::size_t index = 0; index < generator_setpoint_mw.size(); ++index) {
    const BusIndex bus = model_->generators[index].bus;
    if (topology_.generators[index] && is_energized(bus)) {
      solution.generator_output_mw[index] = generator_setpoint_mw[index];
      injection_mw[bus] += generator_setpoint_mw[index];
    }
  }
  std::ranges::transform(solution.generator_output_mw, balance_injections(injection_mw),
                         solution.generator_output_mw.begin(), std::plus{});

  // A phase shifter is a plain branch with a pair of opposite injections at its ends.
  std::vector<double> shift_mw(model_->branches.size());
  for (std::size_t index = 0; index < shift_mw.size(); ++index) {
    const Branch& branch = model_->branches[index];
    if (branch.phase_shift_rad != 0 && is_energized(branch.from_bus)) {
      shift_mw[index] =
          model_->base_mva * branch.phase_shift_rad * network_->get_susceptance(index);
      injection_mw[branch.from_bus] += shift_mw[index];
      injection_mw[branch.to_bus] -= shift_mw[index];
    }
  }
  solution.branch_flow_mw = compute_flows(injection_mw);
  std::ranges::transform(solution.branch_flow_mw, shift_mw, solution.branch_flow_mw.begin(),
                         std::minus{});
  return solution;
}

FlowSolution PowerFlow::solve_disturbed(std::span<const double> feeder_load_mw,
                                        std::span<const double> dispatch_mw) const {
  FlowSolution solution = solve(feeder_load_mw, dispatch_mw);
  std::vector<double> load_mw(feeder_load_mw.begin(), feeder_load_mw.end());
  if (limit_governors(dispatch_mw, solution.generator_output_mw, load_mw)) {
    return solve(load_mw, solution.generator_output_mw);
  }
  return solution;
}

bool PowerFlow::limit_governors(std::span<const double> dispatch_mw, std::vector<double>& output_mw,
                                std::vector<double>& feeder_load_mw) const {
  const std::vector<Generator>& units = model_->generators;
  std::vector<double> excess_mw(get_island_count());
  std::vector<bool> is_limited(units.size());
  // Each round but the last limits at least one more unit.
  for (bool has_changed = false;; has_changed = true) {
    bool has_excess = false;
    std::vector<double> free_shares(excess_mw.size());
    for (std::size_t index = 0; index < units.size(); ++index) {
      const std::uint32_t island = get_island(units[index].bus);
      const double limit_mw = std::max(units[index].capacity_mw, dispatch_mw[index]);
      if (output_mw[index] > limit_mw + capacity_tolerance_mw && get_slack_share(index) > 0) {
        excess_mw[island] += std::exchange(output_mw[index], limit_mw) - limit_mw;
        is_limited[index] = has_excess = true;
      }
      free_shares[island] += is_limited[index] ? 0 : get_slack_share(index);
    }
    if (!has_excess) {
      reduce_loads(excess_mw, feeder_load_mw);
      return has_changed;
    }
    const std::vector<double> moved_mw = excess_mw;
    for (std::size_t index = 0; index < units.size(); ++index) {
      const std::uint32_t island = get_island(units[index].bus);
      if (!is_limited[index] && free_shares[island] > 0) {
        output_mw[index] += moved_mw[island] * get_slack_share(index) / free_shares[island];
        excess_mw[island] = 0;
      }
    }
  }
}

void PowerFlow::reduce_loads(const std::vector<double>& island_deficit_mw,
                             std::vector<double>& feeder_load_mw) const {
  if (std::ranges::max(island_deficit_mw) == 0) {
    return;
  }
  std::vector<double> island_load_mw(island_deficit_mw.size());
  for (FeederId feeder = 0; feeder < feeder_load_mw.size(); ++feeder) {
    island_load_mw[get_island(model_->feeders[feeder].bus)] +=
        std::max(0.0, feeder_load_mw[feeder]);
  }
  for (FeederId feeder = 0; feeder < feeder_load_mw.size(); ++feeder) {
    if (const std::uint32_t island = get_island(model_->feeders[feeder].bus);
        feeder_load_mw[feeder] > 0) {
      feeder_load_mw[feeder] *=
          std::max(0.0, 1 - island_deficit_mw[island] / island_load_mw[island]);
    }
  }
}

std::vector<double> PowerFlow::compute_flow_changes(
    std::span<const double> bus_injection_mw) const {
  std::vector<double> injection_mw(bus_injection_mw.begin(), bus_injection_mw.end());
  balance_injections(injection_mw);
  return compute_flows(injection_mw);
}

std::vector<double> PowerFlow::compute_ptdf_column(BusIndex bus) const {
  std::vector<double> injection_mw(model_->buses.size());
  injection_mw[bus] = 1;
  return compute_flow_changes(injection_mw);
}

std::vector<double> PowerFlow::compute_ptdf_row(std::uint32_t branch) const {
  const Branch& monitored = model_->branches[branch];
  std::vector<double> row(model_->buses.size());
  if (!is_energized(monitored.from_bus)) {
    return row;
  }
  // The matrix is symmetric, so one solve gives the row for a slack at the grounded bus.
  row[monitored.from_bus] += network_->get_susceptance(branch);
  row[monitored.to_bus] -= network_->get_susceptance(branch);
  network_->solve_angles(row);
  double slack_factor = 0;
  for (std::size_t index = 0; index < model_->generators.size(); ++index) {
    slack_factor += get_slack_share(index) * row[model_->generators[index].bus];
  }
  for (BusIndex bus = 0; bus < row.size(); ++bus) {
    const bool is_connected = get_island(bus) == get_island(monitored.from_bus);
    row[bus] = is_connected ? row[bus] - slack_factor : 0;
  }
  return row;
}

std::vector<double> PowerFlow::compute_transfer_column(std::uint32_t branch) const {
  std::vector<double> injection_mw(model_->buses.size());
  injection_mw[model_->branches[branch].from_bus] += 1;
  injection_mw[model_->branches[branch].to_bus] -= 1;
  return compute_flow_changes(injection_mw);
}

std::optional<std::vector<double>> PowerFlow::compute_lodf_column(std::uint32_t branch) const {
  std::vector<double> column = compute_transfer_column(branch);
  const double parallel_share = 1 - column[branch];
  if (std::abs(parallel_share) < bridge_tolerance) {
    return std::nullopt;
  }
  for (double& factor : column) {
    factor /= parallel_share;
  }
  column[branch] = -1;
  return column;
}

std::vector<double> get_nominal_loads(const GridModel& model) {
  std::vector<double> load_mw(model.feeders.size());
  std::ranges::transform(model.feeders, load_mw.begin(), &Feeder::load_mw);
  return load_mw;
}

std::vector<double> get_nominal_setpoints(const GridModel& model) {
  std::vector<double> setpoint_mw(model.generators.size());
  std::ranges::transform(model.generators, setpoint_mw.begin(), &Generator::output_mw);
  return setpoint_mw;
}

double compute_max_loading_percent(const GridModel& model, std::span<const double> branch_flow_mw) {
  double max_percent = 0;
  for (std::size_t index = 0; index < model.branches.size(); ++index) {
    if (const double rating_mw = model.branches[index].emergency_rating_mw; rating_mw > 0) {
      max_percent = std::max(max_percent, 100 * std::abs(branch_flow_mw[index]) / rating_mw);
    }
  }
  return max_percent;
}

}  // namespace ras
