#include "arming/network/surplus_limit.hpp"

#include <cmath>
#include <numeric>

#include "arming/estimation/operating_point.hpp"
#include "base/time_units.hpp"
#include "grid/frequency_response.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// The ordinary wander of the frequency, as a fraction of nominal.
constexpr double wander_fraction = 0.001;
/// A surplus has raised the frequency to its peak by this time.
constexpr Duration max_rise_time = 10s;
/// The time constant of the slowest frequency meter's filter.
constexpr Duration max_frequency_filter_time = 500ms;

/// Shares the mismatch between load and supply by participation, as the power flow does.
void balance_dispatch(const GridModel& model, double load_mw, OperatingPoint& point) {
  double mismatch_mw = load_mw;
  double participation = 0;
  for (std::size_t unit = 0; unit < model.generators.size(); ++unit) {
    if (point.topology.generators[unit]) {
      mismatch_mw -= point.generator_mw[unit];
      participation += model.generators[unit].participation;
    }
  }
  for (std::size_t unit = 0; unit < model.generators.size() && participation > 0; ++unit) {
    point.generator_mw[unit] += mismatch_mw * model.generators[unit].participation / participation;
  }
}

FrequencyResponse compute_response(const GridModel& model, const GridSnapshot& snapshot,
                                   double shed_mw) {
  OperatingPoint point = restrict_to_main_island(model, make_operating_point(model, snapshot));
  const double load_mw = std::reduce(point.feeder_mw.begin(), point.feeder_mw.end());
  balance_dispatch(model, load_mw, point);
  return compute_frequency_response(model, point.topology, load_mw - shed_mw, point.generator_mw);
}

/// Of the imbalances that the trend cannot show yet: the surpluses for a sign of 1, and the
/// deficits for -1.
double sum_unseen_mw(const GridSnapshot& snapshot, const FrequencyTrend& trend, double sign) {
  double unseen_mw = 0;
  for (const Imbalance& imbalance : snapshot.recent_imbalances) {
    if (imbalance.time + timing::shed_delay > trend.rate_measured_from) {
      unseen_mw += std::max(0.0, sign * imbalance.surplus_mw);
    }
  }
  return unseen_mw;
}

double estimate_deficit_mw(const GridSnapshot& snapshot, const FrequencyResponse& response,
                           const FrequencyTrend& trend) {
  return infer_deficit_mw(response, {trend.drop_hz, trend.lagged_drop_hz},
                          trend.drop_rate_hz_per_s) +
         sum_unseen_mw(snapshot, trend, -1);
}

double compute_surplus_mw(const GridModel& model, const GridSnapshot& snapshot, double max_rise_hz,
                          const FrequencyTrend& trend, double unseen_mw = 0) {
  const FrequencyState state{trend.drop_hz, trend.lagged_drop_hz};
  const FrequencyResponse unshed = compute_response(model, snapshot, 0);
  const double deficit_mw = infer_deficit_mw(unshed, state, trend.drop_rate_hz_per_s) - unseen_mw;
  // Load that is shed no longer damps the rise. The first result bounds that load from above.
  const double upper_mw = compute_max_surplus_mw(unshed, max_rise_hz, state, deficit_mw);
  return compute_max_surplus_mw(compute_response(model, snapshot, upper_mw), max_rise_hz, state,
                                deficit_mw) /
         max_load_growth;
}

}  // namespace

double compute_quiet_surplus_mw(const GridModel& model, const GridSnapshot& snapshot) {
  const FrequencyModel& frequency = model.frequency;
  return compute_surplus_mw(
      model, snapshot, get_max_rise_hz(frequency) - wander_fraction * frequency.nominal_hz, {});
}

FrequencyTrend estimate_frequency_trend(const GridModel& model, const GridSnapshot& snapshot) {
  const double drop_hz = model.frequency.nominal_hz - snapshot.frequency_hz;
  return snapshot.frequency_trend.value_or(
      FrequencyTrend{drop_hz, drop_hz, 0, snapshot.time - max_rise_time});
}

double compute_max_pickup_mw(const GridModel& model, const GridSnapshot& snapshot,
                             double max_drop_hz) {
  const FrequencyTrend trend = estimate_frequency_trend(model, snapshot);
  const FrequencyResponse response = compute_response(model, snapshot, 0);
  return model.frequency.cap_headroom_mw(
      compute_max_loss_mw(response, max_drop_hz, {trend.drop_hz, trend.lagged_drop_hz},
                          estimate_deficit_mw(snapshot, response, trend)));
}

double compute_measured_surplus_mw(const GridModel& model, const GridSnapshot& snapshot) {
  const FrequencyTrend trend = estimate_frequency_trend(model, snapshot);
  const double unseen_mw = sum_unseen_mw(snapshot, trend, 1);
  // A rise beyond the wander comes from a shed, and the wander can still add to it.
  const double wander_hz = wander_fraction * model.frequency.nominal_hz;
  const double max_rise_hz =
      get_max_rise_hz(model.frequency) - std::clamp(-trend.drop_hz - wander_hz, 0.0, wander_hz);
  return std::max(0.0, compute_surplus_mw(model, snapshot, max_rise_hz, trend, unseen_mw));
}

Imbalance apply_meter_lag(const GridSnapshot& snapshot, Imbalance imbalance) {
  if (const std::optional<FrequencyTrend>& trend = snapshot.frequency_trend;
      trend && imbalance.time < trend->rate_measured_from) {
    const Duration age = trend->rate_measured_from - imbalance.time;
    imbalance.surplus_mw *= std::exp(-to_seconds(age) / to_seconds(max_frequency_filter_time));
    imbalance.time = trend->rate_measured_from;
  }
  return imbalance;
}

double compute_safe_surplus_mw(const GridModel& model, const GridSnapshot& snapshot) {
  const double surplus_mw = std::min(compute_quiet_surplus_mw(model, snapshot),
                                     compute_measured_surplus_mw(model, snapshot));
  return std::max(0.0, surplus_mw - snapshot.reserved_surplus_mw);
}

std::optional<double> predict_max_drop_hz(const GridModel& model, const GridSnapshot& snapshot) {
  const std::optional<FrequencyTrend>& trend = snapshot.frequency_trend;
  if (!trend) {
    return std::nullopt;
  }
  // The load of reclosing_feeders is not in the trend. An imbalance after the snapshot gives it.
  const bool has_pickup =
      std::ranges::any_of(snapshot.recent_imbalances, [&](const Imbalance& item) {
        return item.time > snapshot.time && item.surplus_mw < 0 && !item.contingency;
      });
  const bool has_surplus = -trend->drop_hz > wander_fraction * model.frequency.nominal_hz;
  if (!has_surplus && !has_pickup && !snapshot.reclosing_feeders.empty()) {
    return std::nullopt;
  }
  const FrequencyState state{trend->drop_hz, trend->lagged_drop_hz};
  const FrequencyResponse response = compute_response(model, snapshot, 0);
  const double deficit_mw = estimate_deficit_mw(snapshot, response, *trend);
  return predict_extremes(response, state, deficit_mw).max_drop_hz;
}

}  // namespace ras
