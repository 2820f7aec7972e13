#pragma once

// Centre-of-inertia frequency model. With x the frequency drop in Hz, and z that drop after the
// governors' lag:
//
//   inertia * dx/dt = deficit - governors(fast_fraction * x + (1 - fast_fraction) * z) - damping *
//   x governor_time_constant * dz/dt = x - z
//
// Each unit adds its gain times the argument of governors(), until it is at an end of its range.

#include "base/time.hpp"
#include "grid/power_flow.hpp"

namespace ras {

/// Above nominal plus this, generators may disconnect. No shed may take the frequency there.
inline double get_max_rise_hz(const FrequencyModel& frequency) {
  return 0.03 * frequency.nominal_hz;
}

inline double get_governor_gain_mw_per_hz(const FrequencyModel& frequency, const Generator& unit) {
  const double uniform_gain = unit.capacity_mw / (frequency.droop_pu * frequency.nominal_hz);
  return unit.participation > 0 ? unit.governor_gain_mw_per_hz.value_or(uniform_gain) : 0;
}

/// The output that the unit's governor removes at nominal plus get_max_rise_hz.
inline double compute_downward_reserve_mw(const FrequencyModel& frequency, const Generator& unit) {
  return get_max_rise_hz(frequency) * get_governor_gain_mw_per_hz(frequency, unit);
}

/// The governors' total change of output in one direction: a concave function of the deviation.
class GovernorCurve {
 public:
  struct Unit {
    double gain_mw_per_hz = 0;
    /// The deviation at which the unit reaches its limit.
    double limit_hz = 0;
  };

  GovernorCurve() = default;
  explicit GovernorCurve(std::vector<Unit> units);

  /// The change of output at deviation_hz >= 0, divided by deviation_hz.
  double compute_mean_gain_mw_per_hz(double deviation_hz) const;

 private:
  /// Up to end_hz, the change is limited_mw + gain_mw_per_hz * deviation.
  struct Segment {
    double end_hz = 0;
    double limited_mw = 0;
    double gain_mw_per_hz = 0;
  };

  std::vector<Segment> segments_;
};

/// The coefficients for one set of generators, one dispatch and one load level.
struct FrequencyResponse {
  double inertia_mw_s_per_hz = 0;
  GovernorCurve raising_governors;
  GovernorCurve lowering_governors;
  double damping_mw_per_hz = 0;
  double governor_fast_fraction = 0;
  double governor_time_constant_s = 0;
  /// Multiplies both curves.
  double governor_scale = 1;
};

struct FrequencyState {
  /// Nominal frequency minus frequency.
  double drop_hz = 0;
  double lagged_drop_hz = 0;
};

/// The extremes of a trajectory, as deviations from nominal.
struct FrequencyExtremes {
  double max_drop_hz = 0;
  double max_rise_hz = 0;

  void add_drop(double drop_hz) {
    max_drop_hz = std::max(max_drop_hz, drop_hz);
    max_rise_hz = std::max(max_rise_hz, -drop_hz);
  }
};

/// load_mw is the net load that remains connected. generator_output_mw is the dispatch before the
/// disturbance; if it is empty, no unit reaches a limit.
FrequencyResponse compute_frequency_response(const GridModel& model, const Topology& topology,
                                             double load_mw,
                                             std::span<const double> generator_output_mw = {});

/// Integrates the equations over the duration with a constant deficit.
FrequencyState advance_frequency(const FrequencyResponse& response, FrequencyState state,
                                 double deficit_mw, Duration duration);

/// The deficit at which the drop grows by drop_rate_hz_per_s in the state.
double infer_deficit_mw(const FrequencyResponse& response, const FrequencyState& state,
                        double drop_rate_hz_per_s);

/// The extremes from the state on, with a constant deficit.
FrequencyExtremes predict_extremes(const FrequencyResponse& response, FrequencyState state,
                                   double deficit_mw);

/// The extremes, from nominal, when loss_mw is lost and shed_mw is shed shed_delay later.
FrequencyExtremes compute_extremes(const FrequencyResponse& response, double loss_mw,
                                   double shed_mw, Duration shed_delay);
inline double compute_max_drop_hz(const FrequencyResponse& response, double loss_mw, double shed_mw,
                                  Duration shed_delay) {
  return compute_extremes(response, loss_mw, shed_mw, shed_delay).max_drop_hz;
}

/// The largest loss that needs no shed to keep the drop within max_drop_hz, from a state with the
/// given deficit.
double compute_max_loss_mw(const FrequencyResponse& response, double max_drop_hz,
                           const FrequencyState& state = {}, double deficit_mw = 0);

/// The largest shed that keeps the rise within max_rise_hz, from a state with the given deficit.
double compute_max_surplus_mw(const FrequencyResponse& response, double max_rise_hz,
                              const FrequencyState& state = {}, double deficit_mw = 0);

/// The smallest shed, shed_delay after the loss, that keeps the drop within max_drop_hz; loss_mw
/// if the drop exceeds it whatever is shed.
double compute_min_shed_mw(const FrequencyResponse& response, double loss_mw, Duration shed_delay,
                           double max_drop_hz);

}  // namespace ras
