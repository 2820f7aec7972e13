#pragma once

#include "controller/tracking/event_registry.hpp"

namespace ras {

/// Brings the shed ledger in line with telemetry. The leader records the trip of a target
/// that is open and was never confirmed, as when its substation died before journalling the trip,
/// and it records the feeders that are closed again.
class LedgerReconciler {
 public:
  LedgerReconciler(const ControllerContext& context, const EventRegistry& registry)
      : context_(context), registry_(registry) {}

  void advance(TimePoint now);

 private:
  void update_closed_feeders(TimePoint now);
  std::vector<StoredTrip> infer_trips(TimePoint now) const;

  const ControllerContext& context_;
  const EventRegistry& registry_;
  /// The ledger's shed feeders that have been shown closed. Followers keep them too: by the time
  /// that there is a leader, another cause may have opened one.
  RecordClosedFeeders closed_;
  RateLimit scans_{500ms};
};

}  // namespace ras
