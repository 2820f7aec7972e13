#pragma once

// The load that a table would really shed. The matrix, the zones, the previews, the metrics and
// IEC 104 all take it from here, and it equals what evaluate_what_if gives for a single loss.

#include "arming/reporting/arming_matrix.hpp"
#include "controller/types/controller_view.hpp"

namespace ras {

struct ArmedLoad {
  /// By contingency: false if its loss would shed nothing, whatever its entry.
  std::vector<bool> is_armed;
  /// By zone: the load of the feeders that some armed contingency selects.
  std::vector<double> zone_mw;
  /// The units that some armed contingency trips.
  UnitOutputs units;
};

/// The contingencies that are out of service or whose detection is lost, in ascending order.
std::vector<ContingencyId> list_inactive_contingencies(const GridModel& model,
                                                       const ComputedTable& computed,
                                                       const FieldHealth& field);

/// matrix is that of computed. inactive is in ascending order.
ArmedLoad compute_armed_load(const GridModel& model, const ComputedTable& computed,
                             const ArmingMatrix& matrix, std::span<const ContingencyId> inactive);

}  // namespace ras
