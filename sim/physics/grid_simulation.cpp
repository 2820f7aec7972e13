#include "sim/physics/grid_simulation.hpp"

#include <algorithm>
#include <complex>
#include <numbers>
#include <numeric>
#include <random>
#include <utility>

#include "base/time_units.hpp"

namespace ras::sim {
namespace {

/// Loads move in steps of this period, which bounds the number of power flows.
constexpr Duration drift_period = 100ms;
constexpr Duration restoration_overlap = 500ms;
/// A feeder that closes above this frequency is no planned restoration, so dispatch does not
/// follow.
constexpr double max_restoration_pu = 1.01;
/// Dispatch takes up a restored load this long after its close. The frequency dips by a few mHz,
/// as it must: a controller treats a meter that a close leaves exactly constant as frozen.
constexpr Duration dispatch_lag = 5ms;
constexpr Duration frequency_step = 20ms;
/// The share of a feeder's drift that is common to its zone.
constexpr double zone_drift_share = 0.6;

double sum(const std::vector<double>& values) {
  return std::reduce(values.begin(), values.end());
}

/// Lowers the outputs by total_mw in proportion to the weights, none below its minimum. Returns the
/// part of total_mw that remains.
double lower_outputs(double total_mw, const std::vector<double>& weights,
                     const std::vector<double>& min_mw, std::vector<double>& output_mw) {
  constexpr double tolerance_mw = 1e-6;
  // Each round but the last takes at least one more unit to its minimum.
  while (total_mw > tolerance_mw) {
    double free_weight = 0;
    for (std::size_t index = 0; index < output_mw.size(); ++index) {
      free_weight += output_mw[index] > min_mw[index] ? weights[index] : 0;
    }
    if (free_weight == 0) {
      break;
    }
    const double mw_per_weight = total_mw / free_weight;
    for (std::size_t index = 0; index < output_mw.size(); ++index) {
      if (const double before_mw = output_mw[index]; before_mw > min_mw[index]) {
        output_mw[index] = std::max(min_mw[index], before_mw - mw_per_weight * weights[index]);
        total_mw -= before_mw - output_mw[index];
      }
    }
  }
  return total_mw;
}

}  // namespace

GridSimulation::GridSimulation(const GridModel& model, const SimulationOptions& options,
                               TimePoint start)
    : model_(&model),
      intact_power_flow_(model, Topology(model)),
      power_flow_(intact_power_flow_),
      start_(start),
      now_(start),
      drift_rad_per_s_(options.load_drift_percent_per_s / 100 / max_drift),
      is_early_reclose_a_deficit_(options.is_early_reclose_a_deficit),
      is_pickup_dispatched_(options.is_pickup_dispatched),
      demand_mw_(model.feeders.size()),
      full_load_setpoint_mw_(model.generators.size()),
      is_feeder_closed_(model.feeders.size(), true),
      opening_counts_(model.feeders.size()),
      is_feeder_dispatched_(is_feeder_closed_),
      element_moved_at_(model.contingencies.size(), start),
      islands_(power_flow_.get_island_count()) {
  classify_islands();
  reset_min_frequency();
  std::mt19937_64 engine(options.seed);
  const auto draw_phasor = [&](double amplitude) {
    return std::polar(amplitude, std::uniform_real_distribution(0.0, 2 * std::numbers::pi)(engine));
  };
  const double amplitude = options.load_drift_percent_per_s > 0 ? max_drift : 0;
  std::vector<std::complex<double>> zone_phasors(model.zones.size());
  std::ranges::generate(zone_phasors, [&] { return draw_phasor(zone_drift_share * amplitude); });
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    const std::complex<double> phasor = zone_phasors[model.get_feeder_zone(feeder)] +
                                        draw_phasor((1 - zone_drift_share) * amplitude);
    drifts_.push_back({std::abs(phasor), std::arg(phasor)});
  }
  update_demand();
}

void GridSimulation::update_demand() {
  const double angle_rad = drift_rad_per_s_ * to_seconds(now_ - start_);
  double nominal_mw = 0;
  for (FeederId feeder = 0; feeder < demand_mw_.size(); ++feeder) {
    const Drift& drift = drifts_[feeder];
    demand_mw_[feeder] = model_->feeders[feeder].load_mw * load_scale_ *
                         (1 + drift.amplitude * std::sin(angle_rad + drift.phase_rad));
    nominal_mw += model_->feeders[feeder].load_mw;
  }
  const double dispatch_scale = nominal_mw > 0 ? sum(demand_mw_) / nominal_mw : 1;
  for (std::size_t index = 0; index < model_->generators.size(); ++index) {
    const Generator& generator = model_->generators[index];
    full_load_setpoint_mw_[index] =
        generator.output_mw * (generator.is_interconnector ? 1 : dispatch_scale);
  }
  full_load_setpoint_mw_ =
      intact_power_flow_.solve(demand_mw_, full_load_setpoint_mw_).generator_output_mw;
  demand_updated_at_ = now_;
  update_dispatch();
}

