#pragma once

#include "base/time.hpp"

namespace ras {

/// The fixed durations of a substation. Each group is named for the file that uses it.
struct SubstationParameters {
  // breaker_bank

  /// For this long after a close command, an open position may be out of date.
  static constexpr Duration closing_timeout = 1s;
  /// Confirmations wait this long, so that they do not compete with other substations' trips.
  static constexpr Duration confirmation_delay = 6ms;
  /// Held trips are all commanded at one instant, and their confirmations have no time to spare.
  static constexpr Duration held_confirmation_delay = 1ms;
  /// A jump of a feeder's load is believed once it has persisted for this long.
  static constexpr Duration jump_confirmation_time = 400ms;
  /// The short circuit that causes an event depresses the voltage, and so the load, until it is
  /// cleared. A deep fall of the load counts only once it has lasted for this time.
  static constexpr Duration max_dip_time = 750ms;
  /// A meter can lag the closing of its breaker by this long.
  static constexpr Duration max_pickup_delay = 2s;
  /// A breaker that has failed to open may have been repaired after this time.
  static constexpr Duration failure_retry_delay = 10s;
  /// A smaller change of a pickup's due time is not journalled.
  static constexpr Duration pickup_time_tolerance = 20ms;

  // default_engine

  /// This long after a shed, the frequency has risen at least to its lasting value.
  static constexpr Duration frequency_rise_time = 5s;

  // deficit_estimator

  /// Half of the longest period of a swing between zones.
  static constexpr Duration swing_window = 2500ms;
  /// After a loss, the fall is fast enough for this long to hide a swing's trough.
  static constexpr Duration max_hidden_fall_time = 4s;
  /// The frequency has passed its nadir this long after a loss.
  static constexpr Duration max_nadir_delay = 10s;
  /// A filtered meter shows most of a step after this time.
  static constexpr Duration filter_settling_time = 1s;
  /// A meter publishes about once a second, whatever its deadband.
  static constexpr Duration max_meter_silence = 1300ms;
  /// Samples that are closer add nothing. This bounds their number.
  static constexpr Duration min_sample_spacing = 25ms;

  // equipment_clock

  /// A sample that seems older is dated from its arrival instead.
  static constexpr Duration max_equipment_sample_age = 3s;
  /// A meter whose time lags its breaker's by more than this has another clock.
  static constexpr Duration max_meter_delay = 10s;

  // frequency_limits

  /// The slowest scan that shows a fall, and the effect of a shed, in time.
  static constexpr Duration max_frequency_scan = 250ms;
  /// A step of the voltage's angle falsifies the frequency for one measuring window, of at most
  /// this.
  static constexpr Duration max_phase_jump_time = 205ms;

  // frequency_loop

  /// An event that arrives later has had no shed.
  static constexpr Duration max_reported_loss_age = 1s;
  /// The generators have taken up the rounding error of a shed after this time.
  static constexpr Duration loop_carry_time = 5s;

  // frequency_scan

  /// The meter can be reconfigured or replaced while the substation runs.
  static constexpr Duration fast_scan_life = 24h;

  // opening_tracker

  /// A slow mechanism, or a slow report of its position, can lag a command's expiry by this long.
  static constexpr Duration max_opening_lag = 1s;
  /// A trip command gets an outcome only if the position was unknown for at most this long before.
  static constexpr Duration max_position_gap = 5s;
  static constexpr Duration close_retry_interval = 2s;

  // order_executor

  /// For an order that is delayed until the frequency has recovered.
  static constexpr Duration nadir_retention = 3s;

  // overfrequency_relay

  /// Over less time, the transducer's noise would decide the slope.
  static constexpr Duration min_slope_interval = 150ms;
  /// A longer gap between measurements counts as this long.
  static constexpr Duration max_measurement_gap = 300ms;
  /// Within this time the same value is a retransmission, which says nothing of the slope.
  static constexpr Duration max_repeat_interval = 600ms;
  /// A swing with a period of up to twice this does not rise for so long.
  static constexpr Duration min_rise_time = 600ms;
  /// The longest period of a swing between zones.
  static constexpr Duration max_swing_period = 5s;
  /// The alarm of the over-frequency relay stands for this long.
  static constexpr Duration overfrequency_alarm_duration = 60s;

  // pending_trips

  /// A blocked trip has no position to wait for. This lets one confirmation carry an event's trips.
  static constexpr Duration blocked_report_delay = 1ms;
  /// A check that is later than this shows that the substation was stalled.
  static constexpr Duration max_timer_delay = 15ms;

  // quota_replacer

  /// After the latest event. A breaker that is closed later may have been closed by a crew.
  static constexpr Duration replacement_window = 3s;
  static constexpr Duration failure_check_interval = 100ms;

  // substation

  /// Longer than the lives of a close order and of an event together.
  static constexpr Duration min_reclose_uptime = 2s;
  /// For an empty selection, which every substation can state at once. Its acknowledgement normally
  /// comes first, and saves the write.
  static constexpr Duration statement_write_delay = 1s;
  /// For this long, a further blocked shed takes a blocked trip's feeder to be open.
  static constexpr Duration blocked_trip_life = 10s;

  // underfrequency_relay

  /// A reading far below the first stage, within this time of crossing it, is a failed transducer.
  static constexpr Duration max_failure_time = 200ms;
  /// A sample or a timer that has waited longer, as during a pause, may be of an excursion that has
  /// ended.
  static constexpr Duration max_input_age = 250ms;

  // unit_bank

  /// For the bay to publish the position after the unit's response time.
  static constexpr Duration position_delay = 50ms;

  static_assert(held_confirmation_delay <= confirmation_delay);
  static_assert(min_slope_interval < max_measurement_gap);
  static_assert(max_measurement_gap < max_repeat_interval);
  static_assert(2 * min_rise_time < max_swing_period);
  static_assert(max_hidden_fall_time < max_nadir_delay);
  static_assert(min_sample_spacing < max_frequency_scan);
  static_assert(failure_check_interval < replacement_window);
};

}  // namespace ras
