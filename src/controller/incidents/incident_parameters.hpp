#pragma once

#include "base/time.hpp"

namespace ras {

/// The fixed durations of traces and incident reports. Each group is named for the file that uses
/// it.
struct IncidentParameters {
  // breaker_operations

  /// A breaker that opens later than this after a command has opened for another cause.
  static constexpr Duration max_opening_delay = 5s;

  // incident

  /// Operations that are further apart belong to different incidents.
  static constexpr Duration incident_gap = 30s;

  // incident_trace

  /// A longer incident's trace is cut.
  static constexpr Duration max_trace_length = 15min;

  // measurement_buffer

  /// The samples of an instant have arrived by then.
  static constexpr Duration frequency_lag = 400ms;
  /// The measurements of this time are kept in memory.
  static constexpr Duration buffer_retention = 120s;

  // segment_builder

  /// A segment's channels are chosen from the measurements up to this long after its end, so that
  /// they have their values from before a loss.
  static constexpr Duration segment_lookahead = 3s;

  // trace_recorder

  static constexpr Duration trace_repeat_interval = 3s;

  static_assert(frequency_lag < segment_lookahead);
  static_assert(incident_gap < buffer_retention);
  static_assert(incident_gap < max_trace_length);
};

}  // namespace ras
