#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/element_id.hpp"

namespace ras {

enum class ArmingAlarmKind : std::uint8_t {
  telemetry_frozen,
  telemetry_late,
  telemetry_spike,
  telemetry_invalid,
  telemetry_missing,
  substation_silent,
  topology_change,
  flow_mismatch,
  base_overload,
  shortfall,
  insecure_combination,
  import_limit_exceeded,
  ac_insecure,
  ac_base_case,
};
inline constexpr std::array<std::string_view, 14> arming_alarm_names = {
    "telemetry_frozen",  "telemetry_late",    "telemetry_spike",      "telemetry_invalid",
    "telemetry_missing", "substation_silent", "topology_change",      "flow_mismatch",
    "base_overload",     "shortfall",         "insecure_combination", "import_limit_exceeded",
    "ac_insecure",       "ac_base_case"};

/// An active condition. A snapshot or a table has at most one of each kind.
struct ArmingAlarm {
  ArmingAlarmKind kind = ArmingAlarmKind::telemetry_frozen;
  /// How many points, elements or cases are affected.
  std::uint32_t count = 0;
  /// For operators; names the first few.
  std::string detail;
  /// Empty for a kind whose items are not elements.
  std::vector<ElementId> elements;

  bool operator==(const ArmingAlarm&) const = default;
  RAS_FIELDS(kind, count, detail, elements)
};

}  // namespace ras
