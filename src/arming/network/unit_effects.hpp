#pragma once

// What the trip of a unit does to a flow vector. The outage model keeps every governor, so it
// takes a trip as a fixed step of the unit's output at the snapshot. It then wrongly lets that unit
// follow the load, and take its share of the imbalance. The margins remove both: exactly for a set
// with its shed, and by bounds for the screens of triples.

#include "arming/network/capacity_effect.hpp"
#include "arming/network/unit_trips.hpp"

namespace ras {

class UnitEffects {
 public:
  /// The governors that remain take up what the tripped ones would have. In the outage model that
  /// is a larger imbalance, by at most this factor.
  static constexpr float max_imbalance_factor = 1.25F;

  /// No unit.
  UnitEffects() = default;
  /// The rows of sensitivities must have their final scale. max_surplus_mw bounds what an entry
  /// sheds beyond its lost supply. trips and capacity_effect must outlive this.
  UnitEffects(const UnitTrips& trips, const PowerFlow& power_flow,
              const ShedSensitivities& sensitivities, const CapacityEffect& capacity_effect,
              std::uint32_t first_element_row, double max_drift, double max_deficit_mw,
              double max_surplus_mw, std::size_t thread_count);

  /// The effect of lowering the unit's output by 1 MW.
  auto get_column(std::uint32_t unit) const { return columns_.col(unit); }
  /// The most by which the unit's step can differ from its output at the snapshot.
  float get_max_error_mw(std::uint32_t unit) const { return units_[unit].max_error_mw; }

  /// The effect of the units' outputs at the snapshot.
  float compute_effect(const UnitIndices& units, std::uint32_t row) const;
  float compute_effect(const UnitIndices& units, const RowSum& sum) const;
  /// Bounds the magnitude of the rest of their effect.
  float bound_error(const UnitIndices& units, std::uint32_t row) const;
  float bound_error(const UnitIndices& units, const RowSum& sum) const;

  /// compute_effect and bound_error of the first rows, added to the elements of a vector.
  void add_effects(const UnitIndices& units, FlowVector& flows) const;
  void add_error_bounds(const UnitIndices& units, FlowVector& bounds) const;

  /// The units' part of an imbalance, by participation.
  float sum_shares(const UnitIndices& units) const;
  /// The imbalance that has the same effect in the outage model, once lost_share has been tripped.
  float scale_imbalance_mw(float deficit_mw, float lost_share) const {
    return std::clamp(deficit_mw, -max_surplus_mw_, max_deficit_mw_) /
           std::max(1 - lost_share, 1 / max_imbalance_factor);
  }
  /// Bounds the change of the units' part of a row's response margin, for each MW of that
  /// imbalance.
  float bound_response_slope(const UnitIndices& units, std::uint32_t row) const;

  /// What the governors add to a flow beyond the outage model, in the direction (+1 or -1, or 0 for
  /// either), at an imbalance of deficit_mw. It includes the CapacityEffect, and can be negative.
  float compute_response_margin(const UnitIndices& units, const RowSum& sum, float direction,
                                float deficit_mw) const;
  /// Its derivative by deficit_mw, or 0 if that is negative.
  float compute_response_slope(const UnitIndices& units, const RowSum& sum, float direction,
                               float deficit_mw) const;
  /// An upper bound on compute_response_margin for any imbalance.
  float bound_response_margin(const UnitIndices& units, const RowSum& sum, float direction) const;

 private:
  struct Unit {
    std::uint32_t generator = 0;
    float output_mw = 0;
    /// Of an imbalance, by participation.
    float share = 0;
    /// Bounds on its response to a deficit and to a surplus.
    float max_rise_mw = 0;
    float max_fall_mw = 0;
    float max_error_mw = 0;
    /// Bounds the change of its response for each MW of imbalance.
    float max_slope = 0;
  };

  float get_unit_effect(std::uint32_t unit, const RowSum& sum) const;
  template <typename Transform>
  void add_columns(const UnitIndices& units, float Unit::*weight, Transform transform,
                   FlowVector& sum) const;

  const CapacityEffect* capacity_effect_ = nullptr;
  float max_deficit_mw_ = 0;
  float max_surplus_mw_ = 0;
  std::vector<Unit> units_;
  Eigen::MatrixXf columns_;
};

}  // namespace ras
