#pragma once

#include "controller/types/controller_view.hpp"

namespace ras {

/// Whether the substation gets the probes of the detector site on neither plane.
bool has_lost_site(const NodeHealth& substation, std::uint32_t site);

/// event_path_lost and event_path_degraded, by the substation's zone. A path is left out if the
/// controller does not hear one of its ends on that plane, which has its own alarm.
void add_path_alarms(const GridModel& model, const FieldHealth& health, TimePoint now,
                     std::vector<Alarm>& alarms);

}  // namespace ras
