#pragma once

#include "base/time.hpp"

namespace ras {

/// The fixed durations of the classes in this directory. Each group is named for the file that uses
/// it.
struct ControllerParameters {
  // alarm_collector

  /// A controller that has just started has not heard everyone yet, which is no alarm.
  static constexpr Duration alarm_grace = 10s;
  /// An election that succeeds within this time is no alarm.
  static constexpr Duration election_grace = 3s;
  /// Between two updates of the alarms, unless a change requests one.
  static constexpr Duration alarm_update_interval = 250ms;

  // archive_queue

  /// After a write of the archive has failed.
  static constexpr Duration archive_retry_interval = 2s;

  // computation_failures

  /// Ends the alarm of a kind of computation that does not run again.
  static constexpr Duration computation_alarm_timeout = 5min;

  // consensus_driver

  /// The targets of an event that is learned late are reported within this time, if it is still
  /// tracked.
  static constexpr Duration late_report_time = 5s;

  // controller

  /// A tick that is this late follows a pause, in which the controller has heard nothing.
  static constexpr Duration min_pause = 1s;
  /// Between two rounds of time requests, once the clock is confirmed.
  static constexpr Duration time_request_interval = 1s;

  // view_builder

  /// The telemetry rate is the mean over this time.
  static constexpr Duration telemetry_rate_window = 1s;
  /// Between two copies of the field nodes' health.
  static constexpr Duration field_view_interval = 500ms;

  static_assert(election_grace < alarm_grace);
  static_assert(alarm_update_interval < election_grace);
};

}  // namespace ras
