#pragma once

#include "base/time.hpp"

namespace ras {

/// The fixed durations of operators' requests, orders and restoration. Each group is named for the
/// file that uses it.
struct CommandParameters {
  // account_exchange

  static constexpr Duration account_announcement_interval = 250ms;

  // command_evidence

  /// Twice a substation's longest interval between repeats of a confirmation.
  static constexpr Duration confirmation_timeout = 4s;
  /// The same for a breaker that is closed again, whose trip is repeated with its telemetry.
  static constexpr Duration reclosed_confirmation_timeout = 2400ms;

  // command_tracker

  static constexpr Duration outcome_check_interval = 190ms;

  // endorser

  static constexpr Duration endorsement_request_interval = 50ms;

  // load_pickup

  /// A frequency transducer's filter has passed a change of the slope by then.
  static constexpr Duration max_transducer_lag = 700ms;
  /// The longest period of a swing between zones.
  static constexpr Duration swing_period = 5s;

  // order_dispatcher

  /// A follower sends a trip order too, once it is this old.
  static constexpr Duration trip_follower_delay = 600ms;
  /// A step must have closed by the next snapshot, even if the leader cannot reach its substation.
  static constexpr Duration step_follower_delay = 150ms;
  /// Between two repeats of a trip order.
  static constexpr Duration trip_round_interval = 250ms;
  /// Between two repeats of a close order.
  static constexpr Duration close_round_interval = 250ms;
  /// Between two repeats of a withdrawal.
  static constexpr Duration withdrawal_round_interval = 100ms;

  // pickup_bounds

  /// An open feeder loses its load diversity with this time constant.
  static constexpr Duration diversity_time_constant = 4min;
  /// A reclosed feeder has regained its diversity by then.
  static constexpr Duration max_pickup_duration = 1h;
  /// A feeder's peak load is the highest of the present and the previous period of this length.
  static constexpr Duration peak_period = 12h;

  // request_decision

  /// The substations report on a test well within this time of its detection.
  static constexpr Duration test_duration = 500ms;

  // request_forwarder

  /// A longer time between two ticks is a pause, and its backlog is read within a quarter of it.
  static constexpr Duration min_pause = 1s;
  /// A request that is undecided after this time is answered as unavailable.
  static constexpr Duration request_timeout = 5s;
  /// The leader decides a request only within this time, so that its commit precedes that answer.
  static constexpr Duration decision_timeout = 4s;
  /// Between two copies of a request to the leader.
  static constexpr Duration request_repeat_interval = 500ms;

  // restoration_tracker

  /// A follower has applied a commit, or has stopped giving orders, within this time.
  static constexpr Duration max_follower_lag = 500ms;
  /// A closed feeder waits this long for a valid measurement of its load.
  static constexpr Duration meter_timeout = 10s;

  // standing_restorations

  /// A close order that is delayed or replayed beyond this time is void.
  static constexpr Duration close_order_life = 1s;

  static_assert(close_round_interval < close_order_life);
  static_assert(trip_round_interval < trip_follower_delay);
  static_assert(request_repeat_interval < decision_timeout);
  static_assert(decision_timeout < request_timeout);
  static_assert(diversity_time_constant < max_pickup_duration);
};

}  // namespace ras
