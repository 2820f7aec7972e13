#pragma once

#include "controller/alarms/field_monitor.hpp"
#include "controller/tracking/target_tracker.hpp"
#include "controller/tracking/tracking_parameters.hpp"

namespace ras {

/// Brings the shed ledger in line with telemetry: the leader records the feeders that are closed
/// again. A substation's own report of what opened a breaker overrides the ledger, and nothing else
/// proves an opening.
class LedgerReconciler {
 public:
  using Context = ContextOf<uses::State, uses::Estimator, uses::Consensus, uses::Output>;

  LedgerReconciler(const Context& context, const FieldMonitor& field_monitor,
                   TargetTracker& tracker)
      : context_(context), field_monitor_(field_monitor), tracker_(tracker) {}

  void advance(TimePoint now);

 private:
  void update_closed_feeders(TimePoint now);
  void add_reported_opening(const BreakerOpening& opening, TimePoint now,
                            RecordClosedFeeders& corrections) const;
  /// The targets that have been reported as tripped, and whose events do not show that.
  RecordTrips collect_unstored_targets(TimePoint now) const;

  Context context_;
  const FieldMonitor& field_monitor_;
  TargetTracker& tracker_;
  /// The ledger's shed feeders that have been shown closed. Followers keep them too: by the time
  /// that there is a leader, another cause may have opened one.
  RecordClosedFeeders closed_;
  RateLimit scans_{TrackingParameters::ledger_scan_interval};
};

}  // namespace ras
