#include "grid/frequency_response.hpp"

#include <algorithm>

namespace ras {
namespace {

constexpr Duration integration_step = 50ms;
/// Every nadir of a realistic grid is reached within this time.
constexpr Duration nadir_horizon = 30s;
/// Keeps the equations solvable when the last synchronous unit has tripped.
constexpr double min_inertia_mw_s = 1e-3;

/// One step of the trapezoidal rule, which is stable for any inertia.
FrequencyState integrate_step(const FrequencyResponse& response, const FrequencyState& state,
                              double deficit_mw, Duration step) {
  const double half_step_s = std::chrono::duration<double>(step).count() / 2;
  const double fast_gain =
      response.governor_fast_fraction * response.governor_mw_per_hz + response.damping_mw_per_hz;
  const double lagged_gain = (1 - response.governor_fast_fraction) * response.governor_mw_per_hz;
  const double lag = half_step_s / (response.governor_time_constant_s + half_step_s);
  const double inertia = response.inertia_mw_s_per_hz / half_step_s;
  const double mean_drop_hz =
      (inertia * state.drop_hz + deficit_mw - (1 - lag) * state.lagged_governor_mw) /
      (inertia + fast_gain + lag * lagged_gain);
  const double mean_governor_mw =
      (1 - lag) * state.lagged_governor_mw + lag * lagged_gain * mean_drop_hz;
  return {2 * mean_drop_hz - state.drop_hz, 2 * mean_governor_mw - state.lagged_governor_mw};
}

}  // namespace

FrequencyResponse compute_frequency_response(const GridModel& model, const Topology& topology,
                                             double load_mw) {
  double inertia_mw_s = 0;
  double governed_mw = 0;
  for (std::size_t index = 0; index < model.generators.size(); ++index) {
    if (topology.generators[index]) {
      const Generator& generator = model.generators[index];
      inertia_mw_s += generator.inertia_mw_s;
      governed_mw += generator.participation > 0 ? generator.capacity_mw : 0;
    }
  }
  const FrequencyModel& frequency = model.frequency;
  return {
      .inertia_mw_s_per_hz = 2 * std::max(inertia_mw_s, min_inertia_mw_s) / frequency.nominal_hz,
      .governor_mw_per_hz = governed_mw / (frequency.droop_pu * frequency.nominal_hz),
      .damping_mw_per_hz =
          frequency.load_damping_pu * std::max(load_mw, 0.0) / frequency.nominal_hz,
      .governor_fast_fraction = frequency.governor_fast_fraction,
      .governor_time_constant_s = frequency.governor_time_constant_s};
}

FrequencyState advance_frequency(const FrequencyResponse& response, FrequencyState state,
                                 double deficit_mw, Duration duration) {
  for (; duration > 0s; duration -= integration_step) {
    state = integrate_step(response, state, deficit_mw, std::min(duration, integration_step));
  }
  return state;
}

double predict_max_drop_hz(const FrequencyResponse& response, FrequencyState state,
                           double deficit_mw) {
  double max_drop_hz = state.drop_hz;
  for (Duration time = 0s; time < nadir_horizon; time += integration_step) {
    state = integrate_step(response, state, deficit_mw, integration_step);
    max_drop_hz = std::max(max_drop_hz, state.drop_hz);
  }
  return max_drop_hz;
}

double compute_max_drop_hz(const FrequencyResponse& response, double loss_mw, double shed_mw,
                           Duration shed_delay) {
  return predict_max_drop_hz(response, advance_frequency(response, {}, loss_mw, shed_delay),
                             loss_mw - shed_mw);
}

double compute_max_loss_mw(const FrequencyResponse& response, double max_drop_hz) {
  return max_drop_hz / predict_max_drop_hz(response, {}, 1);
}

double compute_min_shed_mw(const FrequencyResponse& response, double loss_mw, Duration shed_delay,
                           double max_drop_hz) {
  constexpr int bisection_count = 24;
  if (loss_mw <= compute_max_loss_mw(response, max_drop_hz)) {
    return 0;
  }
  double insufficient_mw = 0;
  double sufficient_mw = loss_mw;
  for (int iteration = 0; iteration < bisection_count; ++iteration) {
    const double shed_mw = (insufficient_mw + sufficient_mw) / 2;
    const double drop_hz = compute_max_drop_hz(response, loss_mw, shed_mw, shed_delay);
    (drop_hz <= max_drop_hz ? sufficient_mw : insufficient_mw) = shed_mw;
  }
  return sufficient_mw;
}

}  // namespace ras
