#pragma once

#include "scheme/protocol/messages.hpp"

namespace ras {

/// Follows what opened one breaker, and thereby decides whether a restoration may close it.
///
/// A crash can lose the record of a trip. A breaker that is first seen open after one is left to
/// the controllers' ledger, unless the journal shows it closed after the trip that the order names.
class OpeningTracker {
 public:
  /// The part that is journalled.
  struct State {
    BreakerOpening opening;
    /// BreakerOrder::issued_at of the latest restoration that may have commanded the breaker.
    TimePoint restoration_at{};
    /// Set at a clean stop if opening shows the effect of every command.
    bool is_final = false;
    /// A trip without an event that has no outcome yet. The controllers could not infer its record.
    std::optional<TripRecord> pending_trip;

    RAS_FIELDS(opening, restoration_at, is_final, pending_trip)
  };

  explicit OpeningTracker(FeederId feeder = 0) : state_{.opening = {feeder}} {}
  /// The restoration of state.restoration_at gets no further command: one may have been executed.
  explicit OpeningTracker(const State& stored);

  const State& get_state() const { return state_; }
  OpeningCause get_cause() const { return state_.opening.cause; }

  /// The position must be valid.
  void observe_position(bool is_closed, TimePoint received_at);
  /// The position is invalid or intermediate, or one was lost. A close command that can have moved
  /// the breaker is not repeated: it may have met a fault.
  void observe_unknown_position();
  /// The breaker can have closed and reopened since its last position. Returns whether that puts a
  /// trip in doubt.
  bool observe_possible_reclose() { return mark_trip_unproven(measured_at_); }
  /// A trip is in doubt once an invalid sample does not read open, or such samples have arrived for
  /// longer than max_position_gap, as while a crew tests the bay.
  void observe_invalid_position(bool is_open, TimePoint received_at);
  /// Returns whether the breaker's last position, if any, is recent and closed.
  bool record_trip_command(bool is_position_valid, TimePoint expires_at, TimePoint now);
  /// Whether the breaker has been measured closed too late for the last trip command to open it.
  bool has_trip_failed() const { return measured_closed_at_ > trip_deadline_; }
  /// Sets State::is_final, unless a trip of this run or of one that crashed can be missing.
  void record_stop();

  /// Whether the breaker is open by the trip that the ledger dates at opened_at.
  bool is_open_by_trip_at(TimePoint opened_at) const;
  /// Returns whether the state has changed.
  bool record_restoration(TimePoint issued_at);
  /// A close command is repeated a few times, and only once it is measured to have had no effect.
  bool is_close_command_due() const;
  bool has_close_commands_left() const { return remaining_close_count_ > 0; }
  void record_close_command(TimePoint now);

  /// Call after the node's time has stepped.
  void shift_times(Duration step);
  /// Discards journalled times that are after limit: a wrong clock has dated them.
  void discard_future_times(TimePoint limit);

 private:
  /// How the run that wrote the initial state ended.
  enum class Origin : std::uint8_t { no_journal, crash, clean_stop };

  /// Whether a run that could not write the journal may have caused the `local` opening.
  bool may_have_unjournalled_trip() const {
    return is_open_since_start_ && get_cause() == OpeningCause::local;
  }
  /// Returns whether the cause has changed.
  bool mark_trip_unproven(TimePoint time);

  State state_;
  Origin origin_ = Origin::no_journal;
  /// Whether this run of the process has dated state_.opening.
  bool is_observed_ = false;
  /// Whether the breaker has not been measured closed since the journal was loaded.
  bool is_open_since_start_ = false;
  TimePoint measured_at_{};
  TimePoint measured_closed_at_{};
  /// The latest invalid sample since the last valid one; the epoch if there is none.
  TimePoint invalid_at_{};
  Duration invalid_duration_{};
  /// Whether invalid samples before the first valid one can have hidden a reclose.
  bool is_first_position_in_doubt_ = false;
  TimePoint trip_expires_at_{};
  /// A breaker that is measured closed after this time is not opened by the last trip command.
  TimePoint trip_deadline_{};
  /// The last trip command's time, or that of the last valid position if there was none then.
  TimePoint position_gap_start_{};
  TimePoint close_commanded_at_{};
  std::uint32_t remaining_close_count_ = 0;
};

}  // namespace ras
