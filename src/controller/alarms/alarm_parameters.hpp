#pragma once

#include "base/time.hpp"

namespace ras {

/// The fixed durations of the alarms. Each group is named for the file that uses it.
struct AlarmParameters {
  // alarm_manager

  /// Another controller may raise an alarm this much earlier, and have it acknowledged.
  static constexpr Duration max_raise_skew = 2s;
  /// An alarm that is raised again within this time then clears only after this long without its
  /// condition. An element that returns to an active alarm within it is not new.
  static constexpr Duration chatter_window = 10s;
  /// From catching up with the log until every standing condition has been found.
  static constexpr Duration warm_up_time = 20s;

  // detection_health

  /// A difference between the relays and the substation's meter must outlast their delays.
  static constexpr Duration mismatch_persistence = 5s;
  /// An older sample is not compared with a detector's frequency.
  static constexpr Duration max_frequency_age = 500ms;

  // field_monitor

  static constexpr Duration silence_check_interval = 500ms;

  // underfrequency_sheds

  /// Under-frequency trips that are further apart belong to different sheds.
  static constexpr Duration max_trip_gap = 10s;

  static_assert(max_raise_skew < chatter_window);
};

}  // namespace ras
