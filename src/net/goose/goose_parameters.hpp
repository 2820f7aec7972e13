#pragma once

#include "base/time.hpp"

namespace ras {

/// The fixed durations of the station LAN. Each group is named for the file that uses it.
struct GooseParameters {
  // command_publisher

  /// A message outlives its commands by this long, which leaves time for their withdrawal to
  /// arrive.
  static constexpr Duration withdrawal_time = 100ms;
  /// An auxiliary contact is steady this long after its first change.
  static constexpr Duration max_bounce_time = 100ms;

  // message_order

  /// A relay's usual analogue scan.
  static constexpr Duration analogue_scan_interval = 250ms;

  // relay_inputs

  /// Outlasts a fault or a commutation failure, and the analogue scan that may have caught it.
  static constexpr Duration max_power_loss_delay = 300ms;

  // replay_window

  /// States within this time of each other share one range of the replay window.
  static constexpr Duration min_range_duration = 1s;
  /// Allows for a publisher that stamps TAI instead of UTC.
  static constexpr Duration max_clock_offset = 60s;
  /// A clock that a restart has reset is further behind than this.
  static constexpr Duration max_state_age = std::chrono::days(90);

  // station_lan

  /// A caller's time that goes back by more than this has been stepped.
  static constexpr Duration min_clock_step = 50ms;
  /// Sends must fail for this long before that is reported.
  static constexpr Duration send_failure_delay = 100ms;

  // subscriber

  /// The heartbeat's time-to-live, which applies after a fast repeat too, counts only up to this.
  static constexpr Duration max_extended_time_to_live = 10s;
  /// A publisher's messages must be rejected for this long before that is reported.
  static constexpr Duration rejection_persistence = 1s;
  /// A publisher that has not been heard this long after the start is reported as expired.
  static constexpr Duration first_message_timeout = 10s;
  /// An input stays valid for this long after its time-to-live. It covers a late message, and a
  /// lost one from a publisher whose heartbeat has not been seen yet.
  static constexpr Duration time_to_live_margin = 500ms;

  static_assert(time_to_live_margin < max_extended_time_to_live);
  static_assert(max_clock_offset < max_state_age);
};

}  // namespace ras
