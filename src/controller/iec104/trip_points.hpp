#pragma once

#include <unordered_set>
#include <utility>

#include "controller/iec104/asdu.hpp"
#include "controller/types/controller_view.hpp"

namespace ras::iec104 {

/// The points of all feeders, or of all generators. They follow the records of trips, so each trip
/// is one change with the time of its command, also if the actuator was restored before this
/// controller learned of it.
class TripPoints {
 public:
  TripPoints(ActuatorKind kind, ObjectAddress first_address)
      : kind_(kind), first_address_(first_address) {}

  /// quality is that of the view's history.
  void append_points(const ControllerView& view, Quality quality, std::vector<Point>& points);
  /// Every change since the last call, in order. One that is no operation has no time.
  std::vector<Point> take_changes() { return std::exchange(changes_, {}); }

 private:
  struct Actuator {
    Point point;
    /// Of the latest trip that is known.
    TimePoint commanded_at{};
    /// The view cannot list it as open yet.
    bool awaits_commit = false;
    /// Since when it has been listed as shed with no record.
    std::optional<TimePoint> unrecorded_since;
    /// The time tag of an opening that was sent with no record, until its record arrives.
    std::optional<TimePoint> unrecorded_trip_at;
    /// Of every recorded trip that is known, in ascending order.
    std::vector<TimePoint> trip_times;
  };
  struct Trip {
    TimePoint commanded_at;
    std::uint32_t index;
    bool is_stored;

    auto operator<=>(const Trip&) const = default;
  };

  /// The stored trips that the previous view may have lacked, and the confirmed ones; oldest first.
  std::vector<Trip> list_new_trips(const ControllerView& view);
  void apply_trip(const Trip& trip, Quality quality, TimePoint now);
  void apply_state(Actuator& actuator, bool is_shed, bool is_silent, Quality quality,
                   TimePoint now);

  ActuatorKind kind_;
  ObjectAddress first_address_;
  std::vector<Actuator> actuators_;
  std::vector<Point> changes_;
  /// Null until a view has been caught up.
  std::shared_ptr<const History> history_;
  /// The events of history_.
  std::unordered_set<const StoredEvent*> events_;
};

}  // namespace ras::iec104
