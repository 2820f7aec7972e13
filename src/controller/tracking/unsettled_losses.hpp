#pragma once

// A table covers exactly the events before its snapshot. No later event can show in the snapshot,
// but the latest earlier ones show only in part, or not at all. They are applied to it.

#include "arming/estimation/grid_snapshot.hpp"
#include "controller/tracking/event_registry.hpp"

namespace ras {

struct UnsettledLoss {
  ContingencyId contingency = 0;
  /// Empty on the local default, whose choice no controller knows.
  std::vector<FeederId> targets;
  /// Of a step in a run-down: what the supply still delivers.
  std::optional<float> remaining_mw;
  UnitSet units;
  /// Of a recovery, which opens nothing.
  std::optional<Imbalance> supply_return;

  bool operator==(const UnsettledLoss&) const = default;
};

/// nullopt unless the event is a supply's recovery.
std::optional<Imbalance> find_supply_return(const EventRecord& event);

/// The known losses and recoveries within timing::settling_time before the snapshot.
std::vector<UnsettledLoss> list_unsettled_losses(const StateContext& context, const EventLog& log,
                                                 TimePoint snapshot_time);

/// GridSnapshot::max_repeated_losses_mw, for the lines that were lost within timing::table_life
/// before snapshot_time.
std::map<ContingencyId, double> bound_repeated_losses_mw(const StateContext& context,
                                                         const EventLog& log,
                                                         TimePoint snapshot_time,
                                                         const GridSnapshot& snapshot);

/// Opens or lowers the element, opens the targets, and shares the difference among the generators.
void apply_loss(const GridModel& model, const UnsettledLoss& loss, GridSnapshot& snapshot);

}  // namespace ras
