#pragma once

// The relief of measured overloads after a loss.
//
// Invariant: load is shed only against a flow that successive scans show above its emergency
// rating, and only until the scheme has shed 5% more than some table's entry for all the losses
// since its snapshot. That needs no event: a loss can be a measured opening. What lies beyond the
// bound is proposed to the operator.

#include <set>

#include "controller/backup_shed/loop_plan.hpp"
#include "controller/estimation/infeed_meter.hpp"
#include "controller/state/details_cache.hpp"

namespace ras {

/// What one table allows for the losses since its snapshot.
struct ReliefAllowance {
  Version version = default_version;
  std::shared_ptr<const TableDetails> details;
  std::vector<ContingencyId> contingencies;
  /// What may still be shed.
  double remaining_mw = 0;
  /// The part of that which was in the table's budget for the frequency.
  double budgeted_mw = 0;
  /// Opened or ordered since the snapshot, and so not to be ordered again.
  std::set<FeederId> used_feeders;
};

struct ReliefNeed {
  /// See BranchFlows::list_settled_flows_mw.
  std::vector<double> flows_mw;
  std::vector<MeasuredOverload> overloads;
  /// The largest; absent if no loss is recent, or none had a table.
  std::optional<ReliefAllowance> allowance;
  /// Of the table before the first recent loss, or null. Its own overloads are no loss's.
  std::shared_ptr<const TableDetails> earliest_details;
  /// The latest event of the episode that reserves the relief which the frequency defers; or null.
  EventPointer deferring_event;
};

/// Whether some monitored element is measured open, or a recent event's has not returned.
bool has_outage(const EstimateContext& context, TimePoint now);

/// overloads is empty, and the rest unset, if none of flows_mw is above its rating.
ReliefNeed find_relief_need(const EstimateContext& context, DetailsCache& details_cache,
                            const InfeedMeter& infeed_meter, std::vector<double> flows_mw,
                            TimePoint now);

/// The order within the allowance. With none and nothing deferred, the proposal.
LoopPlan plan_relief(const GridModel& model, const PlanInputs& inputs, const ReliefNeed& need);

}  // namespace ras
