#pragma once

#include <array>
#include <string>

#include "base/element_id.hpp"
#include "controller/state/operator_commands.hpp"

namespace ras {

/// The alarms that a controller raises itself; docs/alarms.md gives each one's condition. It
/// also shows those of arming/arming_alarm.hpp, and each FieldAlarm with the prefix "node_".
namespace alarm_names {
inline constexpr std::string_view no_quorum = "no_quorum";
inline constexpr std::string_view recovering = "recovering";
inline constexpr std::string_view peer_lost = "peer_lost";
inline constexpr std::string_view disk_failure = "disk_failure";
inline constexpr std::string_view clock_suspect = "clock_suspect";
inline constexpr std::string_view table_stale = "table_stale";
inline constexpr std::string_view table_disagreement = "table_disagreement";
inline constexpr std::string_view node_silent = "node_silent";
inline constexpr std::string_view detector_side_lost = "detector_side_lost";
inline constexpr std::string_view detector_site_lost = "detector_site_lost";
inline constexpr std::string_view plane_lost = "plane_lost";
inline constexpr std::string_view mixed_versions = "mixed_versions";
inline constexpr std::string_view unknown_event = "unknown_event";
inline constexpr std::string_view shed_incomplete = "shed_incomplete";
inline constexpr std::string_view breaker_failed = "breaker_failed";
inline constexpr std::string_view entry_insecure = "entry_insecure";
inline constexpr std::string_view table_outdated = "table_outdated";
inline constexpr std::string_view timing_mismatch = "timing_mismatch";
inline constexpr std::string_view detection_degraded = "detection_degraded";
inline constexpr std::string_view detection_lost = "detection_lost";
inline constexpr std::string_view relief_withheld = "relief_withheld";
inline constexpr std::string_view command_failed = "command_failed";
inline constexpr std::string_view event_path_lost = "event_path_lost";
inline constexpr std::string_view event_path_degraded = "event_path_degraded";
inline constexpr std::string_view underfrequency_shed = "underfrequency_shed";
inline constexpr std::string_view model_outdated = "model_outdated";
inline constexpr std::string_view meter_imbalance = "meter_imbalance";
inline constexpr std::string_view computation_failed = "computation_failed";
inline constexpr std::string_view default_outdated = "default_outdated";
inline constexpr std::string_view history_full = "history_full";
inline constexpr std::string_view upgrade_pending = "upgrade_pending";
inline constexpr std::string_view release_outdated = "release_outdated";
inline constexpr std::string_view breaker_defective = "breaker_defective";
inline constexpr std::string_view ems_lost = "ems_lost";
inline constexpr std::string_view ems_degraded = "ems_degraded";
inline constexpr std::string_view frequency_loop_shed = "frequency_loop_shed";
inline constexpr std::string_view overload_unrelieved = "overload_unrelieved";
inline constexpr std::string_view unit_not_tripped = "unit_not_tripped";
inline constexpr std::string_view unit_tripped = "unit_tripped";
inline constexpr std::string_view monitor_only_unconfirmed = "monitor_only_unconfirmed";
/// The order gives the IEC 104 addresses: append only.
inline constexpr std::array all = {
    no_quorum,           recovering,         peer_lost,          disk_failure,
    clock_suspect,       table_stale,        table_disagreement, node_silent,
    detector_side_lost,  detector_site_lost, plane_lost,         mixed_versions,
    unknown_event,       shed_incomplete,    breaker_failed,     entry_insecure,
    table_outdated,      timing_mismatch,    detection_degraded, detection_lost,
    relief_withheld,     command_failed,     event_path_lost,    event_path_degraded,
    underfrequency_shed, model_outdated,     meter_imbalance,    computation_failed,
    default_outdated,    history_full,       upgrade_pending,    release_outdated,
    breaker_defective,   ems_lost,           ems_degraded,       frequency_loop_shed,
    overload_unrelieved, unit_not_tripped,   unit_tripped,       monitor_only_unconfirmed};
}  // namespace alarm_names

struct Alarm {
  std::string name;
  /// What it is about, such as "substation:17" or an event ID; empty for the whole scheme.
  std::string subject;
  std::string detail;
  std::vector<ElementId> elements;
  /// It is about a past event, so its condition stays, and its acknowledgement clears it.
  bool is_latched = false;
  /// The condition is normal so far and ends by itself, so it needs no acknowledgement.
  bool is_notice = false;
  bool is_active = true;
  /// It has cleared and returned, so it now outlasts its condition.
  bool is_intermittent = false;
  TimePoint raised_at{};
  std::optional<Attribution> acknowledgement;

  bool needs_acknowledgement() const { return !is_notice && !acknowledgement; }
  /// "NAME" or "NAME/SUBJECT".
  std::string get_key() const { return subject.empty() ? name : name + "/" + subject; }
};

}  // namespace ras
