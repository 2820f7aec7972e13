#pragma once

#include "base/time.hpp"

namespace ras {

/// The fixed durations of the screening of telemetry, and of the meters that are derived from it.
/// Each group is named for the file that uses it.
struct ScreeningParameters {
  // drift_meter

  /// The drift is measured over this time.
  static constexpr Duration drift_history_length = 60s;
  /// A feeder's load has returned by this time after its reclose.
  static constexpr Duration max_pickup_time = 30s;
  /// After a longer gap, or a step of the clock, the history starts again.
  static constexpr Duration max_drift_sample_gap = 2s;
  /// A feeder whose value has not changed for this long is frozen, late or missing.
  static constexpr Duration max_unchanged_time = 2s;
  /// Drift faster than about 1 Hz is not resolved.
  static constexpr Duration drift_sample_period = 350ms;

  // frequency_meter

  /// The frequency's trend is extended by at most this time.
  static constexpr Duration max_frequency_extrapolation = 1s;
  /// The frequency samples of this time give one median.
  static constexpr Duration frequency_bin_width = 100ms;

  // reclose_estimator

  /// After this long, the schedule has moved on.
  static constexpr Duration max_dispatch_age = 15min;

  // telemetry_store

  /// A sample from further in the future has a wrong clock, and would mask the samples after it.
  static constexpr Duration max_clock_lead = 500ms;
  /// A jump is believed once the new value has persisted for this long.
  static constexpr Duration step_confirmation_time = 400ms;
  /// Of infer_open_branches, which factors the network.
  static constexpr Duration branch_check_interval = 500ms;
  /// The frequency has reached its lowest point by this time after a loss of supply.
  static constexpr Duration max_nadir_delay = 5s;

  static_assert(drift_sample_period < max_drift_sample_gap);
  static_assert(max_pickup_time < drift_history_length);
};

}  // namespace ras
