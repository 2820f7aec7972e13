#include "grid/frequency_response.hpp"

#include <algorithm>
#include <cmath>

#include "grid/generator_fleet.hpp"

namespace ras {
namespace {

constexpr Duration integration_step = 50ms;
/// Governors at their limits leave a slow approach to the final value, which is followed this far.
constexpr Duration settling_horizon = 300s;
/// The fast modes decay first, so a prediction's step grows to its elapsed time divided by this.
constexpr int step_divisor = 32;
constexpr double min_deviation_hz = 1e-6;

double compute_governor_input_hz(const FrequencyResponse& response, const FrequencyState& state) {
  return response.governor_fast_fraction * state.drop_hz +
         (1 - response.governor_fast_fraction) * state.lagged_drop_hz;
}

double compute_governor_gain_mw_per_hz(const FrequencyResponse& response, double input_hz) {
  const GovernorCurve& curve =
      input_hz > 0 ? response.raising_governors : response.lowering_governors;
  return response.governor_scale * curve.compute_mean_gain_mw_per_hz(std::abs(input_hz));
}

/// One step of the trapezoidal rule, which is stable for any inertia.
FrequencyState integrate_step(const FrequencyResponse& response, const FrequencyState& state,
                              double deficit_mw, Duration step) {
  const double half_step_s = std::chrono::duration<double>(step).count() / 2;
  const double governor_gain =
      compute_governor_gain_mw_per_hz(response, compute_governor_input_hz(response, state) +
                                                    std::copysign(min_deviation_hz, deficit_mw));
  const double fast_gain =
      response.governor_fast_fraction * governor_gain + response.damping_mw_per_hz;
  const double lagged_gain = (1 - response.governor_fast_fraction) * governor_gain;
  const double lag = half_step_s / (response.governor_time_constant_s + half_step_s);
  const double inertia = response.inertia_mw_s_per_hz / half_step_s;
  const double mean_drop_hz =
      (inertia * state.drop_hz + deficit_mw - (1 - lag) * lagged_gain * state.lagged_drop_hz) /
      (inertia + fast_gain + lag * lagged_gain);
  const double mean_lagged_hz = (1 - lag) * state.lagged_drop_hz + lag * mean_drop_hz;
  return {2 * mean_drop_hz - state.drop_hz, 2 * mean_lagged_hz - state.lagged_drop_hz};
}

/// The largest power from 0 to max_mw for which is_safe holds, or 0.
double find_max_safe_mw(double max_mw, const auto& is_safe) {
  constexpr int bisection_count = 22;
  double safe_mw = 0;
  for (int step = 1; step <= bisection_count; ++step) {
    const double power_mw = safe_mw + std::ldexp(max_mw, -step);
    safe_mw = is_safe(power_mw) ? power_mw : safe_mw;
  }
  return safe_mw;
}

/// The deficit that holds the frequency at drop_hz.
double compute_steady_deficit_mw(const FrequencyResponse& response, double drop_hz) {
  return infer_deficit_mw(response, {drop_hz, drop_hz}, 0);
}

}  // namespace

GovernorCurve::GovernorCurve(std::vector<Unit> units) {
  if (!std::ranges::is_sorted(units, {}, &Unit::limit_hz)) {
    std::ranges::sort(units, {}, &Unit::limit_hz);
  }
  segments_.resize(units.size() + 1);
  auto segment = segments_.begin();
  double end_hz = 0;
  double limited_mw = 0;
  double gain_mw_per_hz = 0;
  for (const Unit& unit : units) {
    gain_mw_per_hz += unit.gain_mw_per_hz;
  }
  for (const Unit& unit : units) {
    if (unit.limit_hz > end_hz) {
      end_hz = unit.limit_hz;
      *segment++ = {end_hz, limited_mw, gain_mw_per_hz};
    }
    limited_mw += unit.gain_mw_per_hz * unit.limit_hz;
    gain_mw_per_hz -= unit.gain_mw_per_hz;
  }
  *segment++ = {std::numeric_limits<double>::infinity(), limited_mw, 0};
  segments_.erase(segment, segments_.end());
}

double GovernorCurve::compute_mean_gain_mw_per_hz(double deviation_hz) const {
  deviation_hz = std::max(deviation_hz, min_deviation_hz);
  const auto segment = std::ranges::lower_bound(segments_, deviation_hz, {}, &Segment::end_hz);
  return segment == segments_.end() ? 0
                                    : segment->gain_mw_per_hz + segment->limited_mw / deviation_hz;
}

FrequencyResponse compute_frequency_response(const GridModel& model, const Topology& topology,
                                             double load_mw,
                                             std::span<const double> generator_output_mw) {
  return GeneratorFleet(model, generator_output_mw).compute_response(topology.generators, load_mw);
}

FrequencyState advance_frequency(const FrequencyResponse& response, FrequencyState state,
                                 double deficit_mw, Duration duration) {
  for (; duration > 0s; duration -= integration_step) {
    state = integrate_step(response, state, deficit_mw, std::min(duration, integration_step));
  }
  return state;
}

double infer_deficit_mw(const FrequencyResponse& response, const FrequencyState& state,
                        double drop_rate_hz_per_s) {
  const double input_hz = compute_governor_input_hz(response, state);
  return response.inertia_mw_s_per_hz * drop_rate_hz_per_s +
         compute_governor_gain_mw_per_hz(response, input_hz) * input_hz +
         response.damping_mw_per_hz * state.drop_hz;
}

FrequencyExtremes predict_extremes(const FrequencyResponse& response, FrequencyState state,
                                   double deficit_mw) {
  FrequencyExtremes extremes{state.drop_hz, -state.drop_hz};
  for (Duration time = 0s; time < settling_horizon;) {
    const Duration step = std::max(integration_step, time / step_divisor);
    state = integrate_step(response, state, deficit_mw, step);
    extremes.add_drop(state.drop_hz);
    time += step;
  }
  return extremes;
}

FrequencyExtremes compute_extremes(const FrequencyResponse& response, double loss_mw,
                                   double shed_mw, Duration shed_delay) {
  FrequencyExtremes extremes = predict_extremes(
      response, advance_frequency(response, {}, loss_mw, shed_delay), loss_mw - shed_mw);
  extremes.add_drop(0);
  return extremes;
}

double compute_max_loss_mw(const FrequencyResponse& response, double max_drop_hz,
                           const FrequencyState& state, double deficit_mw) {
  const double max_mw = compute_steady_deficit_mw(response, max_drop_hz) - deficit_mw;
  return find_max_safe_mw(std::max(0.0, max_mw), [&](double loss_mw) {
    return predict_extremes(response, state, deficit_mw + loss_mw).max_drop_hz <= max_drop_hz;
  });
}

double compute_max_surplus_mw(const FrequencyResponse& response, double max_rise_hz,
                              const FrequencyState& state, double deficit_mw) {
  const double max_mw = deficit_mw - compute_steady_deficit_mw(response, -max_rise_hz);
  return find_max_safe_mw(std::max(0.0, max_mw), [&](double shed_mw) {
    return predict_extremes(response, state, deficit_mw - shed_mw).max_rise_hz <= max_rise_hz;
  });
}

double compute_min_shed_mw(const FrequencyResponse& response, double loss_mw, Duration shed_delay,
                           double max_drop_hz) {
  const auto is_safe = [&](double unshed_mw) {
    return compute_max_drop_hz(response, loss_mw, loss_mw - unshed_mw, shed_delay) <= max_drop_hz;
  };
  return is_safe(loss_mw) ? 0 : loss_mw - find_max_safe_mw(loss_mw, is_safe);
}

}  // namespace ras
