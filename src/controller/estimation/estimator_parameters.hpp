#pragma once

#include <algorithm>

#include "arming/estimation/telemetry_store.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {

/// The thresholds of the estimator's states. Construct it after timing::configure. The screening of
/// single samples has its own, in arming/estimation/telemetry_store.hpp.
struct EstimatorParameters {
  // Nodes.

  /// A node or a plane is silent after this long without a heartbeat.
  static constexpr Duration heartbeat_timeout = 4s;
  /// A heartbeat that arrives later than this may be a replay, and is no sign of life.
  Duration max_heartbeat_delay = 1s;
  /// A substation is silent after this long without telemetry.
  Duration telemetry_timeout = get_max_telemetry_gap();
  /// The same for one that has sent all of its points at once in min_slow_scan_count periods.
  Duration slow_scan_timeout = timing::telemetry_period + 300ms;
  std::uint64_t min_slow_scan_count = 3;
  /// A controller that hears no substation for this long is disconnected from the field.
  Duration isolation_timeout = telemetry_timeout - 300ms;

  // Openings.

  /// A breaker that is measured closed this long after its command has failed.
  Duration opening_timeout = 2 * timing::breaker_time;
  /// Nobody restores a shed sooner.
  Duration min_restoration_time = 2s;
  /// The load in a trip record is one reading, so it is exact only within this share of the
  /// table's. Without a table's, it may be up to max_nominal_multiple of the nominal load.
  double max_load_change = 0.3;
  double max_nominal_multiple = 2.5;
  /// A unit's recorded output may be up to this multiple of its capacity.
  double max_capacity_multiple = 1.5;
  /// An under-frequency relay that has not tripped this long after its stage was reached is not
  /// relied on. That of a substation that was down starts within relay_start_time.
  Duration underfrequency_timeout = 900ms;
  Duration relay_start_time = 1s;

  // False contacts.

  /// The meters of a substation can all lag a breaker by this long.
  Duration max_meter_lag = timing::scale_to_telemetry(2s);
  /// A meter that still reads this share of the load after that lag is not settling towards 0.
  double min_remaining_share = 0.9;
  /// The share of that reading which the substation's inflow must show.
  double min_inflow_share = 0.75;

  // Elements.

  /// What the meter of an element that is out may read, as a share of its nominal or lost power.
  static constexpr float max_idle_share = 0.1F;
  /// A supply has recovered once it delivers this share of what it lost.
  static constexpr double min_recovered_share = 0.95;
  /// Likewise for a supply whose breaker has reclosed. It is below the output of one that runs.
  float max_blocked_share = 0.02F;
  /// An element that has returned is simply in service this long after its loss.
  Duration loss_horizon = 90s;

  // Flows.

  /// Two scans of a meter are compared only if they are this far apart.
  Duration min_scan_interval = 150ms;
  /// A meter's filter has at most this many times the change between two such scans still to come.
  /// That covers a time constant of 1 s at four scans a second.
  double max_filter_remainder = 4;

  /// The least at which a value can settle, given two successive scans.
  double bound_settled_value(double earlier, double latest) const {
    return std::min(earlier, latest - max_filter_remainder * std::max(0.0, earlier - latest));
  }
};

}  // namespace ras
