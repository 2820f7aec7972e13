#pragma once

// The replacement of units that have demonstrably failed to open.
//
// Invariant: the most generation that an episode's commands can have removed stays within
// max_shed_error of its entry's, unless Settings::allows_relief_beyond_entry, and always within the
// cap. A unit at a silent substation counts as removed, so silence orders nothing. Within that
// bound, a unit is tripped only to lower a flow that the failed ones leave above its limit.

#include "controller/backup_shed/loop_plan.hpp"
#include "controller/backup_shed/shed_demand.hpp"

namespace ras {

struct UnitShortfall {
  std::map<UnitId, UnitOpening> openings;
  /// Shown to be still generating.
  UnitSet failed_units;
  /// The entry's output, less the most that can have been removed.
  double missing_mw = 0;
  /// What may still be ordered; 0 once every failure is older than get_replacement_timeout.
  double max_mw = 0;
};

UnitShortfall measure_unit_shortfall(const EstimateContext& context, const ShedDemand& demand,
                                     TimePoint now);

/// Gives the commanded units their estimated states: all but the failed ones count as open.
void apply_unit_openings(const UnitShortfall& shortfall, OperatingPoint& point);

struct UnitReplacement {
  /// Its event is unset.
  UnitOrder order;
  /// Whether every flow is within its limit after the order.
  bool is_sufficient = true;
};

/// The cheapest units that leave the least overload at point. details are those of the episode's
/// table.
UnitReplacement select_unit_replacement(const GridModel& model, const PlanInputs& inputs,
                                        const OperatingPoint& point, const TableDetails& details,
                                        const UnitShortfall& shortfall);

}  // namespace ras
