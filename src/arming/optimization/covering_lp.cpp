#include "arming/optimization/covering_lp.hpp"

#include <algorithm>

namespace ras {
namespace {

constexpr double feasibility_tolerance = 1e-6;
constexpr double min_pivot = 1e-7;
constexpr double unbounded = 1e15;
constexpr int max_pivot_count = 200;

}  // namespace

CoveringLp::CoveringLp(const Eigen::VectorXd& costs, const Eigen::VectorXd& upper_bounds,
                       double penalty)
    : variable_count_(costs.size()),
      values_(Eigen::VectorXd::Zero(get_surplus_index(max_row_count))),
      upper_bounds_(Eigen::VectorXd::Constant(values_.size(), unbounded)),
      reduced_costs_(Eigen::VectorXd::Zero(values_.size())) {
  upper_bounds_.head(variable_count_) = upper_bounds;
  reduced_costs_.head(variable_count_) = costs;
  for (Eigen::Index row = 0; row < max_row_count; ++row) {
    reduced_costs_[get_surplus_index(row) + 1] = penalty;
  }
}

void CoveringLp::add_row(const Eigen::VectorXd& coefficients, double requirement) {
  Row added{Eigen::VectorXd::Zero(values_.size()), get_surplus_index(get_row_count())};
  added.coefficients.head(variable_count_) = -coefficients;
  added.coefficients[added.basic] = 1;
  added.coefficients[added.basic + 1] = -1;
  values_[added.basic] = coefficients.dot(get_values()) - requirement;
  for (const Row& row : rows_) {
    const double factor = added.coefficients[row.basic];
    added.coefficients -= factor * row.coefficients;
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
  values_[variable] += step;
  for (const Row& row : rows_) {
    values_[row.basic] -= step * row.coefficients[variable];
  }
}

void CoveringLp::pivot(Row& leaving) {
  const bool is_below = values_[leaving.basic] < 0;
  const double bound = is_below ? 0 : upper_bounds_[leaving.basic];

  // The variables that can move the leaving one towards its bound, as a heap by dual ratio.
  std::vector<std::pair<double, Eigen::Index>> candidates;
  candidates.reserve(values_.size());
  for (Eigen::Index variable = 0; variable < get_surplus_index(get_row_count()); ++variable) {
    const double coefficient = leaving.coefficients[variable];
    const bool must_increase = (coefficient < 0) == is_below;
    const bool is_at_lower_bound = values_[variable] < upper_bounds_[variable] / 2;
    if (std::abs(coefficient) > min_pivot && must_increase == is_at_lower_bound &&
        upper_bounds_[variable] > 0 && variable != leaving.basic) {
      candidates.emplace_back(std::abs(reduced_costs_[variable] / coefficient), variable);
    }
  }
  std::ranges::make_heap(candidates, std::greater{});

  for (auto end = candidates.end(); end != candidates.begin(); --end) {
    const Eigen::Index entering = candidates.front().second;
    std::pop_heap(candidates.begin(), end, std::greater{});
    const double step = (values_[leaving.basic] - bound) / leaving.coefficients[entering];
    if (std::abs(step) > upper_bounds_[entering] + feasibility_tolerance) {
      move_nonbasic(entering, std::copysign(upper_bounds_[entering], step));
      continue;
    }
    move_nonbasic(entering, step);
    values_[leaving.basic] = bound;
    leaving.basic = entering;
    leaving.coefficients /= double{leaving.coefficients[entering]};
    for (Row& row : rows_) {
      if (&row != &leaving) {
        row.coefficients -= double{row.coefficients[entering]} * leaving.coefficients;
      }
    }
    reduced_costs_ -= double{reduced_costs_[entering]} * leaving.coefficients;
    return;
  }
  // The shortfalls make every row feasible, so only rounding error can exhaust the candidates.
  values_[leaving.basic] = bound;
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
