#pragma once

#include <optional>

#include "base/actuator.hpp"
#include "base/time.hpp"

namespace ras {

/// What a point measures, and thereby what its index and value mean.
enum class PointKind : std::uint8_t {
  feeder,       ///< FeederId; net MW consumed, negative when exporting.
  generator,    ///< Index into GridModel::generators; MW produced or imported.
  branch_from,  ///< Index into GridModel::branches; MW from -> to, measured at the from end.
  branch_to,    ///< The same flow with the same sign, measured at the to end.
  frequency,    ///< SubstationId; Hz.
  contingency,  ///< ContingencyId; MW through the monitored element, as its relays vote.
};

struct PointId {
  PointKind kind = PointKind::feeder;
  std::uint32_t index = 0;

  auto operator<=>(const PointId&) const = default;
  RAS_FIELDS(kind, index)
};

/// The point that has the actuator's power and breaker position.
constexpr PointId get_point(ActuatorId actuator) {
  return {actuator.is_unit() ? PointKind::generator : PointKind::feeder, actuator.index};
}

/// One reading from the station LAN.
struct PointSample {
  PointId point;
  float value = 0;
  bool is_closed = true;
  /// False for bad quality, a test flag or an expired time-to-live.
  bool is_valid = true;
  /// When the device measured the value. For a contingency point: when its state last changed.
  TimePoint measured_at{};
  /// A feeder breaker's operation counter, if one is mapped and valid. It is not serialized.
  std::optional<std::uint32_t> operation_count;

  RAS_FIELDS(point, value, is_closed, is_valid, measured_at)
};

enum class BreakerAction : std::uint8_t { trip, close };
enum class TripCause : std::uint8_t {
  table,
  local_default,
  makeup,          ///< The replacement of a failed command.
  underfrequency,  ///< A stage.
  manual,
  frequency_loop,  ///< From format level 1.
  relief,          ///< Of a measured overload. From format level 1.
};

/// Whether a substation decides such a trip from its own frequency, with no event or order.
constexpr bool is_frequency_cause(TripCause cause) {
  return cause == TripCause::underfrequency || cause == TripCause::frequency_loop;
}

/// A command on the station LAN. It is withdrawn at expires_at. A command whose event is a test
/// carries the test flag and moves no breaker.
struct BreakerCommand {
  ActuatorId actuator;
  /// Never a close for a unit.
  BreakerAction action = BreakerAction::trip;
  /// Absent for a close, an ordered trip, and a trip for which is_frequency_cause holds.
  std::optional<EventId> event;
  Version version = default_version;
  TripCause cause = TripCause::table;
  TimePoint expires_at{};
};

/// The name in the API and in the records.
constexpr std::string_view to_string(TripCause cause) {
  switch (cause) {
    case TripCause::table:
      return "table";
    case TripCause::local_default:
      return "default";
    case TripCause::makeup:
      return "makeup";
    case TripCause::underfrequency:
      return "underfrequency";
    case TripCause::manual:
      return "manual";
    case TripCause::frequency_loop:
      return "frequency_loop";
    case TripCause::relief:
      return "relief";
  }
  return "unknown";
}

}  // namespace ras
