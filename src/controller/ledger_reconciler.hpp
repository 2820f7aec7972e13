#pragma once

#include "controller/context.hpp"

namespace ras {

/// On the leader, brings the shed ledger in line with telemetry. It records the trip of a target
/// that is open and was never confirmed, as when its substation died before journalling the trip,
/// and it records the feeders that are closed again.
class LedgerReconciler {
 public:
  explicit LedgerReconciler(const ControllerContext& context) : context_(context) {}

  void advance(TimePoint now);

 private:
  const ControllerContext& context_;
  RateLimit scans_{500ms};
};

}  // namespace ras
