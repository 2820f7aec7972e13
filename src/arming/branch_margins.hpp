#pragma once

// A table is used until its snapshot is timing::table_life old, and loads drift meanwhile. A margin
// is how far that can move a branch's flow. The loads of a zone drift together, zones drift
// independently, and each feeder has a smaller drift of its own. journal/branch-margins.md has the
// measurements behind the constants.

#include <Eigen/Core>
#include <vector>

#include "common/ids.hpp"

namespace ras {

/// How flows follow the loads with no outage. Rows are those of a flow vector: the monitored
/// branches, as fractions of their ratings, and then the contingencies' elements, in MW.
struct DriftExposure {
  /// By zone: the fraction by which its load can change.
  Eigen::ArrayXf zone_drifts;
  /// One column for each row: its change when each zone's load rises by its drift.
  Eigen::MatrixXf zone_changes;
  /// The sum over the feeders of the squared change, when one rises by its zone's drift.
  Eigen::VectorXf feeder_squares;
};

/// Every value is a fraction of the branch's rating.
struct BranchMargins {
  /// One contingency's need, where it is above the branch's own.
  struct Exception {
    ContingencyId contingency = 0;
    Eigen::Index row = 0;
    float margin = 0;
  };

  /// By monitored row: every set of contingencies keeps this, or is alarmed.
  Eigen::ArrayXf limit_margins;
  /// By monitored row: what a shed aims for. The excess over the limit margin absorbs the small
  /// flows that distant contingencies add, so that most pairs need no term.
  Eigen::ArrayXf target_margins;
  /// The target margins of single entries that differ from target_margins.
  std::vector<Exception> exceptions;
};

/// flows is the flow vector with no outage. outage_columns has one column for each contingency: the
/// change of each row for each MW through its element.
BranchMargins compute_branch_margins(const DriftExposure& exposure, const Eigen::VectorXf& flows,
                                     const Eigen::MatrixXf& outage_columns,
                                     std::size_t thread_count);

}  // namespace ras
