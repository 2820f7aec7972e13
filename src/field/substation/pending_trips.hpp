#pragma once

#include "scheme/protocol/messages.hpp"

namespace ras {

/// A trip command with the event that it names.
struct CommandedTrip {
  TripRecord record;
  std::optional<EventRecord> event;
  /// An earlier run gave the command, and dated it on its own time. A closed breaker may have
  /// failed, or been closed by hand.
  bool is_restored = false;

  bool is_blocked() const { return record.outcome == TripOutcome::blocked; }
};

/// A trip command that has not been reported as tripped.
struct PendingTrip {
  CommandedTrip trip;
  TimePoint expires_at{};
  TimePoint check_at = no_deadline;
  /// The breaker has opened since the command. It may have closed again.
  bool has_opened = false;
  /// While false, an open position is no result of the command.
  bool was_closed = true;
  /// An earlier close command can still close the breaker until this time.
  TimePoint closes_by{};
  /// Until then the record's version can change.
  TimePoint provisional_until{};
  /// Added to the opening timeout once, if the substation was stalled when that ended.
  Duration timeout_extension{};
};

/// The trip commands of one breaker, of a feeder or a unit, until each has its final outcome.
///
/// Commands to one breaker can overlap, and its position does not show which one moved it. So every
/// trip command that can have opened it gets the outcome `tripped`, whatever was commanded since.
class PendingTrips {
 public:
  /// A breaker that is still closed opening_timeout after a command has failed.
  explicit PendingTrips(Duration opening_timeout = {});

  Duration get_opening_timeout() const { return opening_timeout_; }
  /// Oldest first.
  std::vector<PendingTrip>& get_trips() { return trips_; }
  const std::vector<PendingTrip>& get_trips() const { return trips_; }

  /// Allocates only while an earlier command is pending. If is_provisional, the outcome waits for
  /// confirm_version, for at most timing::trip_deadline.
  void add_command(PendingTrip pending, bool is_provisional);
  /// Gives the provisional trips the version that has won, and checks them at check_at.
  void confirm_version(Version version, TimePoint check_at);
  /// get_check_time gives the time at which the outcome of a CommandedTrip is checked.
  void observe_position_change(EarlierPosition position, const auto& get_check_time) {
    for (PendingTrip& pending : trips_) {
      pending.has_opened |= pending.was_closed && position == EarlierPosition::open;
      pending.check_at = std::min(pending.check_at, get_check_time(pending.trip));
    }
  }
  /// Whether the trip is reported as failed, and a position that was closed at measured_closed_at
  /// shows that any later opening has another cause.
  bool has_failed_finally(const PendingTrip& pending, TimePoint measured_closed_at) const;

  /// Appends the trips whose outcome has become known or has changed.
  void take_outcomes(EarlierPosition position, TimePoint now, std::vector<CommandedTrip>& outcomes);
  TimePoint get_deadline() const;
  /// Call after the node's time has stepped.
  void shift_times(Duration step);

 private:
  /// Returns the outcome if it is new, and schedules the next check.
  std::optional<TripOutcome> check_outcome(PendingTrip& pending, EarlierPosition position,
                                           TimePoint now) const;

  Duration opening_timeout_;
  std::vector<PendingTrip> trips_;
};

}  // namespace ras
