#pragma once

#include "scheme/protocol/timing.hpp"

namespace ras {

/// The fixed durations of a detector. What it assumes of relays is in relay_limits.hpp. Each group
/// is named for the file that uses it.
struct DetectorParameters {
  // detector

  /// A replayed request is not answered.
  static constexpr Duration time_request_life = 60s;
  static constexpr Duration frequency_request_interval = 100ms;

  // event_stamper

  /// A relay's scan of 250 ms, and the time that the substations take to agree on an instant.
  static constexpr Duration max_analogue_lag = 350ms;

  // input_history

  /// The inputs that indicate one loss arrive within this time of each other. With one analogue
  /// scan added it is below timing::loss_window, so that the reports of two sites are merged.
  static constexpr Duration coincidence_window = 500ms;

  // loss_detector

  static constexpr Duration supervision_interval = 500ms;
  /// Between two telemetry samples of an element.
  static constexpr Duration sample_interval = 900ms;
  /// A detector that had no gap knows an old loss's true date, and its report arrives in this time.
  /// Reports whose dates differ by over timing::loss_window would be two events.
  static constexpr Duration old_loss_delay = 200ms;
  /// A disagreement between the inputs stays alarmed for this long.
  static constexpr Duration disagreement_alarm_duration = 5s;
  static constexpr Duration power_update_interval = 50ms;

  // loss_detector_steps

  /// Without steps, what remains this long after a whole loss was reported can be lost again.
  static constexpr Duration run_down_settling_time = 2500ms;

  // power_comparison

  /// One reading can be lost within it.
  static constexpr Duration reading_life = 2500ms;
  /// While the two values differ, both detectors repeat them at this interval.
  static constexpr Duration disagreement_send_interval = 150ms;
  static constexpr Duration change_send_interval = 20ms;
  /// A change shows in the meter's value, at the detector, and in the would-be report by then.
  static constexpr Duration meter_settling_time = 1500ms;
  static constexpr Duration min_change_interval = 600ms;
  /// A live value shows the same change by then, whichever its sign.
  static constexpr Duration max_answer_delay = 1s;
  /// The longest time between two readings to the partner.
  static constexpr Duration max_send_interval = 1s;

  // power_history

  /// Between two values of the power history.
  static constexpr Duration min_history_interval = 100ms;

  // power_trend

  /// Over a shorter interval, noise and the LAN's jitter dominate the slope.
  static constexpr Duration min_slope_interval = 100ms;

  // relay_channel

  /// A scan can exceed its usual interval by this much.
  static constexpr Duration max_scan_jitter = 50ms;

  // relay_voter

  /// Longer than the inputs of healthy relays differ after a change.
  static constexpr Duration fault_persistence = 1s;

  // report_journal

  /// The copies of a notice that can meet the trip deadline have been sent by then.
  static constexpr Duration report_write_delay = 20ms;

  // roster_coordinator

  static constexpr Duration poll_batch_interval = 4ms;
  /// Between two polls while no node replies.
  static constexpr Duration search_poll_interval = 50ms;
  /// The least time between two rounds of polls.
  static constexpr Duration min_round_period = 2s;
  /// For a node that is slow to reply, in addition to the round trip.
  static constexpr Duration reply_margin = 150ms;

  // roster_tracker

  /// A detector makes a round trip to each controller every second.
  static constexpr Duration quorum_timeout = 2500ms;

  // supply_steps

  /// Receivers merge two reports of one kind within the loss window. The margin covers the
  /// difference between two detectors' times for one step.
  static constexpr Duration min_step_interval = timing::loss_window + 100ms;
  static constexpr Duration step_poll_interval = 100ms;
  /// After a pulsed loss signal, a fall belongs to the run-down for this long after its last step.
  static constexpr Duration max_unsignalled_pause = 3500ms;
  /// An automatic restart comes within this time. A later one is an operator's, who also
  /// dispatches.
  static constexpr Duration max_step_pause = 10s;
  /// A surplus of the size of the headroom moves the frequency measurably within this time.
  static constexpr Duration surplus_watch_time = 1s;
  /// With no frequency, a surplus is assumed for this long. The over-frequency reclose then ends
  /// it.
  static constexpr Duration max_unmeasured_surplus_time = 2s;
  /// A tripped unit can draw reverse power for this long before its breaker opens.
  static constexpr Duration max_vote_delay = 60s;
  /// A step covers the fall until the next one can be reported.
  static constexpr Duration forecast_horizon = 1s;

  // surplus_watch

  /// Two scans must be this far apart to show that a surplus was absorbed.
  static constexpr Duration min_surplus_span = 150ms;

  // unit_commands

  /// From the end of a command until the slowest unit has opened, and a radial line's detector has
  /// measured that.
  static constexpr Duration max_report_delay = 1s;

  // voltage_dips

  /// Longer than any protection takes. A lower voltage that lasts is the new normal one.
  static constexpr Duration max_dip_time = 5s;
  /// A dip that follows another within this time is the same fault, as after a failed reclose.
  static constexpr Duration min_recovery_time = 500ms;

  static_assert(coincidence_window < timing::loss_window);
  static_assert(old_loss_delay < timing::loss_window);
  static_assert(2 * max_send_interval < reading_life);
  static_assert(change_send_interval < disagreement_send_interval);
  static_assert(disagreement_send_interval < max_send_interval);
  static_assert(max_unsignalled_pause < max_step_pause);
  static_assert(min_recovery_time < max_dip_time);
};

}  // namespace ras
