#pragma once

#include "arming/reporting/table_details.hpp"
#include "grid/grid_model.hpp"

namespace ras {

/// The single entries of a table, by zone.
struct ArmingMatrix {
  struct Row {
    /// The entry as if the contingency were armed, in ascending order.
    std::vector<FeederId> feeders;
    std::vector<double> zone_mw;
  };

  /// By contingency.
  std::vector<Row> rows;
  /// By zone: the load of the feeders that are in the entry of some armed contingency.
  std::vector<double> zone_armed_mw;
};

ArmingMatrix compute_arming_matrix(const GridModel& grid, const ComputedTable& computed);

}  // namespace ras
