#pragma once

#include "controller/backup_shed/shed_demand.hpp"

namespace ras {

/// What confirmations and breaker positions show of one demand. Each list is in ascending order.
struct ShedAccount {
  std::vector<FeederId> opened_feeders;
  /// Their load just before they opened.
  double opened_mw = 0;
  /// Their command is still live, or their substation is reporting what was missed in a gap.
  std::vector<FeederId> pending_feeders;
  /// Their command has expired, and nothing has been heard of them since.
  std::vector<FeederId> unknown_feeders;
  /// Shown to be connected when their command expired, or to have been open before it.
  std::vector<FeederId> failed_feeders;
  /// Those of failed_feeders whose contact reads open.
  std::vector<FeederId> false_contact_feeders;
  /// Someone has closed most of the opened feeders again. A few count as shed, and end nothing.
  bool is_being_restored = false;
};

/// others may include the demand itself. details give the load of a feeder that was not measured.
ShedAccount compute_shed_account(const ControllerContext& context, const ShedDemand& demand,
                                 std::span<const ShedDemand> others, const TableDetails& details,
                                 TimePoint now);

}  // namespace ras
