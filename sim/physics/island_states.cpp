// The part of GridSimulation that gives each island its own frequency and balance.

#include <cmath>
#include <numeric>
#include <utility>

#include "base/time_units.hpp"
#include "grid/islands.hpp"
#include "sim/physics/grid_simulation.hpp"

namespace ras::sim {

void GridSimulation::set_topology(Topology topology) {
  const PowerFlow before = power_flow_;
  power_flow_ = power_flow_.with_topology(std::move(topology));
  if (before.get_topology().branches != power_flow_.get_topology().branches) {
    // The islands are in descending order of size, so a join keeps the state of the largest.
    std::vector<std::uint32_t> parents(power_flow_.get_island_count(), UINT32_MAX);
    for (BusIndex bus = 0; bus < model_->buses.size(); ++bus) {
      std::uint32_t& parent = parents[power_flow_.get_island(bus)];
      parent = std::min(parent, before.get_island(bus));
    }
    const std::vector<IslandState> earlier = std::exchange(islands_, {});
    for (const std::uint32_t parent : parents) {
      const bool is_split_off =
          std::ranges::count(std::span(parents).first(islands_.size()), parent) > 0;
      islands_.emplace_back(earlier[parent]).is_new |= is_split_off;
    }
  }
  classify_islands();
  discard_solutions();
}

void GridSimulation::classify_islands() {
  for (IslandState& island : islands_) {
    island.has_load = false;
  }
  for (const Feeder& feeder : model_->feeders) {
    IslandState& island = islands_[power_flow_.get_island(feeder.bus)];
    island.has_load |= feeder.load_mw > 0;
    island.is_energized = power_flow_.is_energized(feeder.bus);
  }
  islands_.front().has_collapsed = false;
  const Islands islands = find_islands(*model_, power_flow_.get_topology().branches);
  first_buses_ = islands.first_buses;
  substation_islands_ = list_substation_islands(*model_, islands);
  for (std::uint32_t& island : substation_islands_) {
    island = has_own_frequency(island) ? island : 0;
  }
}

bool GridSimulation::has_own_frequency(std::uint32_t island) const {
  return island == 0 || (islands_[island].has_load && islands_[island].is_energized);
}

void GridSimulation::advance_island(std::uint32_t index, Duration step) {
  IslandState& island = islands_[index];
  if (!has_own_frequency(index) || island.has_collapsed) {
    return;
  }
  island.frequency =
      advance_frequency(get_response(index), island.frequency, island.deficit_mw, step);
  island.deficit_mw = std::lerp(
      std::min(island.unreplaceable_mw, std::max(0.0, island.deficit_mw)), island.deficit_mw,
      std::exp(-to_seconds(step) / model_->frequency.agc_time_constant_s));
  if (const double max_hz = collapse_deviation_pu * model_->frequency.nominal_hz;
      index != 0 && !(std::abs(island.frequency.drop_hz) < max_hz)) {
    island.frequency.drop_hz = std::copysign(max_hz, island.deficit_mw);
    island.has_collapsed = true;
  }
  island.extremes.add_drop(island.frequency.drop_hz);
}

void GridSimulation::apply_opening(const std::function<void()>& open) {
  const std::vector<double> surpluses_before_mw = compute_surpluses_mw();
  const PowerFlow before = power_flow_;
  open();
  const std::vector<double> surpluses_mw = compute_surpluses_mw();
  for (std::uint32_t index = 0; index < islands_.size(); ++index) {
    if (!has_own_frequency(index)) {
      continue;
    }
    // The units also take with them their share of the imbalance that dispatch has already
    // replaced.
    const std::uint32_t parent = before.get_island(first_buses_[index]);
    double lost_share = 0;
    for (std::size_t unit = 0; unit < model_->generators.size(); ++unit) {
      if (is_island_unit(before, unit, parent) && !is_island_unit(power_flow_, unit, index)) {
        lost_share += before.get_slack_share(unit);
      }
    }
    double& deficit_mw = islands_[index].deficit_mw;
    const double redispatch_mw = lost_share * (-surpluses_before_mw[parent] - deficit_mw);
    deficit_mw += surpluses_before_mw[parent] - surpluses_mw[index] + redispatch_mw;
  }
}

bool GridSimulation::is_island_unit(const PowerFlow& power_flow, std::size_t unit,
                                    std::uint32_t island) const {
  return power_flow.get_topology().generators[unit] &&
         power_flow.get_island(model_->generators[unit].bus) == island;
}

std::vector<double> GridSimulation::compute_surpluses_mw() const {
  std::vector<double> surpluses_mw(islands_.size());
  for (std::size_t unit = 0; unit < setpoint_mw_.size(); ++unit) {
    if (power_flow_.get_topology().generators[unit]) {
      surpluses_mw[power_flow_.get_island(model_->generators[unit].bus)] += setpoint_mw_[unit];
    }
  }
  for (FeederId feeder = 0; feeder < demand_mw_.size(); ++feeder) {
    surpluses_mw[power_flow_.get_island(model_->feeders[feeder].bus)] -= get_feeder_load_mw(feeder);
  }
  return surpluses_mw;
}

double GridSimulation::compute_redispatch_mw(ContingencyId contingency) const {
  const Contingency& lost = model_->contingencies[contingency];
  if (lost.kind == ContingencyKind::line) {
    return 0;
  }
  const std::uint32_t island = power_flow_.get_island(model_->generators[lost.element].bus);
  return has_own_frequency(island)
             ? power_flow_.get_slack_share(lost.element) *
                   (-compute_surpluses_mw()[island] - islands_[island].deficit_mw)
             : 0;
}

std::vector<double> GridSimulation::compute_outputs_mw(std::uint32_t island, double added_mw,
                                                       std::vector<double>& load_mw) const {
  std::vector<double> output_mw = setpoint_mw_;
  for (std::size_t unit = 0; unit < output_mw.size(); ++unit) {
    if (power_flow_.get_island(model_->generators[unit].bus) == island) {
      output_mw[unit] += added_mw * power_flow_.get_slack_share(unit);
    }
  }
  power_flow_.limit_governors(setpoint_mw_, output_mw, load_mw);
  return output_mw;
}

const FrequencyResponse& GridSimulation::get_response(std::uint32_t index) const {
  const IslandState& island = islands_[index];
  if (!island.response) {
    // The governors act from the dispatch, which includes what generation control has replaced.
    std::vector<double> load_mw = get_connected_loads();
    for (FeederId feeder = 0; islands_.size() > 1 && feeder < load_mw.size(); ++feeder) {
      load_mw[feeder] =
          power_flow_.get_island(model_->feeders[feeder].bus) == index ? load_mw[feeder] : 0;
    }
    const double connected_mw = std::reduce(load_mw.begin(), load_mw.end());
    const double imbalance_mw = -compute_surpluses_mw()[index];
    compute_outputs_mw(index, imbalance_mw, load_mw);
    island.unreplaceable_mw = connected_mw - std::reduce(load_mw.begin(), load_mw.end());
    Topology topology = power_flow_.get_topology();
    for (std::size_t unit = 0; unit < topology.generators.size(); ++unit) {
      topology.generators[unit] = is_island_unit(power_flow_, unit, index);
    }
    island.response = compute_frequency_response(
        governed_model_ ? *governed_model_ : *model_, topology, connected_mw,
        compute_outputs_mw(index, imbalance_mw - island.deficit_mw, load_mw));
  }
  return *island.response;
}

void GridSimulation::reset_min_frequency() {
  for (IslandState& island : islands_) {
    island.extremes = {island.frequency.drop_hz, -island.frequency.drop_hz};
    island.is_new = false;
    island.was_down = island.has_collapsed || !island.is_energized;
  }
}

double GridSimulation::get_local_frequency_hz(SubstationId substation) const {
  return model_->frequency.nominal_hz - islands_[substation_islands_[substation]].frequency.drop_hz;
}

std::vector<OtherIsland> GridSimulation::list_other_islands(bool includes_prediction) const {
  const double nominal_hz = model_->frequency.nominal_hz;
  const double max_hz = collapse_deviation_pu * nominal_hz;
  std::vector<OtherIsland> listed;
  for (std::uint32_t index = 1; index < islands_.size(); ++index) {
    const IslandState& island = islands_[index];
    if (!island.has_load) {
      continue;
    }
    FrequencyExtremes extremes = island.extremes;
    if (includes_prediction && island.is_energized && !island.has_collapsed) {
      const FrequencyExtremes predicted =
          predict_extremes(get_response(index), island.frequency, island.deficit_mw);
      extremes.add_drop(std::min(predicted.max_drop_hz, max_hz));
      extremes.add_drop(-std::min(predicted.max_rise_hz, max_hz));
    }
    OtherIsland& item =
        listed.emplace_back(OtherIsland{.first_bus = first_buses_[index],
                                        .is_energized = island.is_energized,
                                        .is_new = island.is_new,
                                        .was_down = island.was_down,
                                        .frequency_hz = nominal_hz - island.frequency.drop_hz,
                                        .min_frequency_hz = nominal_hz - extremes.max_drop_hz,
                                        .max_frequency_hz = nominal_hz + extremes.max_rise_hz});
    for (SubstationId substation = 0; substation < substation_islands_.size(); ++substation) {
      if (substation_islands_[substation] == index) {
        item.substations.push_back(substation);
      }
    }
  }
  return listed;
}

}  // namespace ras::sim
