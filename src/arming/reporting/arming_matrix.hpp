#pragma once

#include "arming/types/table_details.hpp"
#include "grid/grid_model.hpp"

namespace ras {

/// The single entries of a table, by zone.
struct ArmingMatrix {
  struct Row {
    /// The entry as if the contingency were armed, in ascending order.
    std::vector<FeederId> feeders;
    std::vector<double> zone_mw;
    UnitSet units;
  };

  /// By contingency.
  std::vector<Row> rows;
};

ArmingMatrix compute_arming_matrix(const GridModel& grid, const ComputedTable& computed);

}  // namespace ras
