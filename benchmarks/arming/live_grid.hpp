#pragma once

#include <random>

#include "arming/estimation/drift_meter.hpp"
#include "arming/types/table_details.hpp"
#include "controller/tracking/unsettled_losses.hpp"
#include "sim/physics/grid_simulation.hpp"

namespace ras {

/// The test bed's grid and meter noise, screened by the controller's own telemetry store.
class LiveGrid {
 public:
  /// untrusted_percent of the feeders have an estimated load, drawn again for each snapshot.
  LiveGrid(const GridModel& model, std::uint32_t seed, double untrusted_percent, TimePoint start);

  void advance_to(TimePoint time);
  /// Opens the elements, and the feeders and units of their entry in table.
  void trip_elements(const std::vector<ContingencyId>& ids, const ArmingTable& table);
  void restore_elements();
  void close_feeders();

  /// As TableScheduler does. earlier_drifts are those of the previous table.
  GridSnapshot take_snapshot(std::span<const float> earlier_drifts);

 private:
  void publish_samples();

  const GridModel& model_;
  sim::GridSimulation grid_;
  TelemetryStore telemetry_;
  DriftMeter drift_meter_;
  std::vector<std::vector<PointId>> substation_points_;
  std::mt19937 random_;
  double untrusted_percent_;
  std::vector<UnsettledLoss> losses_;
  TimePoint tripped_at_{};
};

}  // namespace ras
