#pragma once

// The replacement of commands that have demonstrably failed.
//
// Invariant: a demand's committed MW are compared with the most that can have been shed for it:
// what has opened, for good, what is still commanded, and what is not known. Only that difference
// is ordered, and only while a failed command is recent. An order joins the demand's commands, so
// no load is replaced twice or without evidence, and nothing has to be revoked.

#include "controller/backup_shed/loop_plan.hpp"
#include "controller/backup_shed/shed_demand.hpp"
#include "controller/backup_shed/unit_replacement.hpp"
#include "controller/estimation/infeed_meter.hpp"
#include "controller/state/details_cache.hpp"
#include "controller/tracking/event_registry.hpp"

namespace ras {

struct Shortfall {
  ShedDemand demand;
  /// Of demand.table.
  std::shared_ptr<const TableDetails> details;
  /// Negative if more than the committed amount has been shed.
  double missing_mw = 0;
  /// The part of that which was not replaced in time, and so never is.
  double expired_mw = 0;
  /// In ascending order: those shown not to have opened, and those of an area that has shed a part.
  std::vector<FeederId> failed_feeders;
  std::vector<FeederId> suspect_feeders;
  /// Whether one of them, or an entry whose load has fallen, was commanded recently enough.
  bool is_replaceable = false;
  bool has_lost_supply = false;
  /// What the next event on the newest table would open for this episode. Its detector does not
  /// know the replacement, which therefore takes these first.
  std::vector<FeederId> top_up_feeders;
  UnitShortfall units;
};

struct Shortfalls {
  std::vector<Shortfall> items;
  /// Replaces the snapshot's load for each commanded feeder that is not known to have opened.
  std::map<FeederId, double> connected_mw;
};

/// The demands that have a failed command, or whose verdict says that they are short.
Shortfalls find_shortfalls(const EstimateContext& context, const EventRegistry& registry,
                           DetailsCache& details_cache, InfeedMeter& infeed_meter, TimePoint now);

/// The order for the first shortfall that needs one, and the verdicts up to that one.
LoopPlan plan_replacement(const GridModel& model, const PlanInputs& inputs,
                          const Shortfalls& shortfalls);

/// feeders are those of the order that have not operated. Returns them without as much load as has
/// opened since its plan for the same failures: late targets, and the top-up of a later event.
std::vector<FeederId> remove_unneeded_feeders(const EstimateContext& context,
                                              const EventRegistry& registry, const TripOrder& order,
                                              std::vector<FeederId> feeders);

}  // namespace ras
