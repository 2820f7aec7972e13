#pragma once

// There are too many pairs to solve in AC, so the singles' solutions select the
// suspects. Nearly every triple that fails in AC contains a pair that does. See
// journal/ac-check.md.

#include <Eigen/Core>

#include "arming/ac/ac_study.hpp"

namespace ras {

class AcPairScreen {
 public:
  /// The study must have an intact solution, and outlive this.
  explicit AcPairScreen(const AcStudy& study);

  /// Threads may set different contingencies at once.
  void set_single(ContingencyId id, const AcCase& ac_case);
  /// A few pairs for each of the singles, in ascending order.
  std::vector<ContingencySet> list_suspects(std::span<const ContingencyId> singles) const;

 private:
  const AcStudy& study_;
  /// The power into each branch, as a fraction of its limit.
  Eigen::VectorXcf intact_flows_;
  /// With a column for each contingency: the changes of those flows, and the falls of the voltages.
  Eigen::MatrixXcf flow_changes_;
  Eigen::MatrixXf voltage_drops_pu_;
};

}  // namespace ras
