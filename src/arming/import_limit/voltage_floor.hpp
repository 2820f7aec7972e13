#pragma once

#include "arming/estimation/import_dispatch.hpp"
#include "arming/types/import_limit.hpp"

namespace ras {

/// The voltage that each bus must keep in the base case: the grid's minimum, unless the bus is
/// below it at lower imports too, so that the import is not the cause.
class VoltageFloor {
 public:
  /// The model must have AC data and outlive this.
  VoltageFloor(const GridModel& model, const ImportDispatch& dispatch);

  std::optional<ImportConstraint> find_violation(const GridSnapshot& snapshot) const;

 private:
  const GridModel* model_;
  /// By bus. Empty if the model has no AC solution at any import that was tried.
  std::vector<double> limits_pu_;
};

}  // namespace ras
