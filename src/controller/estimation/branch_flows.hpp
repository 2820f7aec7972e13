#pragma once

#include "controller/estimation/estimator_parameters.hpp"

namespace ras {

/// Decides what flow each branch is certain to carry, from successive scans of its meters.
class BranchFlows {
 public:
  BranchFlows(const EstimatorParameters& parameters, const TelemetryStore& telemetry)
      : parameters_(parameters), telemetry_(telemetry) {}

  /// Call more often than the substations scan.
  void record_scans(TimePoint now);
  /// By branch: the lower bound of the flow's magnitude, by the end that reads less. NaN unless
  /// each working meter has been scanned since the latest switching.
  std::vector<double> list_settled_flows_mw() const;
  /// Whether the latest scan, settled or not, has some branch above its emergency rating.
  bool has_overload_reading() const;

 private:
  struct Meter {
    bool is_working = false;
    double earlier_mw = 0;
    double latest_mw = 0;
    TimePoint scanned_at{};
  };

  const EstimatorParameters& parameters_;
  const TelemetryStore& telemetry_;
  /// By branch: its two ends.
  std::vector<std::array<Meter, 2>> meters_;
};

}  // namespace ras
