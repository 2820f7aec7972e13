#pragma once

#include <array>
#include <utility>

#include "config/node_config.hpp"
#include "field/substation/opening_tracker.hpp"
#include "field/substation/output_gate.hpp"
#include "field/substation/pending_trips.hpp"

namespace ras {

/// A substation's feeder breakers: their positions, their commands, and the outcome of each trip.
///
/// A blocked trip stands in for a command until discard_blocked_trips, so that it is not repeated
/// and a further shed selects other feeders. It never counts as an opening or as a failure.
class BreakerBank {
 public:
  explicit BreakerBank(std::span<const FeederConfig> feeders);

  /// In ascending order.
  std::span<const FeederId> get_feeders() const { return feeders_; }
  bool has_feeder(FeederId feeder) const;

  /// Returns whether the position or its validity changed. Other points are ignored.
  bool observe(const PointSample& sample, TimePoint received_at, TimePoint now);
  /// Call before the sample that follows a lost GOOSE state. Other points are ignored.
  void observe_missed_state(PointId point);
  float get_load_mw(FeederId feeder) const { return get_breaker(feeder).load_mw; }
  EarlierPosition get_position(FeederId feeder) const { return get_breaker(feeder).get_position(); }
  /// The load that a trip would shed, ignoring a recent dip: 0 if the breaker is open or about to
  /// open, and nullopt if it has no valid measurement.
  std::optional<float> get_sheddable_mw(FeederId feeder) const;
  /// Whether the breaker has had a trip command, and has not moved to closed since.
  bool is_trip_commanded(FeederId feeder) const;
  /// Whether it was also still measured closed when it should have opened.
  bool has_failed_to_open(FeederId feeder) const;
  /// The last trip command, unless the breaker has been reclosed by command since.
  const std::optional<CommandedTrip>& get_last_trip(FeederId feeder) const {
    return get_breaker(feeder).last_trip;
  }
  TimePoint get_last_command_time(FeederId feeder) const {
    return get_breaker(feeder).commanded_at;
  }

  /// Whether the last trip command of this run is proven to be the breaker's last operation.
  bool is_open_by_trip(FeederId feeder, TimePoint now) const;
  /// Whether the breaker is proven to be open by the trip that the ledger dates at opened_at, or
  /// its present opening is the one with confirmed_id.
  bool is_restorable(FeederId feeder, TimePoint opened_at, OpeningId confirmed_id,
                     TimePoint now) const;
  OpeningTracker& get_opening(FeederId feeder) { return breakers_.at(get_index(feeder)).opening; }
  /// In ascending order of feeder.
  std::vector<OpeningTracker::State> list_openings() const;
  /// Takes the journal's states. Those of other feeders are ignored.
  void restore_openings(std::span<const OpeningTracker::State> states);
  /// Whether the journalled state of any opening has changed since the last call.
  bool take_opening_change() { return std::exchange(has_opening_changed_, false); }
  /// Whether a trip without an event has been commanded since the last call.
  bool take_eventless_trip() { return std::exchange(has_eventless_trip_, false); }
  /// The openings with no command since the last call.
  std::vector<UncommandedOpening> take_uncommanded_openings() {
    return std::exchange(uncommanded_openings_, {});
  }
  /// due_at is when the feeder's stage will trip it; nullopt if it has not picked up. Returns
  /// whether list_openings has changed.
  bool set_pickup(FeederId feeder, std::optional<TimePoint> due_at);
  /// When the breaker was last seen to move from open to closed.
  TimePoint get_reclose_time(FeederId feeder) const { return get_breaker(feeder).reclosed_at; }
  /// Whether its last trip for an event was for the contingency, at or after since, and it has been
  /// closed again by any means.
  bool is_trip_undone(FeederId feeder, ContingencyId contingency, TimePoint since) const {
    const Breaker& breaker = get_breaker(feeder);
    const auto& [event, commanded_at] = breaker.last_event_trip;
    return event == contingency && commanded_at >= since &&
           (!breaker.last_trip || breaker.reclosed_at > commanded_at);
  }

  /// Appends a command, unless the breaker is known to be open. One of unknown position is
  /// commanded: a needless command is harmless, and a missed one is not. is_provisional is as
  /// for PendingTrips::add_command.
  void trip(const BreakerCommand& command, const std::optional<EventRecord>& event, TimePoint now,
            OutputGate& outputs, bool is_provisional = false);
  /// Gives the feeder's provisional trip, if it has one, the version that has won.
  void confirm_version(FeederId feeder, Version version, TimePoint now);
  void close(FeederId feeder, TimePoint now, OutputGate& outputs);

  /// Forgets the blocked trips from before the time.
  void discard_blocked_trips(TimePoint before);

  /// Returns the trips whose outcome has become known or has changed.
  std::vector<CommandedTrip> take_outcomes(TimePoint now);
  TimePoint get_deadline() const;
  /// Call after the node's time has jumped.
  void restart_timers(TimePoint now);
  /// Adds step to the times of the trips that have no final outcome.
  void shift_pending_trips(Duration step);

 private:
  struct Breaker {
    bool is_position_valid = false;
    bool is_closed = true;
    bool was_closed_at_trip = false;
    bool is_load_measured = false;
    float load_mw = 0;
    /// Present while the latest values are too far above load_mw to be believed yet.
    std::optional<TimePoint> jumped_at;
    /// load_mw as it was before sampled_at, and one such sample earlier.
    std::array<float, 2> earlier_loads_mw{};
    TimePoint sampled_at{};
    /// Present while load_mw is well below those samples.
    std::optional<TimePoint> fell_at;
    /// load_mw, or its value from before a fall that can still be a dip.
    float pre_fault_mw = 0;
    /// When the kernel received that position. The device's clock can be wrong.
    TimePoint measured_closed_at{};
    TimePoint commanded_at{};
    TimePoint reclosed_at{};
    std::optional<CommandedTrip> last_trip;
    /// The contingency and the command time. A close command does not reset it.
    std::pair<std::optional<ContingencyId>, TimePoint> last_event_trip;
    /// When a stage that has picked up will trip it.
    std::optional<TimePoint> pickup_due_at;
    OpeningTracker opening;
    PendingTrips pending_trips;

    EarlierPosition get_position() const;
  };

  static void update_load(Breaker& breaker, float load_mw, TimePoint now);
  static void discard_failed_trips(Breaker& breaker, TimePoint now);
  const Breaker& get_breaker(FeederId feeder) const { return breakers_.at(get_index(feeder)); }
  std::size_t get_index(FeederId feeder) const;

  std::vector<FeederId> feeders_;
  std::vector<Breaker> breakers_;
  std::vector<UncommandedOpening> uncommanded_openings_;
  bool has_opening_changed_ = false;
  bool has_eventless_trip_ = false;
};

}  // namespace ras
