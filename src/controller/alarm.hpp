#pragma once

#include <array>
#include <string>

#include "history/operator_commands.hpp"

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
/// The order gives the IEC 104 addresses: append only.
inline constexpr std::array all = {
    no_quorum,      recovering,         peer_lost,     disk_failure,       clock_suspect,
    table_stale,    table_disagreement, node_silent,   detector_side_lost, detector_site_lost,
    plane_lost,     mixed_versions,     unknown_event, shed_incomplete,    breaker_failed,
    entry_insecure, table_outdated};
}  // namespace alarm_names

struct Alarm {
  std::string name;
  /// What it is about, such as "substation:17" or an event ID; empty for the whole scheme.
  std::string subject;
  std::string detail;
  bool is_active = true;
  TimePoint raised_at{};
  std::optional<Attribution> acknowledgement;

  /// "NAME" or "NAME/SUBJECT".
  std::string get_key() const { return subject.empty() ? name : name + "/" + subject; }
};

}  // namespace ras
