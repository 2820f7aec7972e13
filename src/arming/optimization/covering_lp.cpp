#include "arming/optimization/covering_lp.hpp"

#include <algorithm>
#include <cmath>

#include "base/vectorized.hpp"

namespace ras {
namespace {

constexpr double feasibility_tolerance = 1e-6;
constexpr double min_pivot = 1e-7;
constexpr double unbounded = 1e15;
constexpr int max_pivot_count = 200;
constexpr Eigen::Index ratio_block_size = 32;
using RatioBlock = Eigen::Map<const Eigen::Array<double, ratio_block_size, 1>>;

Eigen::Index count_blocks(Eigen::Index variable_count) {
  return (variable_count + ratio_block_size - 1) / ratio_block_size;
}

/// Subtracts factor times the first count elements of source from target.
void subtract_scaled(double factor, const Eigen::VectorXd& source, Eigen::Index count,
                     Eigen::VectorXd& target) {
  if (factor == 0) {
    return;
  }
  run_vectorized([=, values = source.data(), totals = target.data()] {
#pragma omp simd
    for (Eigen::Index index = 0; index < count; ++index) {
      totals[index] -= factor * values[index];
    }
  });
}

}  // namespace

CoveringLp::CoveringLp(const Eigen::VectorXd& costs, const Eigen::VectorXd& upper_bounds,
                       double penalty)
    : variable_count_(costs.size()),
      values_(Eigen::VectorXd::Zero(get_surplus_index(max_row_count))),
      upper_bounds_(Eigen::VectorXd::Constant(values_.size(), unbounded)),
      reduced_costs_(Eigen::VectorXd::Zero(values_.size())),
      ratios_(
          Eigen::VectorXd::Constant(ratio_block_size * count_blocks(values_.size()), HUGE_VAL)) {
  upper_bounds_.head(variable_count_) = upper_bounds;
  reduced_costs_.head(variable_count_) = costs;
  for (Eigen::Index row = 0; row < max_row_count; ++row) {
    reduced_costs_[get_surplus_index(row) + 1] = penalty;
  }
}

void CoveringLp::add_row(const Eigen::VectorXd& coefficients, double requirement, double weight) {
  Row added{Eigen::VectorXd(values_.size()), get_surplus_index(get_row_count())};
  added.coefficients.head(variable_count_) = -weight * coefficients;
  added.coefficients.tail(values_.size() - variable_count_).setZero();
  added.coefficients[added.basic] = 1;
  added.coefficients[added.basic + 1] = -1;
  values_[added.basic] = weight * (list_nonzero_values().dot(coefficients) - requirement);
  for (const Row& row : rows_) {
    subtract_scaled(added.coefficients[row.basic], row.coefficients, count_active(),
                    added.coefficients);
  }
  rows_.push_back(std::move(added));
}

void CoveringLp::lower_requirement(Eigen::Index row, double amount) {
  for (const Row& equation : rows_) {
    values_[equation.basic] += amount * equation.coefficients[get_surplus_index(row)];
  }
}

/// Negative below the lower bound, and positive above the upper bound.
double CoveringLp::get_infeasibility(const Row& row) const {
  const double value = values_[row.basic];
  return value < 0 ? value : std::max(0.0, value - upper_bounds_[row.basic]);
}

void CoveringLp::solve() {
  for (int pivot_count = 0; pivot_count < max_pivot_count && !rows_.empty(); ++pivot_count) {
    Row& leaving = *std::ranges::max_element(
        rows_, {}, [&](const Row& row) { return std::abs(get_infeasibility(row)); });
    if (std::abs(get_infeasibility(leaving)) < feasibility_tolerance) {
      return;
    }
    pivot(leaving);
  }
}

void CoveringLp::move_nonbasic(Eigen::Index variable, double step) {
  if (const auto next = std::ranges::lower_bound(moved_variables_, variable);
      variable < variable_count_ && (next == moved_variables_.end() || *next != variable)) {
    moved_variables_.insert(next, variable);
  }
  values_[variable] += step;
  for (const Row& row : rows_) {
    values_[row.basic] -= step * row.coefficients[variable];
  }
}

void CoveringLp::compute_ratios(const Row& leaving) {
  run_vectorized([sign = values_[leaving.basic] < 0 ? -1.0 : 1.0, count = count_active(),
                  coefficients = leaving.coefficients.data(), values = values_.data(),
                  bounds = upper_bounds_.data(), costs = reduced_costs_.data(),
                  ratios = ratios_.data()] {
#pragma omp simd
    for (Eigen::Index variable = 0; variable < count; ++variable) {
      const double direction = values[variable] < bounds[variable] / 2 ? sign : -sign;
      const double rate = direction * coefficients[variable];
      // Terms and not a condition, so that the loop is vectorized.
      ratios[variable] = std::abs(costs[variable]) / std::max(rate, min_pivot) +
                         (rate > min_pivot ? 0 : HUGE_VAL) + (bounds[variable] > 0 ? 0 : HUGE_VAL);
    }
  });
  ratios_[leaving.basic] = HUGE_VAL;
  block_ratios_.resize(count_blocks(count_active()));
  for (Eigen::Index block = 0; block < std::ssize(block_ratios_); ++block) {
    block_ratios_[block] = RatioBlock(&ratios_[block * ratio_block_size]).minCoeff();
  }
}

std::optional<Eigen::Index> CoveringLp::extract_entering_variable() {
  const auto lowest = std::ranges::min_element(block_ratios_);
  if (!std::isfinite(*lowest)) {
    return std::nullopt;
  }
  double* const block = &ratios_[(lowest - block_ratios_.begin()) * ratio_block_size];
  double* const ratio = std::find(block, block + ratio_block_size - 1, *lowest);
  *ratio = HUGE_VAL;
  *lowest = RatioBlock(block).minCoeff();
  return ratio - ratios_.data();
}

void CoveringLp::pivot(Row& leaving) {
  const double bound = values_[leaving.basic] < 0 ? 0 : upper_bounds_[leaving.basic];
  compute_ratios(leaving);
  while (const std::optional<Eigen::Index> variable = extract_entering_variable()) {
    const Eigen::Index entering = *variable;
    const double step = (values_[leaving.basic] - bound) / leaving.coefficients[entering];
    if (std::abs(step) > upper_bounds_[entering] + feasibility_tolerance) {
      move_nonbasic(entering, std::copysign(upper_bounds_[entering], step));
      continue;
    }
    move_nonbasic(entering, step);
    values_[leaving.basic] = bound;
    leaving.basic = entering;
    leaving.coefficients.head(count_active()) /= double{leaving.coefficients[entering]};
    for (Row& row : rows_) {
      if (&row != &leaving) {
        subtract_scaled(row.coefficients[entering], leaving.coefficients, count_active(),
                        row.coefficients);
      }
    }
    subtract_scaled(reduced_costs_[entering], leaving.coefficients, count_active(), reduced_costs_);
    return;
  }
  // The shortfalls make every row feasible, so only rounding error can exhaust the candidates.
  values_[leaving.basic] = bound;
}

SparseValues CoveringLp::list_nonzero_values() const {
  SparseValues values(variable_count_);
  values.reserve(std::ssize(moved_variables_));
  for (const Eigen::Index variable : moved_variables_) {
    if (values_[variable] != 0) {
      values.insertBack(variable) = values_[variable];
    }
  }
  return values;
}

double CoveringLp::get_total_shortfall() const {
  double total = 0;
  for (Eigen::Index row = 0; row < get_row_count(); ++row) {
    total += values_[get_surplus_index(row) + 1];
  }
  return total;
}

bool CoveringLp::is_binding(Eigen::Index row) const {
  return get_price(row) > min_pivot;
}

}  // namespace ras
