#pragma once

#include "controller/alarms/field_monitor.hpp"
#include "controller/tracking/target_tracker.hpp"

namespace ras {

/// Brings the shed ledger in line with telemetry. The leader records the trip of a target
/// that is open and was never confirmed, as when its substation died before journalling the trip,
/// and it records the feeders that are closed again. A substation's own report of what opened a
/// breaker overrides the ledger, and nothing else proves an opening.
class LedgerReconciler {
 public:
  LedgerReconciler(const ControllerContext& context, const EventRegistry& registry,
                   const FieldMonitor& field_monitor, TargetTracker& tracker)
      : context_(context), registry_(registry), field_monitor_(field_monitor), tracker_(tracker) {}

  void advance(TimePoint now);

 private:
  /// An interval in which a substation was overdue.
  struct Outage {
    TimePoint started_at{};
    TimePoint ended_at{};
  };

  void update_outages(TimePoint now);
  void update_missed_commands();
  /// For how long after the trip its substation was unheard, if it was overdue at the time.
  std::optional<Duration> find_outage_remainder(const TripRecord& trip) const;
  void update_closed_feeders(TimePoint now);
  void add_reported_opening(const BreakerOpening& opening, TimePoint now,
                            RecordClosedFeeders& corrections) const;
  /// The targets that have been reported as tripped, and whose events do not show that.
  std::map<EventId, std::vector<FeederId>> list_unstored_targets(TimePoint now) const;
  /// Whether the feeder's latest opening need not be the expected trip.
  bool may_have_other_cause(const TripRecord& trip) const;
  /// The expected trips of closed_ whose breakers opened with their commands. The ledger drops an
  /// expected trip when it records the close, so these cannot wait for infer_trips.
  std::vector<StoredTrip> infer_reclosed_trips() const;
  std::vector<StoredTrip> infer_trips(TimePoint now) const;

  const ControllerContext& context_;
  const EventRegistry& registry_;
  const FieldMonitor& field_monitor_;
  TargetTracker& tracker_;
  /// The ledger's shed feeders that have been shown closed. Followers keep them too: by the time
  /// that there is a leader, another cause may have opened one.
  RecordClosedFeeders closed_;
  /// The latest of each substation that has had one.
  std::map<SubstationId, Outage> outages_;
  /// For each expected trip that fell in an outage: its time, and the end of that outage.
  std::map<FeederId, Outage> missed_commands_;
  RateLimit outage_checks_{90ms};
  RateLimit scans_{500ms};
};

}  // namespace ras
