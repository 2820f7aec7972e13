#pragma once

#include <span>

#include "arming/estimation/grid_snapshot.hpp"

namespace ras {

/// Shares more load among the generators. The measured branch flows are then no longer trusted.
void dispatch_load(const GridModel& model, double load_mw, GridSnapshot& snapshot);

/// Predicts the grid after a reclose. An open feeder is expected to return with the load that it
/// last carried, changed in proportion to the feeders that have stayed closed.
class RecloseEstimator {
 public:
  /// The model must outlive the estimator.
  explicit RecloseEstimator(const GridModel& model);
  void adopt_model(const GridModel& successor);

  /// Remembers the loads of the feeders that are closed and trusted. An open feeder that it has
  /// never seen closed gets its PointState::max_mw.
  void record_loads(const GridSnapshot& snapshot);
  /// By feeder: the load that it carries, or would carry if it were closed.
  std::vector<double> estimate_loads_mw(const GridSnapshot& snapshot) const;
  /// Closes the feeders, and gives their load first to the supplies that have been lowered since
  /// they opened.
  void apply_reclose(std::span<const FeederId> feeders, GridSnapshot& snapshot) const;

 private:
  struct Dispatch {
    TimePoint time{};
    /// Of feeders and supplies.
    std::ptrdiff_t closed_count = 0;
    std::vector<PointState> generators;
  };

  /// The present load of the closed and trusted feeders, over their reference load.
  double compute_load_level(const GridSnapshot& snapshot) const;

  const GridModel* model_ = nullptr;
  /// By feeder: its latest measured load, divided by the load level at that time.
  std::vector<double> reference_mw_;
  /// By feeder: false while reference_mw_ is the register's load.
  std::vector<bool> is_reference_measured_;
  /// From before the losses and sheds that still stand.
  Dispatch intact_;
};

}  // namespace ras
