#pragma once

// The linear program of one line's entry, with x the MW shed at each bus and y the trip of each
// unit, from 0 to 1:
//
//   minimize    load costs . x + unit costs . y
//   subject to  each branch is at its target;  the deficit is within the single's headroom;
//               the surplus, the relief and the tripped output are within their bounds
//
// A branch becomes a row once a power flow finds it above its target, and stays one for the later
// solutions. Its margin depends on the entry, mostly through the governors that reach their
// capacity, so it is linearized again around each solution that it rejects.

#include "arming/optimization/overload_search.hpp"
#include "arming/optimization/shed_limits.hpp"

namespace ras {

struct UnitProblem {
  ContingencyId contingency = 0;
  /// What the entry sheds whatever its units.
  Shed initial_shed;
  FlowVector targets;
  /// The deficit that the entry may leave, and the bound on the load that it adds.
  double headroom_mw = 0;
  double max_relief_mw = 0;
  /// Bounds the sum of AvailableUnit::max_output_kw. It is at most the cap.
  std::uint32_t max_output_kw = 0;
  /// Whether relief below ShedOrder::min_relief counts once a solution has it.
  bool counts_incidental_relief = false;
};

struct UnitSolution {
  /// x by bus group, and y by unit.
  Eigen::VectorXd shed_mw;
  Eigen::VectorXd trips;
  /// With a penalty for any shortfall.
  double load_cost = 0;
  double unit_cost = 0;
  bool is_feasible = false;
  /// By unit: the derivative of load_cost by y. That cost is convex but for the margins, so this
  /// bounds it from below.
  Eigen::VectorXd gradient;

  double get_cost() const { return load_cost + unit_cost; }
};

/// The indices of the values that exceed threshold.
std::vector<std::uint32_t> list_indices_above(const Eigen::VectorXd& values, double threshold);

class UnitProgram {
 public:
  /// outages must have unit trips. It and order must outlive this.
  UnitProgram(const OutageModel& outages, const ShedOrder& order, const ShedLimits& limits,
              UnitProblem problem);

  bool allows_units(const UnitIndices& units) const {
    return trips_.fits_single(units) && trips_.sum_max_output_kw(units) <= problem_.max_output_kw;
  }
  /// lower and upper bound y, and each of their elements is 0 or 1.
  UnitSolution solve(const Eigen::VectorXd& lower, const Eigen::VectorXd& upper);

 private:
  /// (load + slope) . x + (units - slope * outputs) . y >= requirement + margin_mw. Only a branch
  /// has a margin, and slope is its rise for each MW of deficit.
  struct Row {
    Eigen::VectorXd load;
    Eigen::VectorXd units;
    double requirement = 0;
    std::optional<Loading> loading;
    /// By bus group: relief that is too small to shed for. What a solution has of it lowers
    /// margin_mw.
    Eigen::VectorXd incidental_relief;
    double margin_mw = 0;
    double slope = 0;
  };

  /// A solution, with its units rounded.
  struct Point {
    Outage outage;
    Eigen::VectorXd shed_mw;
    std::vector<ShedLoad> loads;
    /// The rounded units' output less x.
    double deficit_mw = 0;
  };

  Point make_point(const UnitSolution& solution) const;
  void linearize_margin(const Point& point, Row& row) const;
  /// Returns the largest change of a binding row's margin at the solution, in MW.
  double linearize_margins(const UnitSolution& solution);
  /// Solves with the rows and the margins as they are, and adds the branches that it overloads.
  UnitSolution solve_linearized(const Eigen::VectorXd& lower, const UnitIndices& free_units);
  /// Adds a row for the branch that the solution takes furthest above its target, if that has none.
  bool add_branch_row(const UnitSolution& solution);
  /// The index of the row that is violated most, other than ignored_rows.
  std::optional<std::size_t> find_violated_row(const UnitSolution& solution, double tolerance_mw,
                                               std::span<const std::size_t> ignored_rows) const;

  const OutageModel& outages_;
  const ShedOrder& order_;
  const UnitTrips& trips_;
  UnitProblem problem_;
  OverloadSearch search_;
  /// By bus group.
  Eigen::VectorXd load_costs_;
  Eigen::VectorXd free_mw_;
  /// Successive solutions are alike, so each starts from the margins at the previous one's shed.
  Eigen::VectorXd last_shed_mw_;
  /// By unit.
  Eigen::VectorXd outputs_mw_;
  Eigen::VectorXd unit_costs_;
  /// With every unit's breaker opening.
  double surplus_requirement_ = 0;
  std::vector<Row> rows_;
  /// Indices into rows_. The next program starts with those that bound the previous one.
  std::vector<std::size_t> binding_rows_;
  std::vector<Loading> loadings_;
};

}  // namespace ras
