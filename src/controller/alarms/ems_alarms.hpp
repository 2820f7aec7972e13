#pragma once

#include "controller/types/alarm.hpp"
#include "controller/types/ems_report.hpp"
#include "grid/grid_model.hpp"

namespace ras {

/// Appends ems_lost or ems_degraded, if either holds.
void add_ems_alarms(const GridModel& model, const EmsStatus& status, std::vector<Alarm>& alarms);

}  // namespace ras
