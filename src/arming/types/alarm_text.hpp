#pragma once

#include <algorithm>
#include <vector>

#include "arming/types/arming_alarm.hpp"
#include "grid/grid_model.hpp"

namespace ras {

/// "branch 17 (Alder - Birch)".
std::string describe_branch(const GridModel& model, std::uint32_t branch);
/// "0.885 pu at Alder".
std::string describe_voltage(const GridModel& model, BusIndex bus, double voltage_pu);

/// Counts one more item for the alarm of this kind, and names it if it is among the first few.
template <typename DescribeItem>
void add_alarm_item(std::vector<ArmingAlarm>& alarms, ArmingAlarmKind kind,
                    const DescribeItem& describe_item, std::optional<ElementId> element = {}) {
  constexpr std::uint32_t max_named_count = 5;
  auto alarm = std::ranges::find(alarms, kind, &ArmingAlarm::kind);
  if (alarm == alarms.end()) {
    alarm = alarms.insert(alarm, {kind});
  }
  if (alarm->count < max_named_count) {
    alarm->detail += (alarm->count == 0 ? "" : ", ") + std::string(describe_item());
  } else if (alarm->count == max_named_count) {
    alarm->detail += ", ...";
  }
  ++alarm->count;
  if (element) {
    alarm->elements.push_back(*element);
  }
}

}  // namespace ras
