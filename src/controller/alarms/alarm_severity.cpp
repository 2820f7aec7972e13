#include "controller/alarms/alarm_severity.hpp"

#include <algorithm>

namespace ras {

AlarmSeverity get_alarm_severity(const Alarm& alarm) {
  if (alarm.is_notice) {
    return AlarmSeverity::notice;
  }
  constexpr auto critical_names = std::to_array<std::string_view>(
      {"base_overload", "breaker_failed", "detection_lost", "detector_site_lost", "entry_insecure",
       "import_limit_exceeded", "event_path_lost", "ac_insecure", "command_failed",
       "relief_withheld", "shed_incomplete", "shortfall", "underfrequency_shed",
       "node_overfrequency_reclose", "ems_lost", "frequency_loop_shed", "overload_unrelieved",
       "unit_not_tripped"});
  constexpr auto minor_names = std::to_array<std::string_view>(
      {"history_full", "insecure_combination", "node_signal_disagreement", "recovering",
       "topology_change", "upgrade_pending"});
  if (std::ranges::count(critical_names, alarm.name) > 0) {
    return AlarmSeverity::critical;
  }
  const bool is_minor =
      alarm.name.starts_with("telemetry_") || std::ranges::count(minor_names, alarm.name) > 0;
  return is_minor ? AlarmSeverity::minor : AlarmSeverity::major;
}

}  // namespace ras
