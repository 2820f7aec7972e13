#include "arming/estimation/snapshot_estimation.hpp"

#include <fmt/core.h>

#include <cmath>
#include <map>
#include <numeric>
#include <set>

#include "arming/estimation/operating_point.hpp"
#include "arming/types/alarm_text.hpp"
#include "base/errors.hpp"
#include "base/quantile.hpp"
#include "grid/element_names.hpp"

namespace ras {
namespace {

/// Independent faults do not make this share of the feeders jump to plausible values at once.
constexpr double min_step_share = 0.25;
/// A smaller change of the flows, as the norm of its shares of their ratings, is model error.
constexpr double min_flow_change = 0.03;
/// A flow that has moved against the direction of a reclose by more than this share of its rating
/// is an outlier. The other direction has no limit, since a cold load exceeds its nominal value.
constexpr double max_flow_error = 0.15;
/// Two measurements of a supply agree within this share of its capacity.
constexpr double max_supply_error = 0.05;
/// The other meters of a bus do not show that a supply is further above its capacity than this.
constexpr double max_inferred_capacity_multiple = 1.2;

/// Believes the feeders' jumps at once if they are a step of the whole load.
void accept_load_step(std::vector<PointState>& feeders) {
  const auto jump_count = std::ranges::count_if(
      feeders, [](const PointState& state) { return state.jump_mw.has_value(); });
  const auto closed_count = std::ranges::count(feeders, true, &PointState::is_closed);
  if (static_cast<double>(jump_count) <= min_step_share * static_cast<double>(closed_count)) {
    return;
  }
  for (PointState& state : feeders) {
    if (state.jump_mw) {
      state = {*state.jump_mw};
    }
  }
}

double sum_mw(const std::vector<PointState>& states) {
  return std::transform_reduce(states.begin(), states.end(), 0.0, std::plus{},
                               [](const PointState& state) { return state.mw; });
}

/// Units jump whenever another trips or returns, or much load is switched. Believes each jump that
/// brings the supply closer to the load, which a spike does not.
void accept_redispatch(double load_mw, std::vector<PointState>& generators) {
  double surplus_mw = sum_mw(generators) - load_mw;
  for (PointState& state : generators) {
    const double change_mw = state.jump_mw.value_or(state.mw) - state.mw;
    if (std::abs(surplus_mw + change_mw) < std::abs(surplus_mw)) {
      surplus_mw += change_mw;
      state = {state.mw + static_cast<float>(change_mw)};
    }
  }
}

/// The measured total over the nominal total.
struct LoadRatio {
  double measured_mw = 0;
  double nominal_mw = 0;

