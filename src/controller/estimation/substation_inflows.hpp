#pragma once

// The power balance of each substation. All load is on feeders and each branch is metered at both
// ends, so the sum needs no impedances and has no losses.

#include <functional>

#include "arming/estimation/telemetry_store.hpp"

namespace ras {

/// One metered flow into a substation, through a closed breaker.
struct Inflow {
  ElementId element;
  const PointRecord& record;
  double inflow_mw = 0;
  /// Compared with the grid model or, for a branch, with its other end.
  bool has_unexpected_sign = false;
};

struct SubstationSum {
  double net_inflow_mw = 0;
  /// The sum of the flows' magnitudes.
  double gross_mw = 0;
  /// False if one of the meters is faulty, or has no value from min_value_time on.
  bool is_complete = true;
};

void visit_inflows(const TelemetryStore& telemetry,
                   const std::function<void(const Inflow&)>& visit);
/// By substation.
std::vector<SubstationSum> sum_inflows(const TelemetryStore& telemetry, TimePoint min_value_time);

}  // namespace ras
