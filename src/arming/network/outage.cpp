#include <Eigen/LU>

#include "arming/network/outage_model.hpp"
#include "base/vectorized.hpp"

namespace ras {
namespace {

/// The coupling matrix has a unit diagonal, and is singular exactly when the outages form a cut.
constexpr double min_determinant = 1e-4;

}  // namespace

Outage::Outage(const OutageModel& model, const ContingencySet& contingencies, bool applies_gains)
    : Outage(model, contingencies, model.list_tripped_units(contingencies), applies_gains) {}

Outage::Outage(const OutageModel& model, const ContingencySet& contingencies, UnitIndices units,
               bool applies_gains)
    : model_(&model),
      contingencies_(contingencies),
      applies_gains_(applies_gains),
      units_(std::move(units)),
      deficit_mw_(model.compute_deficit_mw(contingencies, units_)) {
  Eigen::Matrix3d coupling = Eigen::Matrix3d::Identity();
  for (std::size_t row = 0; row < contingencies.size(); ++row) {
    splits_grid_ = splits_grid_ || model.splits_grid_[contingencies[row]] != 0;
    for (std::size_t column = 0; column < contingencies.size(); ++column) {
      if (row != column) {
        coupling(Eigen::Index(row), Eigen::Index(column)) =
            -model.outage_columns_(get_element_row(row), contingencies[column]);
      }
    }
  }
  splits_grid_ = splits_grid_ || std::abs(coupling.determinant()) < min_determinant;
  inverse_coupling_ = splits_grid_ ? Eigen::Matrix3d::Zero().eval() : coupling.inverse();
}

Eigen::Index Outage::get_element_row(std::size_t member) const {
  return std::ssize(model_->monitored_) + contingencies_[member];
}

const float* Outage::get_column(std::size_t member) const {
  // An absent member has a weight of 0, so any finite column serves. A grid with no contingency
  // has only that of the flows.
  if (model_->outage_columns_.cols() == 0) {
    return model_->intact_flows_.data();
  }
  const ContingencyId contingency = contingencies_[member < contingencies_.size() ? member : 0];
  return model_->outage_columns_.col(contingency).data();
}

Eigen::Vector3d Outage::get_interrupted_mw() const {
  Eigen::Vector3d interrupted_mw = Eigen::Vector3d::Zero();
  for (std::size_t member = 0; member < contingencies_.size(); ++member) {
    const double gain = applies_gains_ ? model_->gains_[contingencies_[member]] : 1;
    interrupted_mw[Eigen::Index(member)] = gain * model_->intact_flows_[get_element_row(member)] +
                                           compute_unit_effect(get_element_row(member));
  }
  return interrupted_mw;
}

void Outage::compute_flows(const FlowVector& shed_effect, FlowVector& flows) const {
  flows.resize(model_->base_flows_.size());
  const Eigen::Vector3f transfers = compute_transfers(shed_effect).cast<float>();
  const Eigen::Index count = std::ssize(model_->monitored_);
  // One fused pass. An absent member has a transfer of 0.
  run_vectorized([=, after = flows.data(), base = model_->intact_flows_.data(),
                  effect = shed_effect.data(), first = get_column(0), second = get_column(1),
                  third = get_column(2)] {
#pragma omp simd
    for (Eigen::Index row = 0; row < count; ++row) {
      after[row] = base[row] + effect[row] + transfers[0] * first[row] +
                   transfers[1] * second[row] + transfers[2] * third[row];
    }
  });
  model_->unit_effects_.add_effects(units_, flows);
  for (const ContingencyId contingency : contingencies_) {
    for (const std::uint32_t row : model_->own_rows_[contingency]) {
      flows[row] = 0;
    }
  }
}

double Outage::compute_max_overload_mw(const FlowVector& shed_effect) const {
  FlowVector flows;
  compute_flows(shed_effect, flows);
  double overload_mw = 0;
  for (Eigen::Index row = 0; row < flows.size(); ++row) {
    overload_mw =
        std::max(overload_mw, (std::abs(flows[row]) - 1) * model_->monitored_[row].limit_mw);
  }
  return overload_mw;
}

Outage::MarginWeights Outage::compute_margin_weights() const {
  const FlowVector& max_margins = model_->exposure_.get_max_margins();
  const float deficit_mw =
      units_.empty() ? deficit_mw_ : UnitEffects::max_imbalance_factor * deficit_mw_;
  Eigen::Vector3f drifts_mw = Eigen::Vector3f::Zero();
  for (std::size_t member = 0; member < contingencies_.size(); ++member) {
    const auto row = static_cast<std::uint32_t>(get_element_row(member));
    drifts_mw += inverse_coupling_.col(Eigen::Index(member)).cast<float>().cwiseAbs() *
                 (max_margins[row] + model_->bound_capacity_effect(row, deficit_mw) +
                  model_->unit_effects_.bound_error(units_, row));
  }
  return {drifts_mw, deficit_mw};
}

void Outage::compute_max_excesses(const FlowVector& flows, const FlowVector& thresholds,
                                  FlowVector& excesses) const {
  const FlowVector& max_margins = model_->exposure_.get_max_margins();
  const MarginWeights weights = compute_margin_weights();
  const Eigen::Index count = std::ssize(model_->monitored_);
  excesses.resize(flows.size());
  // With no deficit, the slopes have a factor of 0, and may not exist.
  const FlowVector& slopes =
      deficit_mw_ > 0 ? model_->capacity_effect_.get_slope_magnitudes() : max_margins;
  run_vectorized([=, drifts_mw = weights.drifts_mw, deficit_mw = weights.deficit_mw,
                  excess = excesses.data(), flow = flows.data(), threshold = thresholds.data(),
                  margin = max_margins.data(), slope = slopes.data(),
                  min_margin = model_->min_margin_, first = get_column(0), second = get_column(1),
                  third = get_column(2)] {
#pragma omp simd
    for (Eigen::Index row = 0; row < count; ++row) {
      const float max_margin = (margin[row] > min_margin ? margin[row] : min_margin) +
                               drifts_mw[0] * std::abs(first[row]) +
                               drifts_mw[1] * std::abs(second[row]) +
                               drifts_mw[2] * std::abs(third[row]);
      excess[row] = std::abs(flow[row]) + max_margin + deficit_mw * slope[row] - threshold[row];
    }
  });
  model_->unit_effects_.add_error_bounds(units_, excesses);
}

bool Outage::opens_row(std::uint32_t row) const {
  return std::ranges::any_of(contingencies_, [&](ContingencyId id) {
    return std::ranges::binary_search(model_->own_rows_[id], row);
  });
}

Eigen::Vector3d Outage::compute_distribution(std::uint32_t row) const {
  Eigen::Vector3d distribution = Eigen::Vector3d::Zero();
  for (std::size_t member = 0; member < contingencies_.size(); ++member) {
    distribution[Eigen::Index(member)] = get_column(member)[row];
  }
  return inverse_coupling_.transpose() * distribution;
}

RowSum Outage::make_row_sum(std::uint32_t row) const {
  const Eigen::Vector3d distribution = compute_distribution(row);
  RowSum sum{{row, row, row, row}, {1}};
  for (std::size_t member = 0; member < contingencies_.size(); ++member) {
    sum.rows[1 + member] = get_element_row(member);
    sum.weights[1 + member] = static_cast<float>(distribution[Eigen::Index(member)]);
  }
  return sum;
}

float Outage::compute_drift_margin(const RowSum& sum, std::span<const ShedLoad> shed) const {
  return std::max(model_->min_margin_,
                  model_->exposure_.compute_margin(
                      sum, shed, model_->unit_effects_.compute_effect(units_, sum)));
}

float Outage::compute_margin(std::uint32_t row, std::span<const ShedLoad> shed,
                             float direction) const {
  const RowSum sum = make_row_sum(row);
  if (units_.empty()) {
    const float effect = model_->capacity_effect_.compute_effect(sum, deficit_mw_);
    return compute_drift_margin(sum, shed) + (direction * effect < 0 ? 0 : std::abs(effect));
  }
  return compute_drift_margin(sum, shed) + model_->unit_effects_.compute_response_margin(
                                               units_, sum, direction, compute_imbalance_mw(shed));
}

float Outage::compute_imbalance_mw(std::span<const ShedLoad> shed) const {
  float imbalance_mw = 0;
  for (const std::uint32_t index : units_) {
    const AvailableUnit& unit = model_->unit_trips_->get_units()[index];
    imbalance_mw += unit.is_lost_in(contingencies_) ? 0 : float(unit.output_mw);
  }
  for (const ContingencyId id : contingencies_) {
    imbalance_mw += model_->signed_losses_mw_[id];
  }
  for (const ShedLoad& load : shed) {
    imbalance_mw -= load.load_mw;
  }
  return imbalance_mw;
}

float Outage::compute_margin_slope(std::uint32_t row, std::span<const ShedLoad> shed,
                                   float direction) const {
  return model_->unit_effects_.compute_response_slope(units_, make_row_sum(row), direction,
                                                      compute_imbalance_mw(shed));
}

float Outage::compute_superset_margin(std::uint32_t row, std::span<const ShedLoad> shed,
                                      float direction) const {
  if (units_.empty()) {
    return compute_margin(row, shed, direction);
  }
  const RowSum sum = make_row_sum(row);
  return compute_drift_margin(sum, shed) +
         model_->unit_effects_.bound_response_margin(units_, sum, direction);
}

float Outage::compute_max_margin(std::uint32_t row) const {
  const FlowVector& max_margins = model_->exposure_.get_max_margins();
  const RowSum sum = make_row_sum(row);
  float margin = 0;
  for (std::size_t index = 0; index < RowSum::max_size; ++index) {
    margin += std::abs(sum.weights[index]) * max_margins[sum.rows[index]];
  }
  if (!units_.empty()) {
    const UnitEffects& effects = model_->unit_effects_;
    return std::max(model_->min_margin_, margin) + effects.bound_error(units_, sum) +
           effects.bound_response_margin({}, sum, 0);
  }
  return std::max(model_->min_margin_, margin) +
         std::abs(model_->capacity_effect_.compute_effect(sum, deficit_mw_));
}

Outage::Sensitivity Outage::make_sensitivity(const Loading& loading) const {
  const MonitoredBranch& monitored = model_->get_monitored(loading);
  const std::uint32_t row = loading.row;
  const Eigen::Vector3d distribution = compute_distribution(row);

  const double unit_mw = loading.direction * monitored.limit_mw;
  Sensitivity sensitivity;
  sensitivity.bus_count_ = model_->sensitivities_.get_bus_count();
  sensitivity.rows_.fill(row);
  sensitivity.weights_[0] = unit_mw;
  for (std::size_t member = 0; member < contingencies_.size(); ++member) {
    sensitivity.rows_[1 + member] = get_element_row(member);
    sensitivity.weights_[1 + member] = unit_mw * distribution[Eigen::Index(member)];
  }
  std::ranges::transform(sensitivity.rows_, sensitivity.bus_effects_.begin(),
                         [&](auto index) { return model_->sensitivities_.get_row(index).data(); });
  const double unshed = model_->intact_flows_[row] + compute_unit_effect(row) +
                        distribution.dot(get_interrupted_mw());
  sensitivity.unshed_excess_mw_ =
      unit_mw * unshed + (loading.margin - monitored.target) * monitored.limit_mw;
  sensitivity.margin_relief_ = loading.margin_slope * monitored.limit_mw;
  return sensitivity;
}

// One vectorized pass over all buses is faster than reading four rows for each of the given ones.
Eigen::VectorXd Outage::Sensitivity::compute_reliefs(std::span<const BusIndex> buses) const {
  thread_local std::vector<double> bus_reliefs;
  bus_reliefs.resize(bus_count_);
  run_vectorized([*this, reliefs = bus_reliefs.data()] {
#pragma omp simd
    for (std::size_t bus = 0; bus < bus_count_; ++bus) {
      reliefs[bus] = get_relief(bus);
    }
  });
  return Eigen::VectorXd::NullaryExpr(
      std::ssize(buses),
      [buses, reliefs = bus_reliefs.data()](Eigen::Index index) { return reliefs[buses[index]]; });
}

double Outage::Sensitivity::get_excess_mw(const FlowVector& shed_effect) const {
  double excess_mw = unshed_excess_mw_;
  for (std::size_t index = 0; index < rows_.size(); ++index) {
    excess_mw += weights_[index] * shed_effect[rows_[index]];
  }
  return excess_mw;
}

}  // namespace ras
