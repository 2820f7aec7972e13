#pragma once

// What a detector reads from the relays of its elements; see docs/reference/detection.md.

#include <algorithm>
#include <array>
#include <span>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace ras {

inline constexpr std::size_t max_relay_count = 3;

enum class RelayInput : std::uint8_t {
  value,            ///< MW: positive from a line's from end to its to end, and out of a supply.
  position,         ///< 1 while the breaker is closed, 0 while it is open.
  power_element,    ///< 1 while a binary current or power element is picked up.
  loss_signal,      ///< 1 while a link is blocked, or a transfer trip is received.
  operation_count,  ///< The breaker's openings. Only a change has a meaning.
  voltage,          ///< In any unit, and scanned together with value.
};
/// The keys of the mapping file.
inline constexpr std::array<std::string_view, 6> relay_input_names = {
    "value", "position", "power_element", "loss_signal", "operation_count", "voltage"};

/// The reading of a position that is neither open nor closed.
inline constexpr double position_in_transit = 0.5;

template <typename T>
struct PerRelayInput : std::array<T, relay_input_names.size()> {
  T& operator[](RelayInput input) { return this->at(static_cast<std::size_t>(input)); }
  const T& operator[](RelayInput input) const { return this->at(static_cast<std::size_t>(input)); }
};
using RelayInputSet = PerRelayInput<bool>;

inline constexpr std::array all_relay_inputs = {
    RelayInput::value,       RelayInput::position,        RelayInput::power_element,
    RelayInput::loss_signal, RelayInput::operation_count, RelayInput::voltage};

struct RelayReading {
  ContingencyId contingency = 0;
  std::uint8_t relay = 0;
  RelayInput input = RelayInput::value;
  /// Absent for bad quality, a test flag or a changed layout. Otherwise finite.
  std::optional<double> value;
};

/// The relay inputs in one GOOSE message.
struct RelayMessage {
  std::span<const RelayReading> readings;
  Duration time_to_live{};
  /// How long before the receipt an input can have changed: 0 unless messages have been missed.
  Duration max_change_age{};
  /// An estimate of the same time, from the publisher's counters and clock, or its position's time.
  Duration change_age{};
};

/// The thresholds of one monitored element at one site.
struct ElementSettings {
  ContingencyId contingency = 0;
  /// The element carries power from this magnitude on, and none up to dropout_mw.
  double pickup_mw = 2;
  double dropout_mw = 1;
  /// If set, power that vanishes while the breaker stays closed is a loss after this delay.
  std::optional<Duration> power_loss_delay;

  bool operator==(const ElementSettings&) const = default;
};

struct MonitoredElement {
  ElementSettings settings;
  /// The mapped inputs of each relay; none for a relay that the site lacks.
  std::array<RelayInputSet, max_relay_count> relays{};

  std::size_t count_relays() const {
    return relays.size() - std::ranges::count(relays, RelayInputSet{});
  }
};

}  // namespace ras
