#pragma once

// An upper bound of the load with which a feeder returns: its highest recorded load, times a
// cold-load factor. Thermostatic loads lose their diversity during an outage, so the factor grows
// with its duration.

#include "controller/types/context.hpp"

namespace ras {

/// 1 for no outage, 1.8 after two minutes, and 3 after twenty.
double compute_cold_load_factor(Duration outage);

class PickupBounds {
 public:
  /// Remembers the highest loads of the last 12 to 24 hours. Those that follow a reclose are left
  /// out, since they include a cold-load pickup.
  void record_loads(const EstimateContext& context, const GridSnapshot& snapshot);
  /// Raises load_mw, the expected load by feeder, to the bound for each feeder of the ledger.
  /// PointState::max_mw counts as a recorded load.
  void raise_to_bounds(const StateContext& context, const GridSnapshot& snapshot,
                       std::span<double> load_mw) const;

 private:
  /// By feeder, in the current and the previous period.
  std::vector<float> peak_mw_;
  std::vector<float> previous_peak_mw_;
  TimePoint period_started_at_{};
};

}  // namespace ras
