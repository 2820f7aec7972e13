#pragma once

// How far a change of the monitor-only switch has reached the field.

#include "controller/types/controller_view.hpp"
#include "grid/grid_model.hpp"

namespace ras {

/// Those whose latest heartbeat does not show the committed position, in ascending order.
std::vector<SubstationId> list_unconfirmed_substations(const History& history,
                                                       const FieldHealth& field);

/// monitor_only_unconfirmed.
void add_switch_alarm(const GridModel& model, const History& history, const FieldHealth& field,
                      TimePoint now, std::vector<Alarm>& alarms);

}  // namespace ras
