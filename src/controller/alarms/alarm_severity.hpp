#pragma once

#include "controller/types/alarm.hpp"

namespace ras {

/// Most urgent first.
enum class AlarmSeverity : std::uint8_t {
  critical,  ///< Protection is lost, or the grid may be insecure now.
  major,     ///< Protection is reduced, or one more failure would lose it.
  minor,
  notice,
};
inline constexpr std::array<std::string_view, 4> alarm_severity_names = {"critical", "major",
                                                                         "minor", "notice"};

AlarmSeverity get_alarm_severity(const Alarm& alarm);

}  // namespace ras
