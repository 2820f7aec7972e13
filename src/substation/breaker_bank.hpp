#pragma once

#include "config/node_config.hpp"

namespace ras {

/// A trip command with the event that it names.
struct CommandedTrip {
  TripRecord record;
  std::optional<EventRecord> event;
};

/// A substation's feeder breakers: their positions, their commands, and the outcome of each trip.
///
/// Commands to one breaker can overlap, and its position does not show which one moved it. So every
/// trip command that can have opened it gets the outcome `tripped`, whatever was commanded since.
class BreakerBank {
 public:
  explicit BreakerBank(std::span<const FeederConfig> feeders);

  /// In ascending order.
  std::span<const FeederId> get_feeders() const { return feeders_; }
  bool has_feeder(FeederId feeder) const;

  /// Returns whether the position or its validity changed. Other points are ignored.
  bool observe(const PointSample& sample, TimePoint now);
  float get_load_mw(FeederId feeder) const { return get_breaker(feeder).load_mw; }
  /// The last trip command, unless the breaker has been reclosed by command since.
  const std::optional<CommandedTrip>& get_last_trip(FeederId feeder) const {
    return get_breaker(feeder).last_trip;
  }
  TimePoint get_last_command_time(FeederId feeder) const {
    return get_breaker(feeder).commanded_at;
  }

  /// Appends a command, unless the breaker is known to be open. One of unknown position is
  /// commanded: a needless command is harmless, and a missed one is not.
  void trip(const BreakerCommand& command, const std::optional<EventRecord>& event, TimePoint now,
            std::vector<BreakerCommand>& commands);
  void close(FeederId feeder, TimePoint now, std::vector<BreakerCommand>& commands);
  /// Appends an expired command for each live one that a make-up may now replace: the breaker has
  /// been measured closed after its opening time. A repeat could open it beside its replacement.
  void withdraw_failed_commands(TimePoint now, std::vector<BreakerCommand>& withdrawals);

  /// Returns the trips whose outcome has become known or has changed.
  std::vector<CommandedTrip> take_outcomes(TimePoint now);
  TimePoint get_deadline() const;
  /// Call after the node's time has jumped.
  void restart_timers(TimePoint now);

 private:
  /// A trip command that has not been reported as tripped.
  struct PendingTrip {
    CommandedTrip trip;
    TimePoint expires_at{};
    TimePoint check_at{};
    /// The breaker has opened since the command. It may have closed again.
    bool has_opened = false;
  };

  struct Breaker {
    bool is_position_valid = false;
    bool is_closed = true;
    float load_mw = 0;
    /// On the device's clock.
    TimePoint measured_closed_at{};
    TimePoint commanded_at{};
    std::optional<CommandedTrip> last_trip;
    /// Oldest first.
    std::vector<PendingTrip> pending_trips;
  };

  static void discard_failed_trips(Breaker& breaker);
  /// Returns the outcome if it is known, and schedules the next check.
  static std::optional<TripOutcome> check_outcome(const Breaker& breaker, PendingTrip& pending,
                                                  TimePoint now);
  const Breaker& get_breaker(FeederId feeder) const { return breakers_.at(get_index(feeder)); }
  std::size_t get_index(FeederId feeder) const;

  std::vector<FeederId> feeders_;
  std::vector<Breaker> breakers_;
};

}  // namespace ras
