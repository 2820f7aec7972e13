#pragma once

#include "base/time.hpp"

namespace ras::ems {

/// The fixed durations of the EMS client. Each group is named for the file that uses it.
struct EmsParameters {
  // ems_client

  /// As often as a substation's node reports.
  static constexpr Duration report_interval = 250ms;
  /// After a connection has failed.
  static constexpr Duration connection_retry_delay = 1s;
  /// For a connection to be established.
  static constexpr Duration connection_timeout = 5s;

  // master_session

  /// After an interrogation has been refused.
  static constexpr Duration interrogation_retry_delay = 5s;

  // point_values

  /// Between the clock of a time tag and the host's.
  static constexpr Duration max_clock_error = 500ms;

  static_assert(connection_retry_delay < connection_timeout);
};

}  // namespace ras::ems
