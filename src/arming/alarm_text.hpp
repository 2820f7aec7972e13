#pragma once

#include <algorithm>
#include <vector>

#include "arming/arming_alarm.hpp"

namespace ras {

/// Counts one more item for the alarm of this kind, and names it if it is among the first few.
template <typename DescribeItem>
void add_alarm_item(std::vector<ArmingAlarm>& alarms, ArmingAlarmKind kind,
                    const DescribeItem& describe_item) {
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
}

}  // namespace ras