void GridSimulation::update_dispatch() {
  double surplus_mw = 0;
  for (FeederId feeder = 0; feeder < demand_mw_.size(); ++feeder) {
    surplus_mw += is_feeder_dispatched_[feeder] ? 0 : demand_mw_[feeder];
  }
  // A link or unit that runs has a minimum output. A step to 0 would be a real loss.
  constexpr double min_output_share = 0.1;
  std::vector<double> min_mw;
  std::vector<double> participations;
  std::vector<double> imports_mw;
  for (const Generator& unit : model_->generators) {
    min_mw.push_back(std::max(compute_downward_reserve_mw(model_->frequency, unit),
                              min_output_share * unit.output_mw));
    participations.push_back(unit.participation);
    imports_mw.push_back(unit.is_interconnector ? unit.output_mw : 0);
  }
  setpoint_mw_ = full_load_setpoint_mw_;
  for (const auto* const weights : {&participations, &imports_mw, &full_load_setpoint_mw_}) {
    surplus_mw = lower_outputs(surplus_mw, *weights, min_mw, setpoint_mw_);
  }
  for (const auto& [unit, ramp] : ramps_) {
    setpoint_mw_[unit] = ramp.output_mw;
  }
  discard_solutions();
}

void GridSimulation::discard_solutions() {
  flows_.reset();
  for (const IslandState& island : islands_) {
    island.response.reset();
  }
}

void GridSimulation::advance_to(TimePoint now) {
  // With no disturbance the state is exactly nominal and stays so.
  bool is_at_rest = ramps_.empty();
  for (std::uint32_t index = 0; index < islands_.size(); ++index) {
    IslandState& island = islands_[index];
    if (!has_own_frequency(index) || island.has_collapsed) {
      continue;
    }
    if (now > now_ && island.pickup_energy_mw_s != 0) {
      island.frequency.drop_hz +=
          std::exchange(island.pickup_energy_mw_s, 0) / get_response(index).inertia_mw_s_per_hz;
    }
    is_at_rest &= island.deficit_mw == 0 && island.frequency.drop_hz == 0;
  }
  while (now_ < now) {
    const Duration step = is_at_rest ? now - now_ : std::min(now - now_, frequency_step);
    if (!is_at_rest) {
      advance_ramps(now_ + step);
      for (std::uint32_t index = 0; index < islands_.size(); ++index) {
        advance_island(index, step);
      }
    }
    now_ += step;
  }
  if (now_ - demand_updated_at_ >= drift_period) {
    update_demand();
  }
}

bool GridSimulation::set_element_in_service(ContingencyId contingency, bool is_in_service) {
  if (power_flow_.get_topology().is_in_service(model_->contingencies[contingency]) ==
      is_in_service) {
    return false;
  }
  Topology topology = power_flow_.get_topology();
  topology.set_in_service(model_->contingencies[contingency], is_in_service);
  set_topology(std::move(topology));
  element_moved_at_[contingency] = now_;
  return true;
}

bool GridSimulation::trip_element(ContingencyId contingency, Duration run_down_time) {
  restored_at_ = TimePoint::min();
  if (!is_element_in_service(contingency)) {
    return false;
  }
  if (run_down_time > 0s) {
    start_run_down(contingency, run_down_time);
    return true;
  }
  apply_opening([&] { set_element_in_service(contingency, false); });
  cancel_ramp(contingency);
  return true;
}

bool GridSimulation::is_intact() const {
  return ramps_.empty() && returned_elements_.empty() &&
         power_flow_.get_topology() == intact_power_flow_.get_topology();
}

bool GridSimulation::restore_element(ContingencyId contingency) {
  if (returned_elements_.erase(contingency) == 0 && is_element_in_service(contingency)) {
    return false;
  }
  set_element_in_service(contingency, true);
  cancel_ramp(contingency);
  reset_if_intact();
  return true;
}

void GridSimulation::reset_if_intact() {
  if (is_intact()) {
    for (IslandState& island : islands_) {
      island.frequency = {};
      island.deficit_mw = 0;
      island.has_collapsed = false;
    }
    restored_at_ = now_;
    is_feeder_dispatched_ = is_feeder_closed_;
    update_dispatch();
  }
}

