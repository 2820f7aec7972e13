#include "arming/analysis/single_exposure.hpp"

#include <cfloat>

#include "arming/network/visit_above.hpp"
#include "base/vectorized.hpp"

namespace ras {
namespace {

/// An entry's buses times the rows. Each bus takes a column in memory, and a pass over it.
constexpr std::size_t max_superposed_element_count = 1'500'000;
/// SingleExposure::max_change_mw is this share of the transfer, plus this multiple of its margin.
constexpr float max_transfer_change_share = 0.5F;
constexpr float max_transfer_margin_factor = 10;
/// As fractions of a limit. A row with more spare capacity keeps the bound on its margin.
constexpr float max_exact_spare = 0.05F;
constexpr float superposition_tolerance = 1e-4F;

/// Fills the buses, and returns their loads.
std::vector<ShedLoad> group_ranks_by_bus(const DraftTable& table, SingleExposure& single) {
  std::vector<ShedLoad> loads;
  for (const Rank rank : single.ranks) {
    const RankedFeeder& feeder = table.get_order().feeders[rank];
    if (loads.empty() || loads.back().bus != feeder.bus) {
      loads.push_back({feeder.bus, feeder.zone});
      single.buses.emplace_back();
    }
    loads.back().load_mw += feeder.load_mw;
    ++single.buses.back().rank_count;
  }
  return loads;
}

/// By row: bounds the effect of any part of the loads, all of whose feeders are positive. Sets the
/// columns of the buses.
FlowVector bound_partial_effects(const OutageModel& outages, std::span<const ShedLoad> loads,
                                 SingleExposure& single) {
  FlowVector bounds = outages.make_zero_vector();
  for (std::size_t index = 0; index < loads.size(); ++index) {
    single.buses[index].column = outages.get_sensitivities().get_column(loads[index].bus).data();
    run_vectorized([load_mw = loads[index].load_mw, column = single.buses[index].column,
                    values = bounds.data(), count = bounds.size()] {
#pragma omp simd
      for (Eigen::Index row = 0; row < count; ++row) {
        values[row] += load_mw * std::abs(column[row]);
      }
    });
  }
  return bounds;
}

void sum_totals(const OutageModel& outages, const Outage& outage, ContingencyId id,
                std::span<const ShedLoad> loads, SingleExposure& single) {
  const std::uint32_t row = outages.get_element_row(id);
  const UnitEffects& effects = outages.get_unit_effects();
  SingleTotals& totals = single.totals;
  totals = {.net_loss_mw = outage.compute_imbalance_mw(loads),
            .deficit_mw = outages.compute_deficit_mw({id}),
            .element_margin_mw = outages.get_exposure().get_max_margins()[row],
            .element_slope = outages.get_capacity_effect().get_slope_magnitude(row)};
  single.imbalance_mw = totals.deficit_mw;
  if (!single.units.empty()) {
    totals.unit_share = effects.sum_shares(single.units);
    totals.unit_output_kw = outages.get_unit_trips()->sum_max_output_kw(single.units);
    single.imbalance_mw = effects.scale_imbalance_mw(totals.net_loss_mw, totals.unit_share);
  }
  single.element_margin_slope =
      totals.element_slope + effects.bound_response_slope(single.units, row);
}

// A pair's flow is the mean of base + 2 * change over its two singles, and so is its bound.
void list_exposed_rows(const OutageModel& outages, const Outage& outage, ContingencyId id,
                       const FlowVector& partial_effects, SingleExposure& single) {
  const Eigen::Index count = outages.get_monitored_count();
  const float* const column = outages.get_outage_columns().col(id).data();
  const FlowVector& max_margins = outages.get_exposure().get_max_margins();
  const float deficit_mw = UnitEffects::max_imbalance_factor * single.totals.deficit_mw;
  // With no deficit, the slopes have a factor of 0, and may not exist.
  const FlowVector& slopes =
      deficit_mw > 0 ? outages.get_capacity_effect().get_slope_magnitudes() : max_margins;
  FlowVector excesses(count);
  run_vectorized([=, excess = excesses.data(), base = outages.get_base_flows().data(),
                  change = single.changes.data(), added = single.added_margins.data(),
                  partial = partial_effects.data(), margin = max_margins.data(),
                  slope = slopes.data(), min_margin = outages.get_min_margin(),
                  margin_mw = single.totals.element_margin_mw, change_mw = single.max_change_mw] {
#pragma omp simd
    for (Eigen::Index row = 0; row < count; ++row) {
      added[row] += margin_mw * std::abs(column[row]);
      excess[row] = std::abs(base[row] + 2 * change[row]) + partial[row] +
                    (margin[row] > min_margin ? margin[row] : min_margin) +
                    2 * (added[row] + deficit_mw * slope[row] + change_mw * std::abs(column[row])) -
                    (1 - superposition_tolerance);
    }
  });
  visit_above(excesses, 0, [&](Eigen::Index index) {
    const auto row = static_cast<std::uint32_t>(index);
    float& added_margin = single.added_margins[row];
    if (outage.opens_row(row)) {
      added_margin = -FLT_MAX;
      return;
    }
    const float min_change_mw = single.max_change_mw - excesses[row] / std::abs(2 * column[row]);
    single.rows.push_back({.row = row,
                           .min_change_mw = min_change_mw,
                           .flow = outages.get_base_flows()[row] + single.changes[row],
                           .transfer_effect = column[row],
                           .added_margin = added_margin});
    added_margin = min_change_mw <= 0 ? -added_margin : added_margin;
  });
  std::ranges::sort(single.rows, {}, &ExposedRow::min_change_mw);
}

void describe_exposed_rows(const OutageModel& outages, const Outage& outage,
                           std::span<const ShedLoad> loads, SingleExposure& single) {
  const UnitEffects& effects = outages.get_unit_effects();
  const Outage::MarginWeights weights = outage.compute_margin_weights();
  for (ExposedRow& exposed : single.rows) {
    const std::uint32_t row = exposed.row;
    const float slope = outages.get_capacity_effect().get_slope_magnitude(row);
    const float max_margin =
        std::max(outages.get_min_margin(), outages.get_exposure().get_max_margins()[row]) +
        weights.drifts_mw[0] * std::abs(exposed.transfer_effect) + weights.deficit_mw * slope +
        effects.bound_error(single.units, row);
    exposed.max_flow = 1 - superposition_tolerance - max_margin;
    exposed.min_flow = -exposed.max_flow;
    if (std::abs(exposed.flow) + max_exact_spare > exposed.max_flow) {
      const float direction = std::copysign(1.0F, exposed.flow);
      (direction > 0 ? exposed.max_flow : exposed.min_flow) =
          direction * (1 - superposition_tolerance - outage.compute_margin(row, loads, direction));
    }
    exposed.margin_slope = slope + effects.bound_response_slope(single.units, row);
  }
}

}  // namespace

SingleExposure describe_exposure(const DraftTable& table, ContingencyId id, bool applies_gains) {
  const OutageModel& outages = table.get_outages();
  const Shed& shed = table.get_singles()[id].shed;
  const Outage outage(outages, {id}, applies_gains);
  SingleExposure single{
      .can_superpose = true, .units = outage.get_units(), .ranks = shed.members.list_ranks()};
  const std::vector<ShedLoad> loads = group_ranks_by_bus(table, single);
  if (outage.splits_grid() || loads.size() * shed.effect.size() > max_superposed_element_count) {
    return {};
  }
  sum_totals(outages, outage, id, loads, single);
  const auto transfer_mw = static_cast<float>(outage.compute_transfers(shed.effect)[0]);
  single.max_change_mw = max_transfer_change_share * std::abs(transfer_mw) +
                         max_transfer_margin_factor * single.totals.element_margin_mw;
  single.changes = shed.effect + transfer_mw * outages.get_outage_columns().col(id);
  outages.get_unit_effects().add_effects(single.units, single.changes);
  const FlowVector partial_effects = bound_partial_effects(outages, loads, single);
  single.added_margins = outages.get_exposure().get_max_drift() * partial_effects;
  outages.get_unit_effects().add_error_bounds(single.units, single.added_margins);
  list_exposed_rows(outages, outage, id, partial_effects, single);
  describe_exposed_rows(outages, outage, loads, single);
  return single;
}

}  // namespace ras
