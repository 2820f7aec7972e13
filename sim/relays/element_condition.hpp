#pragma once

// What a scenario does to one monitored element and its relays.

#include <array>
#include <optional>

#include "base/time.hpp"

namespace ras::sim {

/// from_end and to_end apply to a line, and blocked to a supply. For any other element they mean
/// both_ends.
enum class TripMode : std::uint8_t { both_ends, from_end, to_end, blocked, failed_reclose };
enum class FalseSignal : std::uint8_t { contact, chatter };
enum class RelayFailure : std::uint8_t {
  none,
  false_trip,
  stuck,
  silent,
  counter_reset,
  wrong_clock,
};

/// Relays 0 to 2 are at the element's detector site, and 3 to 5 at the remote site of a line.
inline constexpr std::uint32_t relays_per_element = 6;
inline constexpr Duration false_signal_duration = 2s;

/// whole_line: both ends are in one substation.
enum class Terminal : std::uint8_t { from_end, to_end, whole_line, supply };

struct SiteTerminal {
  std::uint32_t site = 0;
  Terminal terminal = Terminal::supply;
};
/// What the element's detector site watches, and its remote site if it has one.
using ElementTerminals = std::array<std::optional<SiteTerminal>, 2>;

struct ElementCondition {
  /// The element carries no power from this time on, unless it has a run_down_time.
  TimePoint trips_at = no_deadline;
  TripMode mode = TripMode::both_ends;
  /// When the last breaker test began.
  TimePoint tested_at{};
  /// Until this time the contact of relay 0 is false.
  TimePoint false_signal_ends_at{};
  FalseSignal false_signal = FalseSignal::contact;
  std::array<RelayFailure, relays_per_element> failures{};
  /// With TripMode::blocked, the power falls linearly over this time from trips_at.
  Duration run_down_time{};
};

}  // namespace ras::sim
