#include "arming/units/available_units.hpp"

#include <cmath>
#include <numeric>

#include "arming/network/surplus_limit.hpp"
#include "arming/units/unit_availability.hpp"
#include "base/parallel_for.hpp"
#include "grid/trippable_units.hpp"
#include "scheme/table/unit_rule.hpp"

namespace ras {
namespace {

/// The longest delay of an under-frequency stage, and what the second stage is kept clear by.
constexpr Duration max_stage_delay = 400ms;
constexpr double second_stage_margin_hz = 0.03;

/// Whether the first under-frequency stage stops the fall after trip_mw is lost with no shed.
bool keeps_second_stage(const FrequencyModel& frequency, FrequencyResponse response,
                        double generation_mw, double stage_mw, double trip_mw) {
  constexpr Duration step = 50ms;
  constexpr Duration max_fall_time = 30s;
  const double remaining_share = 1 - trip_mw / generation_mw;
  response.inertia_mw_s_per_hz *= remaining_share;
  response.governor_scale = remaining_share;
  const std::vector<double>& stages_hz = frequency.underfrequency_stages_hz;
  FrequencyState state;
  for (Duration time{}; state.drop_hz < frequency.nominal_hz - stages_hz[0]; time += step) {
    if (time > max_fall_time) {
      return true;
    }
    state = advance_frequency(response, state, trip_mw, step);
  }
  state = advance_frequency(response, state, trip_mw, max_stage_delay + timing::breaker_time);
  return predict_extremes(response, state, trip_mw - stage_mw).max_drop_hz <
         frequency.nominal_hz - stages_hz[1] - second_stage_margin_hz;
}

double compute_max_single_mw(const GridModel& model, const FlowSolution& solution,
                             const OperatingPoint& island) {
  constexpr int step_count = 12;
  const double load_mw = std::reduce(island.feeder_mw.begin(), island.feeder_mw.end());
  if (model.frequency.underfrequency_stages_hz.size() < 2 || load_mw <= 0) {
    return std::max(0.0, load_mw);
  }
  double stage_mw = 0;
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    stage_mw += model.feeders[feeder].underfrequency_stage == 0U ? island.feeder_mw[feeder] : 0;
  }
  const FrequencyResponse response =
      compute_frequency_response(model, island.topology, load_mw, solution.generator_output_mw);
  double safe_mw = 0;
  for (int step = 1; step <= step_count; ++step) {
    const double trip_mw = safe_mw + std::ldexp(load_mw, -step);
    if (keeps_second_stage(model.frequency, response, load_mw, stage_mw, trip_mw)) {
      safe_mw = trip_mw;
    }
  }
  return safe_mw;
}

/// The nearest line comes first.
std::vector<ContingencyId> list_radial_lines(const RadialLines& radial_lines, BusIndex bus) {
  std::vector<ContingencyId> lines;
  std::ranges::copy_if(radial_lines.get_lines(), std::back_inserter(lines),
                       [&](ContingencyId line) { return radial_lines.is_bus_behind(bus, line); });
  std::ranges::sort(lines, [&](ContingencyId first, ContingencyId second) {
    return first != second && radial_lines.is_behind(first, second);
  });
  return lines;
}

/// By contingency. An idle generator counts if its governor can load it.
std::vector<std::uint32_t> count_sources(const GridModel& model, const FlowSolution& solution,
                                         const BalanceConstraint& balance) {
  std::vector<std::uint32_t> counts(model.contingencies.size());
  for (std::size_t index = 0; index < model.generators.size(); ++index) {
    const Generator& generator = model.generators[index];
    if (balance.get_main_island().topology.generators[index] &&
        (generator.participation > 0 ||
         std::abs(solution.generator_output_mw[index]) >= min_unit_output_mw)) {
      for (const ContingencyId line :
           list_radial_lines(balance.get_radial_lines(), generator.bus)) {
        ++counts[line];
      }
    }
  }
  return counts;
}

std::uint32_t round_up_to_kw(double power_mw) {
  return static_cast<std::uint32_t>(std::min<double>(std::ceil(1000 * power_mw), UINT32_MAX));
}

}  // namespace

