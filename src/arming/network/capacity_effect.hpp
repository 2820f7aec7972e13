#pragma once

// The outage model shares a deficit by participation, as the units' inertia does at first. Then the
// governors take over, and the share of a unit at its capacity moves to the others. This is the
// effect of that move on a flow vector, as a piecewise linear function of the deficit.

#include "arming/network/drift_exposure.hpp"

namespace ras {

class CapacityEffect {
 public:
  /// No effect.
  CapacityEffect() = default;
  CapacityEffect(const GridModel& model, const PowerFlow& power_flow,
                 const ShedSensitivities& sensitivities, std::span<const double> feeder_mw,
                 std::span<const double> generator_mw, double max_deficit_mw);

  /// The largest deficit that a table leaves, or 0 if no unit reaches its capacity by then.
  float get_max_deficit_mw() const { return max_deficit_mw_; }
  float compute_effect(const RowSum& sum, float deficit_mw) const;
  /// The output that moves to the generator, beyond its share of the deficit.
  float compute_move_mw(std::uint32_t generator, float deficit_mw) const;
  /// By row: bounds on the change for each MW of deficit. Each range includes 0. They are empty if
  /// get_max_deficit_mw() is 0.
  const FlowVector& get_min_slopes() const { return min_slopes_; }
  const FlowVector& get_max_slopes() const { return max_slopes_; }
  const FlowVector& get_slope_magnitudes() const { return slope_magnitudes_; }
  float get_slope_magnitude(std::uint32_t row) const {
    return max_deficit_mw_ > 0 ? slope_magnitudes_[row] : 0;
  }
  /// Bounds the change of compute_move_mw for each MW of deficit.
  float compute_max_move_slope(std::uint32_t generator) const;

 private:
  static constexpr int segment_count = 7;

  using NodeArray = Eigen::Array<float, segment_count + 1, Eigen::Dynamic>;

  /// Interpolates one column. Requires a positive deficit_mw and max_deficit_mw_.
  float interpolate_column(const NodeArray& values, std::uint32_t column, float deficit_mw) const {
    const float position = segment_count * deficit_mw / max_deficit_mw_;
    const int node = std::min(static_cast<int>(position), segment_count - 1);
    const float fraction = position - static_cast<float>(node);
    return (1 - fraction) * values(node, column) + fraction * values(node + 1, column);
  }

  float max_deficit_mw_ = 0;
  /// One column for each row of a flow vector: its effect at evenly spaced deficits from 0.
  NodeArray effects_;
  /// The same for each generator's move.
  NodeArray moves_mw_;
  FlowVector min_slopes_;
  FlowVector max_slopes_;
  FlowVector slope_magnitudes_;
};

}  // namespace ras
