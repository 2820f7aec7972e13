#pragma once

#include "base/time.hpp"

namespace ras {

/// The fixed durations of the tracking of events, targets and trip records. Each group is named for
/// the file that uses it.
struct TrackingParameters {
  // episode_alarms

  /// By then the confirmations have been committed. A make-up that is still under way is alarmed
  /// until it is confirmed.
  static constexpr Duration review_delay = 900ms;

  // event_registry

  /// A lone witness waits this long for the detectors' own confirmations.
  static constexpr Duration lone_witness_delay = 1500ms;
  /// Longer than the make-up acts on an episode.
  static constexpr Duration unverified_delay = 10s;
  /// Longer than a substation's interval between repeats of a confirmation.
  static constexpr Duration claim_life = 5s;
  /// How long after its detection an event is followed.
  static constexpr Duration event_horizon = 60s;

  // event_summary

  /// An opening that names no event accompanies an episode until this long after its last event.
  static constexpr Duration max_trip_delay = 30s;

  // ledger_reconciler

  /// Confirmations that were only delayed or lost once have been committed by then.
  static constexpr Duration confirmation_delay = 1500ms;
  /// No trip command outlives this time, so a breaker that is closed later is not about to open.
  static constexpr Duration command_life = 2s;
  static constexpr Duration ledger_scan_interval = 500ms;

  // target_tracker

  static constexpr Duration late_visit_interval = 25ms;

  // target_tracker_reports

  /// After a target's final report. Only its substation can attribute a later opening to the event.
  static constexpr Duration max_opening_delay = 1s;

  // trip_recorder

  static constexpr Duration resubmission_interval = 1s;
  /// The leader normally commits a confirmation well within this time.
  static constexpr Duration forwarding_delay = 1s;
  /// A confirmation that has not been committed within this time is dropped. Its sender repeats it.
  static constexpr Duration waiting_life = 10s;
  /// Between two proposals of trip records.
  static constexpr Duration batch_interval = 25ms;
  static constexpr Duration forwarded_batches_interval = 250ms;

  static_assert(lone_witness_delay < claim_life);
  static_assert(unverified_delay < event_horizon);
  static_assert(batch_interval < forwarding_delay);
  static_assert(resubmission_interval < waiting_life);
};

}  // namespace ras
