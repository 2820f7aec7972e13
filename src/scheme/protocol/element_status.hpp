#pragma once

// What a detector tells the controllers about the relays of one element.

#include <algorithm>
#include <array>

#include "base/time.hpp"
#include "scheme/protocol/power_reading.hpp"

namespace ras {

enum class RelayFault : std::uint8_t {
  silent,        ///< The time-to-live of an input has expired.
  invalid,       ///< An input has bad quality, or the breaker stays in transit.
  inconsistent,  ///< The relay's own inputs contradict each other.
  chattering,    ///< Its contact keeps changing.
  disagreeing,   ///< It agrees with no other relay of the element.
};
inline constexpr std::array<std::string_view, 5> relay_fault_names = {
    "silent", "invalid", "inconsistent", "chattering", "disagreeing"};

/// Bit n is set for RelayFault n.
using RelayFaultMask = std::uint8_t;

constexpr RelayFaultMask to_mask(RelayFault fault) {
  return static_cast<RelayFaultMask>(1U << static_cast<unsigned>(fault));
}

struct ElementStatus {
  /// So many fit in a heartbeat. A detector with more elements sends them in turn.
  static constexpr std::size_t max_count_per_heartbeat = 32;
  static constexpr Duration scan_interval_unit = 10ms;
  /// It is encoded in one byte.
  static constexpr std::uint8_t max_scan_interval = 127;

  ContingencyId contingency = 0;
  std::uint8_t relay_count = 0;
  /// The relays that would vote for a loss now, and the votes that a loss needs.
  std::uint8_t ready_count = 0;
  std::uint8_t required_count = 1;
  /// By relay number.
  std::array<RelayFaultMask, 3> faults{};
  /// Whether the relays see power in the element, without which its opening is no loss.
  bool has_power = false;
  /// Their analogue value, if they have one.
  std::optional<float> power_mw;
  /// Absent from a release that neither sends nor reads PowerReadings.
  std::optional<PowerStanding> power_standing;
  /// The longest of the relays' scan intervals, as ScanMeter bounds them, in scan_interval_unit.
  /// 0 if a value has changed too rarely to tell.
  std::uint8_t scan_interval = 0;

  bool can_detect() const { return ready_count >= required_count; }

  RAS_FIELDS(contingency, relay_count, ready_count, required_count, faults, has_power, power_mw,
             power_standing, scan_interval)
};

/// What a site with this many working relays for an element tolerates.
constexpr std::string_view describe_relay_tolerance(std::size_t relay_count) {
  constexpr std::array<std::string_view, 4> descriptions = {
      "no relay: a loss is not detected", "1 of 1: a relay failure can cause or prevent a shed",
      "2 of 2: no one relay causes a shed, but a stuck one prevents it",
      "2 of 3: no one relay causes or prevents a shed"};
  return descriptions.at(std::min(relay_count, descriptions.size() - 1));
}

}  // namespace ras
