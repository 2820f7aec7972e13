#pragma once

// A linear program with many bounded variables and few rows:
//
//   minimize    costs . x + penalty * sum of shortfalls
//   subject to  row . x + shortfall >= requirement, for each row;   0 <= x <= upper_bounds
//
// Costs are positive, so x = 0 is dual feasible, and stays so when a row is added. The dual simplex
// method with bound flipping then needs a few pivots for each row, however many variables move.

#include <Eigen/SparseCore>
#include <optional>
#include <vector>

namespace ras {

using SparseValues = Eigen::SparseVector<double>;

class CoveringLp {
 public:
  static constexpr Eigen::Index max_row_count = 40;

  CoveringLp(const Eigen::VectorXd& costs, const Eigen::VectorXd& upper_bounds, double penalty);

  Eigen::Index get_row_count() const { return std::ssize(rows_); }
  /// Requires get_row_count() < max_row_count. weight multiplies both sides.
  void add_row(const Eigen::VectorXd& coefficients, double requirement, double weight = 1);
  void lower_requirement(Eigen::Index row, double amount);
  /// Reoptimizes after a change. The number of pivots is bounded, so the caller checks the result.
  void solve();

  auto get_values() const { return values_.head(variable_count_); }
  /// Few variables of a solution are above 0.
  SparseValues list_nonzero_values() const;
  double get_total_shortfall() const;
  /// The cost of the last unit of the row's requirement.
  double get_price(Eigen::Index row) const { return reduced_costs_[get_surplus_index(row)]; }
  /// Whether relaxing the row would lower the cost.
  bool is_binding(Eigen::Index row) const;

 private:
  /// One equation of the tableau: coefficients . values is constant, and coefficients[basic] is 1.
  struct Row {
    Eigen::VectorXd coefficients;
    Eigen::Index basic = 0;
  };

  Eigen::Index get_surplus_index(Eigen::Index row) const { return variable_count_ + 2 * row; }
  double get_infeasibility(const Row& row) const;
  void move_nonbasic(Eigen::Index variable, double step);
  /// The number of variables of the present rows. Later elements of a vector do not change yet.
  Eigen::Index count_active() const { return get_surplus_index(get_row_count()); }
  /// Fills ratios_ and block_ratios_ for the variables that can move the leaving one to its bound.
  void compute_ratios(const Row& leaving);
  /// Removes the lowest of those ratios, and returns its variable.
  std::optional<Eigen::Index> extract_entering_variable();
  void pivot(Row& leaving);

  Eigen::Index variable_count_;
  /// Over the variables, followed by a surplus and a shortfall for each row.
  Eigen::VectorXd values_;
  Eigen::VectorXd upper_bounds_;
  Eigen::VectorXd reduced_costs_;
  std::vector<Row> rows_;
  /// The variables that have left 0 at any time, in ascending order.
  std::vector<Eigen::Index> moved_variables_;
  /// By variable: its dual ratio in the present pivot, or infinity. A pivot takes few of them, so
  /// the minimum of each block of variables serves in place of a heap.
  Eigen::VectorXd ratios_;
  std::vector<double> block_ratios_;
};

}  // namespace ras
