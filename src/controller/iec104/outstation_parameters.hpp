#pragma once

#include "base/time.hpp"

namespace ras::iec104 {

/// The fixed durations of the IEC 104 server. Those of the protocol are in LinkParameters. Each
/// group is named for the file that uses it.
struct OutstationParameters {
  // server

  /// Between two updates of the process image.
  static constexpr Duration refresh_interval = 50ms;
  static constexpr Duration accept_retry_interval = 250ms;

  // trip_points

  /// Telemetry can show an opening before its record arrives. After this long, none is expected.
  static constexpr Duration record_timeout = 3s;

  static_assert(refresh_interval < record_timeout);
};

}  // namespace ras::iec104
