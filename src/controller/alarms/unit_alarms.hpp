#pragma once

#include "controller/types/context.hpp"

namespace ras {

/// unit_tripped, while a unit that the scheme has tripped is open.
void add_tripped_unit_alarm(const EstimateContext& context, std::vector<Alarm>& alarms);

/// unit_not_tripped. missing_units are the targets that are not known to have opened.
void add_untripped_unit_alarm(const GridModel& model, const EventId& event, double tripped_mw,
                              double entry_mw, const UnitSet& missing_units,
                              std::vector<Alarm>& alarms);

}  // namespace ras