UnitTrips make_unit_trips(const GridModel& model, const GridSnapshot& snapshot,
                          const Settings& settings, const PowerFlow& power_flow,
                          const FlowSolution& solution, const BalanceConstraint& balance,
                          const UnitSet* considered_units, std::size_t thread_count) {
  std::vector<AvailableUnit> units;
  for (const TrippableUnit& registered : model.trippable_units) {
    const UnitId id = registered.generator;
    const std::uint32_t index = get_generator_index(id);
    const double output_mw = solution.generator_output_mw[index];
    if ((considered_units != nullptr && !std::ranges::binary_search(*considered_units, id)) ||
        output_mw < min_unit_output_mw || units.size() == max_armed_unit_count ||
        !is_unit_available(model, snapshot, settings, power_flow, id)) {
      continue;
    }
    const Generator& generator = model.generators[index];
    std::vector<ContingencyId> lines = list_radial_lines(balance.get_radial_lines(), generator.bus);
    // The rule has no loss for a line that feeds the unit's side, so it would count the unit even
    // after that line has opened.
    if (std::ranges::any_of(lines,
                            [&](auto line) { return balance.get_real_loss_mw(line) == 0; })) {
      continue;
    }
    // The power flow spreads the grid's losses and the meters' errors over every unit.
    const double high_mw = std::max<double>(output_mw, snapshot.generators[index].mw);
    units.push_back({.id = id,
                     .bus = generator.bus,
                     .substation = model.buses[generator.bus].substation,
                     .contingency = find_monitoring_contingency(model, id),
                     .radial_lines = std::move(lines),
                     .output_mw = output_mw,
                     .max_output_kw = round_up_to_kw(
                         std::clamp(generator.capacity_mw, high_mw, max_load_growth * high_mw)),
                     .loss_mw = high_mw,
                     .cost = registered.cost * output_mw});
  }
  run_parallel_for(units.size(), thread_count, [&](std::size_t index) {
    AvailableUnit& unit = units[index];
    unit.shares = balance.compute_unit_shares(unit.id);
    unit.loss_mw += balance.get_headroom_mw() * std::max(unit.shares.inertia, unit.shares.governor);
  });
  std::ranges::sort(units, {}, &AvailableUnit::id);
  const UnitLimits limits{static_cast<std::uint32_t>(1000 * compute_free_cap_mw(model, snapshot)),
                          compute_max_single_mw(model, solution, balance.get_main_island())};
  return {std::move(units), limits, count_sources(model, solution, balance)};
}

void add_armed_units(const UnitTrips& trips, const ShedOrder& order, CommonSection& common) {
  common.max_generation_trip_kw = trips.get_limits().cap_kw;
  for (const AvailableUnit& unit : trips.get_units()) {
    common.units.push_back({unit.id, unit.substation, unit.max_output_kw,
                            order.round_down_to_units(unit.output_mw),
                            order.round_up_to_units(unit.loss_mw), unit.contingency});
    if (!unit.contingency && !unit.radial_lines.empty()) {
      common.units.back().contingency = unit.radial_lines.front();
    }
    for (const ContingencyId line : unit.radial_lines) {
      common.contingencies[line].source_count = trips.get_source_count(line);
    }
  }
}

void remove_unused_units(CommonSection& common) {
  std::vector<bool> is_used(common.units.size());
  const auto visit_indices = [&](const auto& visit) {
    for (ContingencyRule& rule : common.contingencies) {
      std::ranges::for_each(rule.units, visit);
      for (PairUnits& pair : rule.pair_units) {
        std::ranges::for_each(pair.units, visit);
      }
    }
  };
  visit_indices([&](std::uint32_t index) { is_used[index] = true; });
  std::vector<std::uint32_t> new_indices;
  std::vector<ArmedUnit> used;
  for (std::size_t index = 0; index < is_used.size(); ++index) {
    new_indices.push_back(used.size());
    if (is_used[index]) {
      used.push_back(common.units[index]);
    }
  }
  visit_indices([&](std::uint32_t& index) { index = new_indices[index]; });
  common.units = std::move(used);
  if (common.units.empty()) {
    common.max_generation_trip_kw = 0;
    std::ranges::for_each(common.contingencies, [](auto& rule) { rule.source_count = 1; });
  }
}

}  // namespace ras
