#pragma once

#include "base/time.hpp"

namespace ras {

/// The fixed durations of what detectors and substations share. Each group is named for the file
/// that uses it.
struct FieldNodeParameters {
  // deferred_notices

  /// Outlasts the deadlines of three events within 20 ms on the longest path.
  static constexpr Duration min_deferral = 40ms;
  /// Nodes add up to this much by their index, so that the deferred work is no burst of its own.
  static constexpr Duration deferral_spread = 100ms;

  // field_node

  /// A sample that is stamped within this time of the wall clock is taken to be on that clock.
  static constexpr Duration max_wall_sample_age = 2s;
  /// Between two heartbeats.
  static constexpr Duration heartbeat_interval = 1s;
  /// Until the controllers have confirmed the time, a request is repeated at this interval.
  static constexpr Duration first_heartbeat_interval = 250ms;
  /// Between two time requests that expired notices prompt. In a congested network all notices have
  /// expired, and each request has ten replies.
  static constexpr Duration min_prompted_request_interval = 1s;
  /// The start of a node, during which it requests the time more often.
  static constexpr Duration first_table_timeout = 2s;
  /// A controller or a detector that is in reach has answered a time request by then.
  static constexpr Duration substation_time_search_delay = 400ms;

  // file_state

  /// After a write has failed.
  static constexpr Duration write_retry_interval = 500ms;
  /// Each node of a large scheme adds this much to the period of the slots for common changes.
  static constexpr Duration write_slot_length = 3ms;
  static constexpr Duration max_write_slot_period = 10s;

  // plane_selector

  /// With one more scan, this is within the age at which the controllers miss a value.
  static constexpr Duration max_plane_gap = 1200ms;

  // table_receiver

  /// The longest round trip, plus the time to answer.
  static constexpr Duration request_timeout = 170ms;
  /// The mean interval after the backoff.
  static constexpr Duration slow_request_interval = 600ms;
  /// An answer whose fragments are closer together than this is still arriving.
  static constexpr Duration max_fragment_gap = 20ms;
  /// The same for the zones' sections of a push, which loads every queue on its way at once.
  static constexpr Duration max_push_gap = 80ms;

  static_assert(first_heartbeat_interval < heartbeat_interval);
  static_assert(max_fragment_gap < max_push_gap);
  static_assert(request_timeout < slow_request_interval);
};

}  // namespace ras
