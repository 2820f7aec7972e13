#pragma once

#include <span>

#include "arming/grid_snapshot.hpp"

namespace ras {

/// Predicts the grid after a reclose. An open feeder is expected to return with the load that it
/// last carried, changed in proportion to the feeders that have stayed closed.
class RecloseEstimator {
 public:
  /// The model must outlive the estimator.
  explicit RecloseEstimator(const GridModel& model);

  /// Remembers the loads of the feeders that are closed and trusted.
  void record_loads(const GridSnapshot& snapshot);
  /// Closes the feeders, and shares their load among the generators.
  /// They count as trusted, so that a table arms them in their usual order.
  void apply_reclose(std::span<const FeederId> feeders, GridSnapshot& snapshot) const;

 private:
  /// The present load of the closed and trusted feeders, over their reference load.
  double compute_load_level(const GridSnapshot& snapshot) const;

  const GridModel& model_;
  /// By feeder: its latest measured load, divided by the load level at that time.
  std::vector<double> reference_mw_;
};

}  // namespace ras
