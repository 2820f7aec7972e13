#include "arming/network/unit_effects.hpp"

#include "base/parallel_for.hpp"
#include "base/vectorized.hpp"

namespace ras {
namespace {

float select_adverse_change(float direction, float change) {
  return direction * change < 0 ? 0 : std::abs(change);
}

}  // namespace

UnitEffects::UnitEffects(const UnitTrips& trips, const PowerFlow& power_flow,
                         const ShedSensitivities& sensitivities,
                         const CapacityEffect& capacity_effect, std::uint32_t first_element_row,
                         double max_drift, double max_deficit_mw, double max_surplus_mw,
                         std::size_t thread_count)
    : capacity_effect_(&capacity_effect),
      max_deficit_mw_(float(max_deficit_mw)),
      max_surplus_mw_(float(max_surplus_mw)),
      units_(trips.get_units().size()),
      columns_(sensitivities.get_row_count(), std::ssize(trips.get_units())) {
  run_parallel_for(units_.size(), thread_count, [&](std::uint32_t index) {
    const AvailableUnit& available = trips.get_units()[index];
    auto column = columns_.col(index);
    FlowVector effect = FlowVector::Zero(columns_.rows());
    sensitivities.add_effect(std::array{BusInjection{available.bus, -1}}, effect);
    column = effect;
    if (available.contingency) {
      column[first_element_row + *available.contingency] -= 1;
    }
    Unit& unit = units_[index];
    unit.generator = get_generator_index(available.id);
    unit.output_mw = float(available.output_mw);
    unit.share = float(power_flow.get_slack_share(unit.generator));
    const float deficit_mw = max_imbalance_factor * max_deficit_mw_;
    unit.max_rise_mw = unit.share * deficit_mw +
                       std::max(0.0F, capacity_effect.compute_move_mw(unit.generator, deficit_mw));
    unit.max_fall_mw = unit.share * max_imbalance_factor * max_surplus_mw_;
    unit.max_error_mw =
        float(max_drift) * unit.output_mw + std::max(unit.max_rise_mw, unit.max_fall_mw);
    unit.max_slope = unit.share + capacity_effect.compute_max_move_slope(unit.generator);
  });
}

float UnitEffects::get_unit_effect(std::uint32_t unit, const RowSum& sum) const {
  float effect = 0;
  for (std::size_t index = 0; index < RowSum::max_size; ++index) {
    effect += sum.weights[index] * columns_(sum.rows[index], unit);
  }
  return effect;
}

float UnitEffects::compute_effect(const UnitIndices& units, std::uint32_t row) const {
  float effect = 0;
  for (const std::uint32_t unit : units) {
    effect += units_[unit].output_mw * columns_(row, unit);
  }
  return effect;
}

float UnitEffects::compute_effect(const UnitIndices& units, const RowSum& sum) const {
  float effect = 0;
  for (const std::uint32_t unit : units) {
    effect += units_[unit].output_mw * get_unit_effect(unit, sum);
  }
  return effect;
}

float UnitEffects::bound_error(const UnitIndices& units, std::uint32_t row) const {
  float error = 0;
  for (const std::uint32_t unit : units) {
    error += units_[unit].max_error_mw * std::abs(columns_(row, unit));
  }
  return error;
}

float UnitEffects::bound_error(const UnitIndices& units, const RowSum& sum) const {
  float error = 0;
  for (const std::uint32_t unit : units) {
    error += units_[unit].max_error_mw * std::abs(get_unit_effect(unit, sum));
  }
  return error;
}

// Each pass over sum adds four columns. An absent one has a weight of 0.
template <typename Transform>
void UnitEffects::add_columns(const UnitIndices& units, float Unit::*weight, Transform transform,
                              FlowVector& sum) const {
  for (std::size_t begin = 0; begin < units.size(); begin += 4) {
    const auto get_vector = [&](std::size_t index) {
      return index < units.size()
                 ? ScaledVector{units_[units[index]].*weight, columns_.col(units[index]).data()}
                 : ScaledVector{0, columns_.col(units[begin]).data()};
    };
    run_vectorized([first = get_vector(begin), second = get_vector(begin + 1),
                    third = get_vector(begin + 2), fourth = get_vector(begin + 3), transform,
                    values = sum.data(), count = sum.size()] {
#pragma omp simd
      for (Eigen::Index row = 0; row < count; ++row) {
        values[row] += first.weight * transform(first.values[row]) +
                       second.weight * transform(second.values[row]) +
                       third.weight * transform(third.values[row]) +
                       fourth.weight * transform(fourth.values[row]);
      }
    });
  }
}

void UnitEffects::add_effects(const UnitIndices& units, FlowVector& flows) const {
  add_columns(
      units, &Unit::output_mw, [](float effect) { return effect; }, flows);
}

void UnitEffects::add_error_bounds(const UnitIndices& units, FlowVector& bounds) const {
  add_columns(
      units, &Unit::max_error_mw, [](float effect) { return std::abs(effect); }, bounds);
}

float UnitEffects::sum_shares(const UnitIndices& units) const {
  float share = 0;
  for (const std::uint32_t unit : units) {
    share += units_[unit].share;
  }
  return share;
}

float UnitEffects::bound_response_slope(const UnitIndices& units, std::uint32_t row) const {
  float slope = 0;
  for (const std::uint32_t unit : units) {
    slope += units_[unit].max_slope * std::abs(columns_(row, unit));
  }
  return slope;
}

// The inertia shares an imbalance by participation at first, and the governors then stop at their
// capacities. The flow must be within its limit in both states.
float UnitEffects::compute_response_margin(const UnitIndices& units, const RowSum& sum,
                                           float direction, float deficit_mw) const {
  const float imbalance_mw = scale_imbalance_mw(deficit_mw, sum_shares(units));
  float shared_change = 0;
  float limited_change = capacity_effect_->compute_effect(sum, imbalance_mw);
  for (const std::uint32_t unit : units) {
    const float effect = get_unit_effect(unit, sum);
    shared_change += effect * units_[unit].share * imbalance_mw;
    limited_change +=
        effect * capacity_effect_->compute_move_mw(units_[unit].generator, imbalance_mw);
  }
  const auto project_change = [&](float change) {
    return direction == 0 ? std::abs(change) : direction * change;
  };
  return std::max(project_change(shared_change), project_change(shared_change + limited_change));
}

float UnitEffects::compute_response_slope(const UnitIndices& units, const RowSum& sum,
                                          float direction, float deficit_mw) const {
  // A shed lowers the deficit, so the difference is taken below it, unless there is none.
  const float step_mw = std::max(1.0F, max_deficit_mw_ / 50);
  const float upper_mw = deficit_mw < 0 ? deficit_mw : std::max(deficit_mw, step_mw);
  return std::max(0.0F, compute_response_margin(units, sum, direction, upper_mw) -
                            compute_response_margin(units, sum, direction, upper_mw - step_mw)) /
         step_mw;
}

float UnitEffects::bound_response_margin(const UnitIndices& units, const RowSum& sum,
                                         float direction) const {
  constexpr int step_count = 8;
  float margin = 0;
  for (int step = 1; step <= step_count; ++step) {
    const float deficit_mw = max_imbalance_factor * max_deficit_mw_ * float(step) / step_count;
    margin = std::max(margin, select_adverse_change(
                                  direction, capacity_effect_->compute_effect(sum, deficit_mw)));
  }
  for (const std::uint32_t unit : units) {
    const float effect = get_unit_effect(unit, sum);
    margin += std::max(select_adverse_change(direction, effect * units_[unit].max_rise_mw),
                       select_adverse_change(direction, -effect * units_[unit].max_fall_mw));
  }
  return margin;
}

}  // namespace ras