bool GridSimulation::set_feeder_closed(FeederId feeder, bool is_closed) {
  if (is_feeder_closed_[feeder] == is_closed) {
    return false;
  }
  const bool is_early_reclose =
      is_closed && (!returned_elements_.empty() || (is_early_reclose_a_deficit_ && !is_intact()));
  IslandState& island = islands_[power_flow_.get_island(model_->feeders[feeder].bus)];
  const double nominal_hz = model_->frequency.nominal_hz;
  // A restoration stands for minutes, so a trip that was on its way then is part of it.
  const bool is_disturbance = is_closed
                                  ? (is_early_reclose || nominal_hz - island.frequency.drop_hz >
                                                             max_restoration_pu * nominal_hz) &&
                                        is_feeder_dispatched_[feeder]
                                  : now_ >= restored_at_ + restoration_overlap;
  const double load_mw = demand_mw_[feeder];
  if (is_disturbance || (is_closed && !is_pickup_dispatched_)) {
    island.deficit_mw += is_closed ? load_mw : -load_mw;
  } else if (is_closed) {
    island.pickup_energy_mw_s += load_mw * to_seconds(dispatch_lag);
  }
  if (!is_disturbance && is_feeder_dispatched_[feeder] != is_closed) {
    is_feeder_dispatched_[feeder] = is_closed;
    update_dispatch();
  }
  is_feeder_closed_[feeder] = is_closed;
  opening_counts_[feeder] += is_closed ? 0 : 1;
  // The response keeps its load damping until the next drift step, so that a shed of many feeders
  // costs constant time for each.
  flows_.reset();
  return true;
}

void GridSimulation::step_load(double percent) {
  load_scale_ *= 1 + percent / 100;
  update_demand();
}

bool GridSimulation::is_element_in_service(ContingencyId contingency) const {
  return power_flow_.get_topology().is_in_service(model_->contingencies[contingency]) &&
         std::ranges::none_of(ramps_, [&](const auto& item) {
           return item.second.contingency == contingency && !item.second.is_return;
         });
}

double GridSimulation::get_feeder_load_mw(FeederId feeder) const {
  const bool is_supplied =
      is_feeder_closed_[feeder] && power_flow_.is_energized(model_->feeders[feeder].bus);
  return is_supplied ? demand_mw_[feeder] : 0;
}

std::vector<double> GridSimulation::get_connected_loads() const {
  std::vector<double> load_mw(demand_mw_.size());
  for (FeederId feeder = 0; feeder < load_mw.size(); ++feeder) {
    load_mw[feeder] = get_feeder_load_mw(feeder);
  }
  return load_mw;
}

const FlowSolution& GridSimulation::get_flows() const {
  if (!flows_) {
    flows_ = power_flow_.solve_disturbed(get_connected_loads(), setpoint_mw_);
  }
  return *flows_;
}

PointSample GridSimulation::measure_point(PointId point) const {
  PointSample sample{.point = point, .measured_at = now_};
  const auto read = [&](double value, bool is_closed) {
    sample.value = static_cast<float>(value);
    sample.is_closed = is_closed;
  };
  const auto read_element = [&](bool is_branch, std::uint32_t index) {
    const Topology& topology = power_flow_.get_topology();
    read((is_branch ? get_flows().branch_flow_mw : get_flows().generator_output_mw)[index],
         (is_branch ? topology.branches : topology.generators)[index]);
  };
  switch (point.kind) {
    case PointKind::feeder:
      read(get_feeder_load_mw(point.index), is_feeder_closed_[point.index]);
      sample.operation_count = opening_counts_[point.index];
      break;
    case PointKind::generator:
    case PointKind::branch_from:
    case PointKind::branch_to:
      read_element(point.kind != PointKind::generator, point.index);
      break;
    case PointKind::frequency:
      read(get_local_frequency_hz(point.index), true);
      break;
    case PointKind::contingency: {
      const Contingency& contingency = model_->contingencies[point.index];
      read_element(contingency.kind == ContingencyKind::line, contingency.element);
      sample.measured_at = element_moved_at_[point.index];
      break;
    }
  }
  return sample;
}

double GridSimulation::get_max_loading_percent() const {
  return compute_max_loading_percent(*model_, get_flows().branch_flow_mw);
}

double GridSimulation::compute_max_loading_without_shed_percent() const {
  return compute_max_loading_percent(
      *model_, power_flow_.solve_disturbed(demand_mw_, setpoint_mw_).branch_flow_mw);
}

double GridSimulation::get_frequency_hz() const {
  return model_->frequency.nominal_hz - islands_[0].frequency.drop_hz;
}

double GridSimulation::get_min_frequency_hz() const {
  return model_->frequency.nominal_hz - islands_[0].extremes.max_drop_hz;
}

double GridSimulation::get_max_frequency_hz() const {
  return model_->frequency.nominal_hz + islands_[0].extremes.max_rise_hz;
}

double GridSimulation::predict_min_frequency_hz() const {
  return model_->frequency.nominal_hz -
         predict_extremes(get_response(0), islands_[0].frequency, islands_[0].deficit_mw)
             .max_drop_hz;
}

double GridSimulation::predict_max_frequency_hz() const {
  return model_->frequency.nominal_hz +
         predict_extremes(get_response(0), islands_[0].frequency, islands_[0].deficit_mw)
             .max_rise_hz;
}

}  // namespace ras::sim
