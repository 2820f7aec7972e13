#pragma once

#include "controller/backup_shed/shed_demand.hpp"

namespace ras {

/// A smaller drop of the frequency is within normal regulation, and shows no deficit.
inline constexpr double min_deficit_drop_hz = 0.05;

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

/// The load that a trip has removed. The last closed sample can be too low: it can follow the
/// interruption of the current, or fall within a short circuit. confirmed_mw, from the trip's
/// record, precedes both, and counts unless it is implausibly far above table_mw.
double select_opened_mw(double last_sample_mw, double confirmed_mw, double table_mw);

/// others may include the demand itself. details give the load of a feeder that was not measured.
ShedAccount compute_shed_account(const ControllerContext& context, const ShedDemand& demand,
                                 std::span<const ShedDemand> others, const TableDetails& details,
                                 TimePoint now);

}  // namespace ras
