#pragma once

// Centre-of-inertia frequency model. With x the frequency drop in Hz and g the lagged governor
// output in MW:
//
//   inertia * dx/dt = deficit - g - (fast_fraction * governor + damping) * x
//   governor_time_constant * dg/dt = (1 - fast_fraction) * governor * x - g

#include "common/time.hpp"
#include "grid/power_flow.hpp"

namespace ras {

/// The coefficients for one set of generators and one load level.
struct FrequencyResponse {
  double inertia_mw_s_per_hz = 0;
  double governor_mw_per_hz = 0;
  double damping_mw_per_hz = 0;
  double governor_fast_fraction = 0;
  double governor_time_constant_s = 0;
};

struct FrequencyState {
  /// Nominal frequency minus frequency.
  double drop_hz = 0;
  double lagged_governor_mw = 0;
};

/// load_mw is the net load that remains connected.
FrequencyResponse compute_frequency_response(const GridModel& model, const Topology& topology,
                                             double load_mw);

/// Integrates the equations over the duration with a constant deficit.
FrequencyState advance_frequency(const FrequencyResponse& response, FrequencyState state,
                                 double deficit_mw, Duration duration);

/// The largest drop from the state on, with a constant deficit.
double predict_max_drop_hz(const FrequencyResponse& response, FrequencyState state,
                           double deficit_mw);

/// The largest frequency drop, from nominal, when loss_mw is lost and shed_mw is shed shed_delay
/// later.
double compute_max_drop_hz(const FrequencyResponse& response, double loss_mw, double shed_mw,
                           Duration shed_delay);

/// The largest loss that needs no shed to keep the drop within max_drop_hz.
double compute_max_loss_mw(const FrequencyResponse& response, double max_drop_hz);

/// The smallest shed, shed_delay after the loss, that keeps the drop within max_drop_hz; loss_mw
/// if the drop exceeds it whatever is shed.
double compute_min_shed_mw(const FrequencyResponse& response, double loss_mw, Duration shed_delay,
                           double max_drop_hz);

}  // namespace ras
