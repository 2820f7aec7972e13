#pragma once

#include "base/time.hpp"

namespace ras {

/// The fixed durations of the controller's threads. Each group is named for the file that uses it.
struct ControllerDaemonParameters {
  // account_files

  static constexpr Duration users_file_poll_interval = 100ms;

  // controller_daemon

  static constexpr Duration statistics_interval = 1s;
  /// Telemetry is stored at least this often, so that no batch is long.
  static constexpr Duration telemetry_interval = 10ms;

  // operator_gateway

  /// Between two views for the API.
  static constexpr Duration view_interval = 50ms;

  // telemetry_ingest

  /// Sleeping between polls collects datagrams into batches; a wake-up for each would cost more
  /// than its decoding.
  static constexpr Duration telemetry_poll_interval = 2ms;

  static_assert(telemetry_poll_interval < telemetry_interval);
};

}  // namespace ras
