#pragma once

// Invariant: a substation closes a breaker only if it can prove that its own trip was the breaker's
// last operation, or if an operator has confirmed the present opening.
//
// The proof starts when the running process observes the breaker go from closed to open under its
// command. It lasts while the observation is uninterrupted. A restart, a lost GOOSE state and an
// invalid position are interruptions, after which only an unchanged operation counter renews the
// proof. The journal supplies that counter's earlier value, and is never proof by itself.

#include "scheme/protocol/messages.hpp"

namespace ras {

/// Follows what opened one breaker, and thereby decides whether the substation may close it.
class OpeningTracker {
 public:
  /// The part that is journalled.
  struct State {
    BreakerOpening opening;
    /// BreakerOrder::issued_at of the latest restoration that may have commanded the breaker.
    TimePoint restoration_at{};
    /// Always written as false. The journal format requires a boolean at this index.
    bool reserved_flag = false;
    /// A trip without an event that has no outcome yet, or for which a stage has picked up.
    std::optional<TripRecord> pending_trip;
    /// The operation counter after the trip. Present only if it was observed to count that trip, so
    /// a constant or wrongly mapped counter proves nothing.
    std::optional<std::uint32_t> operation_count;

    RAS_FIELDS(opening, restoration_at, reserved_flag, pending_trip, operation_count)
  };

  explicit OpeningTracker(FeederId feeder = 0) : state_{.opening = {feeder}} {}
  /// The restoration of stored.restoration_at gets no further command: one may have been executed.
  explicit OpeningTracker(const State& stored);

  const State& get_state() const { return state_; }
  OpeningCause get_cause() const { return state_.opening.cause; }
  /// Whether the cause is `trip`, but the counter has not been read since an interruption.
  bool is_proof_suspended() const { return get_cause() == OpeningCause::trip && is_interrupted_; }

  /// Whether the latest position is closed, and has not yet outlasted a bounce of the opening.
  bool may_be_closed_by_bounce() const { return bounce_deadline_ != TimePoint{}; }

  // Call these four before observe_sample.
  /// Whether the sample shows the breaker closed after an opening, and is no bounce of its contact.
  bool is_reclose(const PointSample& sample, TimePoint received_at) const;
  /// Whether the sample is the first valid position of this run.
  bool is_first_position(const PointSample& sample) const {
    return sample.is_valid && measured_at_ == TimePoint{};
  }
  /// Whether the counter shows no operation since the last proven trip.
  bool has_unchanged_counter(const PointSample& sample) const {
    return state_.operation_count && sample.operation_count == state_.operation_count;
  }
  /// The opening that the sample shows, unless a trip command is outstanding. One that begins just
  /// after a close is shown by the first sample that rules out a bounce.
  std::optional<UncommandedOpening> find_uncommanded_opening(const PointSample& sample,
                                                             TimePoint received_at) const;

  /// Both return whether State has changed in a way that the journal must record.
  bool observe_sample(const PointSample& sample, TimePoint received_at);
  /// Call before the sample that follows a lost GOOSE state.
  bool observe_missed_state();
  /// Returns whether the breaker's last position, if any, is recent and closed.
  bool record_trip_command(bool is_position_valid, float load_mw, TimePoint expires_at,
                           TimePoint now);
  /// Whether the breaker has been measured closed too late for the last trip command to open it.
  bool has_trip_failed() const { return measured_closed_at_ > trip_deadline_; }

  /// Whether a trip is proven to be the breaker's last operation, up to a recent position.
  bool has_proof(TimePoint now) const;
  /// Whether id is that of the present opening, up to a recent position.
  bool is_confirmed_by(OpeningId id, TimePoint now) const;
  /// Returns whether State has changed.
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
  void observe_closed_position(const PointSample& sample, TimePoint received_at);
  void observe_opening(const PointSample& sample, TimePoint received_at);
  void observe_open_position(const PointSample& sample, TimePoint received_at);
  void observe_invalid_position(TimePoint received_at);
  /// Whether the outstanding trip command is proven to have caused the first open position.
  bool is_trip_observed(const PointSample& sample, TimePoint received_at) const;
  bool has_counted_trip(const PointSample& sample) const;
  bool has_outstanding_trip() const { return trip_deadline_ != TimePoint{} && !has_trip_failed(); }
  bool is_bouncing(TimePoint received_at) const;
  bool has_recent_position(TimePoint now) const;
  void interrupt_observation();

  State state_;
  /// Whether an earlier run of the process has dated state_.opening.
  bool is_from_journal_ = false;
  /// Whether an operation can have been missed since the last valid position.
  bool is_interrupted_ = true;
  bool has_missed_state_ = false;
  OpeningId last_id_ = no_opening_id;
  /// The times of the latest valid position, and of the latest closed one, in this run.
  TimePoint measured_at_{};
  TimePoint measured_closed_at_{};
  /// The first invalid sample since the last valid one; the epoch if there is none.
  TimePoint invalid_at_{};
  /// If the present closed position can be a bounce, when that must end. Otherwise the epoch.
  TimePoint bounce_deadline_{};
  /// An open position until then can be a bounce of the last close.
  TimePoint close_steady_at_{};
  /// Whether the present opening began by then with no command, and has not yet outlasted it.
  bool may_be_open_by_bounce_ = false;
  /// The operation counter before the trip.
  std::optional<std::uint32_t> closed_count_;
  /// The operation counter with the latest open position.
  std::optional<std::uint32_t> open_count_;
  /// Of the first of the trip commands that overlap.
  TimePoint trip_commanded_at_{};
  float trip_load_mw_ = 0;
  TimePoint trip_expires_at_{};
  /// A breaker that is measured closed after this time is not opened by the last trip command.
  TimePoint trip_deadline_{};
  TimePoint close_commanded_at_{};
  std::uint32_t remaining_close_count_ = 0;
};

}  // namespace ras
