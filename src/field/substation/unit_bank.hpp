#pragma once

#include "field/substation/breaker_bank.hpp"

namespace ras {

/// The breakers of a substation's registered units: their positions, their trip commands, the
/// outcome of each, and their openings with no command. It has no way to close one, since only the
/// plant can synchronize a unit.
class UnitBank {
 public:
  explicit UnitBank(std::span<const UnitConfig> units);

  const UnitSet& get_units() const { return units_; }
  bool has_unit(UnitId unit) const { return std::ranges::binary_search(units_, unit); }

  /// Returns whether the position or its validity changed. Other points are ignored.
  bool observe(const PointSample& sample, TimePoint received_at, TimePoint now);
  EarlierPosition get_position(UnitId unit) const { return get_breaker(unit).position; }
  float get_output_mw(UnitId unit) const { return get_breaker(unit).output_mw; }
  const std::optional<CommandedTrip>& get_last_trip(UnitId unit) const {
    return get_breaker(unit).last_trip;
  }
  /// The epoch if this run has not commanded the unit.
  TimePoint get_last_command_time(UnitId unit) const;

  /// Appends a trip command, unless the breaker is known to be open. is_provisional is as for
  /// PendingTrips::add_command.
  void trip(const BreakerCommand& command, const std::optional<EventRecord>& event, TimePoint now,
            OutputGate& outputs, bool is_provisional = false);
  /// As for BreakerBank. The feeder of each state is the unit's index.
  std::vector<OpeningTracker::State> list_openings() const;
  void restore_openings(std::span<const OpeningTracker::State> states);
  bool take_opening_change() { return std::exchange(has_opening_changed_, false); }
  std::vector<UncommandedOpening> take_uncommanded_openings() {
    return std::exchange(uncommanded_openings_, {});
  }

  void confirm_version(UnitId unit, Version version, TimePoint now);
  /// Returns the trips whose outcome has become known or has changed.
  std::vector<CommandedTrip> take_outcomes(TimePoint now);
  TimePoint get_deadline() const;
  /// Call after the node's time has jumped.
  void restart_timers(TimePoint now);
  /// Adds step to the times of the trips that have no final outcome.
  void shift_pending_trips(Duration step);

 private:
  struct Breaker {
    EarlierPosition position = EarlierPosition::unknown;
    /// The last value while the breaker was closed.
    float output_mw = 0;
    std::optional<CommandedTrip> last_trip;
    OpeningTracker opening;
    PendingTrips pending_trips;
  };

  std::size_t get_index(UnitId unit) const {
    return std::ranges::lower_bound(units_, unit) - units_.begin();
  }
  const Breaker& get_breaker(UnitId unit) const { return breakers_.at(get_index(unit)); }

  UnitSet units_;
  /// Parallel to units_.
  std::vector<Breaker> breakers_;
  std::vector<UncommandedOpening> uncommanded_openings_;
  bool has_opening_changed_ = false;
};

}  // namespace ras
