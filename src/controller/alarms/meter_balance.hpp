#pragma once

#include "controller/types/context.hpp"

namespace ras {

/// Checks that the power into each substation equals the power out of it. That finds a wrong sign
/// or scale, which the screening of a single point cannot.
class MeterBalance {
 public:
  /// Meters report a change at different times, so this many checks in a row must fail.
  static constexpr std::uint32_t min_failure_count = 10;

  /// Checks once a second, and adds meter_imbalance. A substation keeps its verdict while one of
  /// its points is faulty or old.
  void add_alarms(const GridModel& model, const TelemetryStore& telemetry, TimePoint now,
                  std::vector<Alarm>& alarms);

 private:
  struct Imbalance {
    std::uint32_t failure_count = 0;
    double net_inflow_mw = 0;
    /// The points with an unexpected sign, each of which would balance the sum if it were inverted.
    std::vector<ElementId> suspects;
  };

  void check_substations(const TelemetryStore& telemetry, TimePoint now);

  RateLimit checks_{timing::scale_to_telemetry(1s)};
  std::map<SubstationId, Imbalance> imbalances_;
};

}  // namespace ras
