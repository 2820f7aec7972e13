#pragma once

#include "controller/incidents/incident.hpp"
#include "controller/incidents/outage_ends.hpp"

namespace ras {

enum class OperationStatus : std::uint8_t {
  opened,
  /// In monitor-only mode: it would have been commanded.
  blocked,
  breaker_failed,
  /// A target of which nothing is known.
  unconfirmed,
  /// A target with no record of a command: it was open before, or only the telemetry shows it open.
  found_open,
};
inline constexpr std::array<std::string_view, 5> operation_status_names = {
    "opened", "blocked", "breaker_failed", "unconfirmed", "found_open"};

/// What has become of one breaker in an incident. A breaker that is tripped twice has two.
struct BreakerOperation {
  ActuatorId actuator;
  OperationStatus status = OperationStatus::opened;
  /// Absent for an opening with no known command.
  std::optional<TripCause> cause;
  /// The event that the command names, or whose entry has the target.
  const EventRecord* event = nullptr;
  /// A feeder's load or a unit's output before the command; 0 without a record.
  double power_mw = 0;
  /// Absent unless a substation has recorded the command.
  std::optional<TimePoint> commanded_at;
  /// When the breaker was first measured open.
  std::optional<TimePoint> opened_at;
  /// These two are set if the scheme has opened the breaker. The energy is power_mw over the
  /// outage, and absent for a unit, or if the end is unknown.
  std::optional<OutageEnd> end;
  std::optional<double> energy_mwh;
  /// The best known time of the operation.
  TimePoint time{};

  /// Whether an event's own command has missed timing::trip_deadline.
  bool is_late() const;
  /// The entries would have held the frequency higher, so such a trip does not add to theirs.
  bool is_blocked_by_frequency() const {
    return status == OperationStatus::blocked && cause && is_frequency_cause(*cause);
  }
};

/// The time up to which an open breaker's energy is counted. It is the newest table's, so that it
/// is the same on every controller.
TimePoint get_history_time(const History& history);

/// In the order of BreakerOperation::time. They refer to the incident's events.
std::vector<BreakerOperation> list_operations(const History& history, const Incident& incident,
                                              std::span<const Switching> switchings,
                                              const OutageEnds& outage_ends);

}  // namespace ras