  void add(const PointState& state, double point_nominal_mw) {
    if (state.is_trusted && state.is_closed && point_nominal_mw > 0) {
      measured_mw += state.mw;
      nominal_mw += point_nominal_mw;
    }
  }
  bool is_known() const { return nominal_mw > 0; }
  float scale(double value_mw) const {
    return static_cast<float>(value_mw * measured_mw / nominal_mw);
  }
};

LoadRatio compute_grid_ratio(const GridModel& model, const std::vector<PointState>& feeders) {
  LoadRatio ratio;
  for (FeederId feeder = 0; feeder < feeders.size(); ++feeder) {
    ratio.add(feeders[feeder], model.feeders[feeder].load_mw);
  }
  return ratio;
}

/// An untrusted feeder follows the trusted ones of its zone, or else those of the whole grid. With
/// none, it keeps its last good value.
void substitute_feeders(const GridModel& model, const LoadRatio& grid_ratio,
                        std::vector<PointState>& feeders) {
  std::vector<LoadRatio> zone_ratios(model.zones.size());
  for (FeederId feeder = 0; feeder < feeders.size(); ++feeder) {
    zone_ratios[model.get_feeder_zone(feeder)].add(feeders[feeder], model.feeders[feeder].load_mw);
  }
  for (FeederId feeder = 0; feeder < feeders.size() && grid_ratio.is_known(); ++feeder) {
    if (!feeders[feeder].is_trusted && feeders[feeder].is_closed) {
      const LoadRatio& zone_ratio = zone_ratios[model.get_feeder_zone(feeder)];
      const float scaled_mw =
          (zone_ratio.is_known() ? zone_ratio : grid_ratio).scale(model.feeders[feeder].load_mw);
      // The loss of the EMS leaves too few meters to show that a load has fallen.
      feeders[feeder].mw =
          model.has_node_at_feeder(feeder) ? scaled_mw : std::max(scaled_mw, feeders[feeder].mw);
    }
  }
}

/// A unit follows the load, and an interconnector keeps its schedule.
float compute_nominal_output_mw(const Generator& generator, const LoadRatio& load_ratio) {
  return !generator.is_interconnector && load_ratio.is_known()
             ? load_ratio.scale(generator.output_mw)
             : static_cast<float>(generator.output_mw);
}

/// An untrusted unit lies between its last good value and its nominal output at the present load,
/// where supply and load balance best. A deficit beyond that is theirs too, by participation.
void substitute_generators(const GridModel& model, const LoadRatio& load_ratio, double load_mw,
                           std::vector<PointState>& generators) {
  std::vector<double> ranges_mw(generators.size());
  std::vector<double> participations(generators.size());
  for (std::size_t index = 0; index < generators.size(); ++index) {
    if (PointState& state = generators[index]; !state.is_trusted && state.is_closed) {
      const float nominal_mw = compute_nominal_output_mw(model.generators[index], load_ratio);
      ranges_mw[index] = std::abs(state.mw - nominal_mw);
      participations[index] = model.generators[index].participation;
      state.max_mw = state.mw = std::max(state.mw, nominal_mw);
    }
  }
  const double surplus_mw = sum_mw(generators) - load_mw;
  const std::vector<double>& weights = surplus_mw > 0 ? ranges_mw : participations;
  const double total_weight = std::reduce(weights.begin(), weights.end());
  const double change_mw = surplus_mw > 0 ? -std::min(surplus_mw, total_weight) : -surplus_mw;
  for (std::size_t index = 0; index < generators.size() && total_weight > 0; ++index) {
    generators[index].mw += static_cast<float>(change_mw * weights[index] / total_weight);
  }
}

/// The output that replaces that of a trusted meter, if two sources agree against it. surplus_mw is
/// the grid's supply less its load, with meter_mw.
std::optional<float> find_refuting_mw(const Generator& unit, const SupplyEvidence& evidence,
                                      float meter_mw, double surplus_mw) {
  const auto improves_balance = [&](float output_mw) {
    return std::abs(surplus_mw + output_mw - meter_mw) < std::abs(surplus_mw);
  };
  const auto& [relay_mw, bus_mw, is_constant] = evidence;
  if (relay_mw) {
    const bool is_confirmed = bus_mw ? std::abs(*relay_mw - *bus_mw) < std::abs(meter_mw - *bus_mw)
                                     : improves_balance(*relay_mw);
    return is_confirmed ? relay_mw : std::nullopt;
  }
  return is_constant && bus_mw && improves_balance(*bus_mw) &&
                 std::abs(*bus_mw) <= max_inferred_capacity_multiple * unit.capacity_mw &&
                 (*bus_mw > 0 || unit.is_interconnector)
             ? bus_mw
             : std::nullopt;
}

/// A supply's relays replace an estimate that differs from them. A trusted meter gives way only to
/// two sources. Supplies with relays go first, so that no other is blamed for their error.
void replace_refuted_supplies(const GridModel& model, const LoadRatio& load_ratio, double load_mw,
                              std::span<const SupplyEvidence> evidence, GridSnapshot& snapshot) {
  std::vector<PointState> estimates = snapshot.generators;
  substitute_generators(model, load_ratio, load_mw, estimates);
  double surplus_mw = sum_mw(snapshot.generators) - load_mw;
  std::vector<std::uint32_t> order(estimates.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_partition(order,
                                [&](auto index) { return evidence[index].relay_mw.has_value(); });
  std::set<BusIndex> corrected_buses;
  for (const std::uint32_t index : order) {
    const Generator& unit = model.generators[index];
    PointState& state = snapshot.generators[index];
    if (!state.is_closed || (!evidence[index].relay_mw && corrected_buses.contains(unit.bus))) {
      continue;
    }
    const std::optional<float> output_mw =
        state.is_trusted ? find_refuting_mw(unit, evidence[index], state.mw, surplus_mw)
                         : evidence[index].relay_mw;
    if (!output_mw) {
      continue;
    }
    if (std::abs(*output_mw - estimates[index].mw) <=
        max_supply_error * std::max<double>(unit.capacity_mw, std::abs(*output_mw))) {
      // The relays and the grid's balance are two sources, so the loss needs no high estimate.
      if (!state.is_trusted) {
        surplus_mw += *output_mw - state.mw;
        state = {.mw = *output_mw, .max_mw = *output_mw};
      }
      continue;
    }
    if (const ElementId element{ElementKind::generator, index}; state.is_trusted) {
      add_alarm_item(
          snapshot.alarms,
          evidence[index].is_meter_constant ? ArmingAlarmKind::telemetry_frozen
                                            : ArmingAlarmKind::telemetry_invalid,
          [&] {
            return fmt::format("{} reads {:.0f} MW but carries {:.0f} MW",
                               get_element_name(model, element), state.mw, *output_mw);
          },
          element);
    }
    surplus_mw += *output_mw - state.mw;
    corrected_buses.insert(unit.bus);
    state = {.mw = *output_mw, .max_mw = estimates[index].max_mw};
  }
}

/// A reading that the balance of the bus, or else of the grid, refutes is a fault of the relays.
/// Any other may be a real fall that the meter has not shown yet, and counts only to
/// min_relay_share.
void record_low_relays(std::span<const SupplyEvidence> evidence, double surplus_mw,
                       std::span<PointState> generators) {
  constexpr float min_relay_share = 0.8F;
  for (std::size_t index = 0; index < generators.size(); ++index) {
    PointState& state = generators[index];
    const auto& [relay_mw, bus_mw, is_constant] = evidence[index];
    const float output_mw = std::max(state.mw, state.max_mw);
    if (state.is_closed && relay_mw && output_mw > 0 && *relay_mw < output_mw) {
      const double balanced_mw = bus_mw.value_or(state.mw - surplus_mw);
      const bool is_refuted = (bus_mw || state.is_trusted) &&
                              std::abs(balanced_mw - output_mw) < std::abs(balanced_mw - *relay_mw);
      state.low_relay_mw = std::max(*relay_mw, is_refuted ? 0 : min_relay_share * output_mw);
    }
  }
}

PointState merge_branch_ends(const PointState& from_end, const PointState& to_end) {
  if (from_end.is_trusted != to_end.is_trusted) {
    return from_end.is_trusted ? from_end : to_end;
  }
  const bool is_closed = from_end.is_closed && to_end.is_closed;
  return {is_closed ? (from_end.mw + to_end.mw) / 2 : 0, is_closed, from_end.is_trusted};
}

/// Each island's is the median of its own substations.
void estimate_frequencies(const GridModel& model, std::span<const PointState> frequencies,
                          GridSnapshot& snapshot) {
  const Islands islands = find_snapshot_islands(model, snapshot);
  const std::vector<std::uint32_t> substation_islands = list_substation_islands(model, islands);
  std::map<std::uint32_t, std::vector<float>> values;
  for (SubstationId substation = 0; substation < frequencies.size(); ++substation) {
    if (frequencies[substation].is_trusted) {
      values[substation_islands[substation]].push_back(frequencies[substation].mw);
    }
  }
  snapshot.frequency_hz = model.frequency.nominal_hz;
  for (auto& [island, island_values] : values) {
    const double median_hz = select_quantile(std::move(island_values), 0.5);
    if (island == 0) {
      snapshot.frequency_hz = median_hz;
    } else {
      snapshot.island_frequencies.push_back({islands.first_buses[island], median_hz});
    }
  }
}

template <typename Element>
void report_topology_changes(const GridModel& model, ElementKind kind,
                             const std::vector<Element>& elements,
                             const std::vector<PointState>& states,
                             std::vector<ArmingAlarm>& alarms) {
  for (std::uint32_t index = 0; index < elements.size(); ++index) {
    if (states[index].is_closed != elements[index].is_in_service) {
      add_alarm_item(alarms, ArmingAlarmKind::topology_change,
                     [&] {
                       return fmt::format("{} {}", get_element_name(model, {kind, index}),
                                          states[index].is_closed ? "closed" : "open");
                     },
                     {{kind, index}});
    }
  }
}

}  // namespace

void complete_snapshot(const GridModel& model, std::span<const PointState> from_ends,
                       std::span<const PointState> to_ends, std::span<const PointState> frequencies,
                       std::span<const ContingencyId> open_relays,
                       std::span<const SupplyEvidence> evidence, GridSnapshot& snapshot) {
  accept_load_step(snapshot.feeders);
  const LoadRatio load_ratio = compute_grid_ratio(model, snapshot.feeders);
  substitute_feeders(model, load_ratio, snapshot.feeders);
  std::ranges::transform(from_ends, to_ends, std::back_inserter(snapshot.branches),
                         merge_branch_ends);
  for (const ContingencyId id : open_relays) {
    const Contingency& contingency = model.contingencies[id];
    auto& elements =
        contingency.kind == ContingencyKind::line ? snapshot.branches : snapshot.generators;
    if (!elements[contingency.element].is_trusted) {
      elements[contingency.element] = {.is_closed = false, .is_trusted = false};
    }
  }
  const double load_mw = sum_mw(snapshot.feeders);
  accept_redispatch(load_mw, snapshot.generators);
  replace_refuted_supplies(model, load_ratio, load_mw, evidence, snapshot);
  substitute_generators(model, load_ratio, load_mw, snapshot.generators);
  record_low_relays(evidence, sum_mw(snapshot.generators) - load_mw, snapshot.generators);
  estimate_frequencies(model, frequencies, snapshot);
  report_topology_changes(model, ElementKind::branch, model.branches, snapshot.branches,
                          snapshot.alarms);
  report_topology_changes(model, ElementKind::generator, model.generators, snapshot.generators,
                          snapshot.alarms);
}

std::optional<PowerFlow> try_factor_network(const GridModel& model, const Topology& topology) {
  try {
    return PowerFlow(model, topology);
  } catch (const InputError&) {
    return std::nullopt;
  }
}

void infer_silent_recloses(const GridModel& model, GridSnapshot& snapshot) {
  std::map<ZoneId, std::vector<FeederId>> suspects;
  for (FeederId feeder = 0; feeder < snapshot.feeders.size(); ++feeder) {
    if (!snapshot.feeders[feeder].is_closed && !model.feeders[feeder].is_retired &&
        snapshot.substations[model.get_feeder_substation(feeder)] == SubstationHealth::silent) {
      suspects[model.get_feeder_zone(feeder)].push_back(feeder);
    }
  }
  const LoadRatio load_ratio = compute_grid_ratio(model, snapshot.feeders);
  if (suspects.empty() || !load_ratio.is_known() ||
      std::ranges::none_of(snapshot.branches, &PointState::is_trusted)) {
    return;
  }
  const std::optional<PowerFlow> power_flow =
      try_factor_network(model, make_operating_point(model, snapshot).topology);
  if (!power_flow) {
    return;
  }
  const auto compute_flows_mw = [&](const GridSnapshot& state) {
    const OperatingPoint point = make_operating_point(model, state);
    return power_flow->solve(point.feeder_mw, point.generator_mw).branch_flow_mw;
  };
  std::vector<double> open_mw = compute_flows_mw(snapshot);
  const auto sum_load_mw = [&](const std::vector<FeederId>& feeders) {
    return std::transform_reduce(
        feeders.begin(), feeders.end(), 0.0, std::plus{},
        [&](FeederId feeder) { return std::abs(load_ratio.scale(model.feeders[feeder].load_mw)); });
  };
  // The load of the zones that are decided later, which can add to any flow.
  double undecided_mw = 0;
  for (const auto& [zone, feeders] : suspects) {
    undecided_mw += sum_load_mw(feeders);
  }
  for (const auto& [zone, feeders] : suspects) {
    undecided_mw -= sum_load_mw(feeders);
    GridSnapshot reclosed = snapshot;
    for (const FeederId feeder : feeders) {
      PointState& state = reclosed.feeders[feeder];
      state = {.mw = load_ratio.scale(model.feeders[feeder].load_mw),
               .is_trusted = false,
               .is_sheddable = state.is_sheddable};
    }
    substitute_generators(model, load_ratio, sum_mw(reclosed.feeders), reclosed.generators);
    std::vector<double> closed_mw = compute_flows_mw(reclosed);
    // The least-squares share of the feeders' load that has returned is projection / norm.
    double projection = 0;
    double norm = 0;
    for (std::size_t branch = 0; branch < open_mw.size(); ++branch) {
      const double rating_mw = model.branches[branch].emergency_rating_mw;
      if (snapshot.branches[branch].is_trusted && rating_mw > 0) {
        const double change = (closed_mw[branch] - open_mw[branch]) / rating_mw;
        const double residual = (snapshot.branches[branch].mw - open_mw[branch]) / rating_mw;
        if ((change < 0 ? residual : -residual) <= undecided_mw / rating_mw + max_flow_error) {
          projection += change * residual;
          norm += change * change;
        }
      }
    }
    if (norm > min_flow_change * min_flow_change && projection > norm / 2) {
      snapshot = std::move(reclosed);
      open_mw = std::move(closed_mw);
    }
  }
}

double estimate_returning_supply_mw(const GridModel& model, const GridSnapshot& snapshot,
                                    const Contingency& contingency) {
  if (contingency.kind == ContingencyKind::line) {
    return 0;
  }
  return std::max(0.0F, compute_nominal_output_mw(model.generators[contingency.element],
                                                  compute_grid_ratio(model, snapshot.feeders)));
}

}  // namespace ras
