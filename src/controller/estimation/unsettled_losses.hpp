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

  bool operator==(const UnsettledLoss&) const = default;
};

/// The known losses within timing::settling_time before the snapshot.
std::vector<UnsettledLoss> list_unsettled_losses(const ControllerContext& context,
                                                 const EventLog& log, TimePoint snapshot_time);

/// Opens a unit that the snapshot shows closed, as a loss of supply at the time. One that it shows
/// open is in its recent_imbalances already. Returns the output that this removes.
double apply_unit_trip(UnitId unit, TimePoint tripped_at, GridSnapshot& snapshot);

/// Opens or lowers the element, opens the targets, and shares the difference among the generators.
void apply_loss(const GridModel& model, const UnsettledLoss& loss, GridSnapshot& snapshot);

}  // namespace ras
