#pragma once

// Finds cheap sets of whole units within one UnitProgram. A dive through the linear relaxation
// gives the first sets. A local search then adds, removes or exchanges one unit at a time. Each set
// that is solved leaves its reduced costs, which bound the cost of every other set from below. So
// the search solves only the neighbor with the lowest bound, and ends when no bound shows a gain.

#include <map>

#include "arming/units/unit_program.hpp"

namespace ras {

class LocalSearch {
 public:
  /// rounding_cost is what whole feeders add to any shed. No set has excluded_unit. trips must
  /// outlive this.
  LocalSearch(UnitProgram program, const UnitTrips& trips, double rounding_cost,
              std::optional<std::uint32_t> excluded_unit);

  /// Does nothing for a set that is solved already, or is not allowed.
  void evaluate_set(const UnitIndices& set);
  /// Fixes the largest fractional unit of the relaxation at its cheaper value, and repeats.
  void dive();
  void improve_best_set();

  /// Infinite for a set that is not feasible.
  const std::map<UnitIndices, double>& get_costs() const { return costs_; }

 private:
  /// The cost of the load is at least constant + gradient . y.
  struct Cut {
    double constant = 0;
    Eigen::VectorXd gradient;
  };

  bool can_evaluate(const UnitIndices& set) const;
  double add_rounding_cost(double load_cost) const;
  std::optional<UnitIndices> find_best_neighbor() const;

  UnitProgram program_;
  const UnitTrips& trips_;
  Eigen::Index unit_count_;
  double rounding_cost_;
  std::optional<std::uint32_t> excluded_unit_;
  std::map<UnitIndices, double> costs_;
  std::vector<Cut> cuts_;
  /// It may be infeasible, with a penalty in its cost.
  UnitIndices best_set_;
  double best_cost_ = HUGE_VAL;
};

}  // namespace ras
