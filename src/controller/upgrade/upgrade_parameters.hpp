#pragma once

#include "base/time.hpp"

namespace ras {

/// The fixed durations of an upgrade. Each group is named for the file that uses it.
struct UpgradeParameters {
  // upgrade_coordinator

  /// Every node that runs has sent a heartbeat within this time.
  static constexpr Duration heartbeat_round_time = 1200ms;
  /// An upgrade that takes longer has probably been forgotten, so its notice becomes an alarm.
  static constexpr Duration max_upgrade_time = 24h;
  /// Every node must report the newest level for this long, which shows that none is restarting in
  /// a loop or being rolled back.
  static constexpr Duration soak_time = 30s;
  static constexpr Duration proposal_interval = 1s;

  static_assert(heartbeat_round_time < soak_time);
  static_assert(soak_time < max_upgrade_time);
};

}  // namespace ras
