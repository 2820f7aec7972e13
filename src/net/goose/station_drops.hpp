#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace ras {

/// Why a station LAN message was dropped.
enum class StationDrop : std::uint8_t {
  malformed,
  bad_authenticator,
  /// From a control block without a subscription; normal on a shared LAN.
  not_subscribed,
  /// The simulation (test) flag is set.
  simulated,
  /// confRev, datSet, ndsCom, the member count or a member's type differs from the subscription.
  wrong_configuration,
  /// A duplicate, or older than an accepted message.
  out_of_order,
  /// The kernel refused an outgoing message.
  send_failed,
  /// A command for a feeder that no publication lists.
  unmapped_command,
};
inline constexpr std::array<std::string_view, 8> station_drop_names = {
    "station_malformed",   "station_bad_authenticator",   "station_not_subscribed",
    "station_simulated",   "station_wrong_configuration", "station_out_of_order",
    "station_send_failed", "station_unmapped_command"};
using StationDropCounts = std::array<std::uint64_t, station_drop_names.size()>;

inline void count_drop(StationDropCounts& counts, StationDrop cause) {
  ++counts.at(static_cast<std::size_t>(cause));
}

}  // namespace ras
