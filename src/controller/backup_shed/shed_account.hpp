#pragma once

#include "controller/backup_shed/shed_demand.hpp"

namespace ras {

/// The estimator's view of one demand, by state. Each list is in ascending order.
struct ShedAccount {
  /// One for each command.
  std::vector<Opening> openings;
  /// Open or reclosed, and the upper bound of their load.
  std::vector<FeederId> opened_feeders;
  double opened_mw = 0;
  std::vector<FeederId> pending_feeders;
  std::vector<FeederId> unknown_feeders;
  /// False contacts included.
  std::vector<FeederId> failed_feeders;
};

/// others may include the demand itself. details give the load of a feeder that was not measured.
ShedAccount compute_shed_account(const EstimateContext& context, const ShedDemand& demand,
                                 std::span<const ShedDemand> others, const TableDetails& details,
                                 TimePoint now);

}  // namespace ras
