#pragma once

#include "scheme/protocol/messages.hpp"

namespace ras {

/// What has become of a breaker since it was commanded to open.
///
///     transition  from                to             when
///     command     closed              commanded      an event or an order selects it
///     open        commanded, unknown,
///                 failed              open           its substation or its position shows the trip
///     expire      commanded           unknown        the command ends with no evidence
///     fail        commanded, unknown  failed         it is measured closed after the command, or
///                                                    something else has opened it
///     refute      open                false_contact  its meter and its substation show its load
///     reclose     open                reclosed       it closes again
///
/// Invariant: the power that the command has removed is within Opening::removed. Only a measurement
/// lowers the upper bound, so silence never shows a shortfall, and only a measurement or the
/// substation's own record raises the lower bound.
enum class OpeningState : std::uint8_t {
  closed,
  commanded,
  unknown,
  open,
  failed,
  false_contact,
  reclosed,
};
inline constexpr std::array<std::string_view, 7> opening_state_names = {
    "closed", "commanded", "unknown", "open", "failed", "false_contact", "reclosed"};

/// Positive for load. lower_mw <= upper_mw.
struct PowerBounds {
  double lower_mw = 0;
  double upper_mw = 0;
};

struct Opening {
  FeederId feeder = 0;
  OpeningState state = OpeningState::closed;
  /// Absent if no trip of the scheme is known to have caused it.
  std::optional<TripCause> cause;
  std::optional<EventId> event;
  /// When the opening was received, or else commanded.
  TimePoint opened_at{};
  PowerBounds removed;
  /// The measured load that a failed command has left connected.
  double connected_mw = 0;

  bool has_opened() const { return state == OpeningState::open || state == OpeningState::reclosed; }
  bool has_failed() const {
    return state == OpeningState::failed || state == OpeningState::false_contact;
  }
};

/// The latest instruction to open one breaker. No breaker is commanded for it after expires_at.
struct FeederCommand {
  TimePoint issued_at{};
  TimePoint expires_at{};
  /// The substation's record: the opening if there is one, and otherwise the failure.
  std::optional<TripRecord> confirmation;

  bool has_outcome(TripOutcome outcome) const {
    return confirmation && confirmation->outcome == outcome;
  }
};

/// What has become of a unit since it was commanded. Its state is never false_contact.
struct UnitOpening {
  OpeningState state = OpeningState::closed;
  FeederCommand command;
  /// What the command has removed or can still remove; for a failed one, what it has left.
  double output_mw = 0;
  /// False for a unit that the episode's entry does not have.
  bool is_in_entry = false;
};

/// The commands with one purpose.
struct CommandedShed {
  std::map<FeederId, FeederCommand> commands;
  TimePoint started_at{};
};

}  // namespace ras
