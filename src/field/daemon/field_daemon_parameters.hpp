#pragma once

#include "base/time.hpp"

namespace ras {

/// The fixed durations of the host of a detector or a substation. Each group is named for the file
/// that uses it.
struct FieldDaemonParameters {
  // daemon_program

  /// A reading of both clocks that takes longer was preempted, and is repeated.
  static constexpr Duration max_read_time = 20us;

  // field_daemon

  /// Between two log lines with the counters.
  static constexpr Duration counters_interval = 5s;
  /// Between two checks of the protection paths.
  static constexpr Duration path_check_interval = 1s;
  /// After a stall, queued input is read for this long before a substation's timers run.
  static constexpr Duration stall_recovery_time = 10ms;

  // path_meter

  /// An older echo of a probe is ignored.
  static constexpr Duration max_echo_age = 1s;

  // path_supervision

  /// The least time for each substation of a regular sweep, once the measurement has started.
  static constexpr Duration min_probe_spacing = 50ms;

  // recent_datagrams

  /// After this time a repeat takes the full path again, which counts a replay as expired.
  static constexpr Duration datagram_retention = 200ms;

  // replay_window_file

  /// After a crash, the states since the last write are unprotected only until the device's next
  /// one.
  static constexpr Duration replay_window_interval = 60s;

  // unicast_scheduler

  /// The link is kept between one and two times this far ahead, so that it never idles.
  static constexpr Duration link_lead = 500us;
  /// One rank outweighs this much of a path's delay.
  static constexpr Duration rank_step = 10ms;
  /// Before the deadline, for the substation's link and its processing.
  static constexpr Duration arrival_margin = 4ms;

  static_assert(stall_recovery_time < path_check_interval);
  static_assert(link_lead < arrival_margin);
};

}  // namespace ras
