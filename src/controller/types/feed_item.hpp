#pragma once

// What a controller tells its operator clients as it happens.

#include "controller/types/alarm.hpp"
#include "scheme/protocol/messages.hpp"

namespace ras {

/// A target's status only ever moves to a later value.
enum class TargetStatus : std::uint8_t {
  unconfirmed,
  unreachable,
  breaker_failed,
  blocked,
  tripped
};
inline constexpr std::array<std::string_view, 5> target_status_names = {
    "unconfirmed", "unreachable", "breaker_failed", "blocked", "tripped"};

constexpr TargetStatus to_status(TripOutcome outcome) {
  return outcome == TripOutcome::tripped   ? TargetStatus::tripped
         : outcome == TripOutcome::blocked ? TargetStatus::blocked
                                           : TargetStatus::breaker_failed;
}

struct TargetReport {
  EventId event;
  ActuatorId actuator;
  TargetStatus status = TargetStatus::unconfirmed;

  bool operator==(const TargetReport&) const = default;
};

/// Committed by a majority: an event if actuator is absent, and otherwise a trip.
struct AcknowledgedItem {
  EventId event;
  std::optional<ActuatorId> actuator;

  bool operator==(const AcknowledgedItem&) const = default;
};

struct ReportBatch {
  std::vector<TargetReport> reports;
};

struct AcknowledgementBatch {
  std::vector<AcknowledgedItem> items;
};

/// Alarms that were raised, cleared or acknowledged.
struct AlarmBatch {
  std::vector<Alarm> alarms;
};

/// This controller has heard of an event for the first time.
struct EventHeard {
  EventRecord event;
};

struct VersionCommitted {
  TableId table;
  Digest digest{};
  TimePoint activation_time{};
  std::uint64_t settings_revision = 0;
};

/// The controller has caught up on changes that no item has described.
struct FeedGap {};

using FeedContent = std::variant<ReportBatch, AcknowledgementBatch, AlarmBatch, EventHeard,
                                 VersionCommitted, FeedGap>;

}  // namespace ras
