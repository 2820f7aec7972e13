#include "controller/iec104/trip_points.hpp"

#include <algorithm>

#include "controller/iec104/outstation_parameters.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras::iec104 {
namespace {

/// Returns false if times has the trip. An inferred trip and its confirmation differ by less than
/// the event's life.
bool insert_trip_time(std::vector<TimePoint>& times, TimePoint time) {
  const auto next = std::ranges::upper_bound(times, time - timing::event_life);
  if (next != times.end() && *next < time + timing::event_life) {
    return false;
  }
  times.insert(next, time);
  return true;
}

}  // namespace

void TripPoints::append_points(const ControllerView& view, Quality quality,
                               std::vector<Point>& points) {
  const GridModel& grid = *view.history->models.back()->grid;
  const TimePoint now = view.status.time;
  const bool is_for_units = kind_ == ActuatorKind::unit;
  const std::size_t count = is_for_units ? grid.generators.size() : grid.feeders.size();
  while (actuators_.size() < count) {
    const auto address = static_cast<ObjectAddress>(first_address_ + actuators_.size());
    actuators_.push_back({{address, false, Quality::invalid, now}});
  }
  const auto is_shed = [&](std::uint32_t id) {
    return is_for_units ? view.tripped_units.contains(UnitId{id})
                        : std::ranges::binary_search(*view.shed_feeders, id);
  };
  if (quality != Quality::invalid && history_) {
    for (const Trip& trip : list_new_trips(view)) {
      apply_trip(trip, quality, now);
    }
  } else if (quality != Quality::invalid) {
    for (const Trip& trip : list_new_trips(view)) {
      if (trip.commanded_at > view.status.started_at) {
        apply_trip(trip, quality, now);
        continue;
      }
      // A master may have acknowledged this trip before this controller started.
      actuators_.at(trip.index).commanded_at = actuators_[trip.index].point.time =
          trip.commanded_at;
      insert_trip_time(actuators_[trip.index].trip_times, trip.commanded_at);
    }
    for (std::uint32_t id = 0; id < count; ++id) {
      actuators_[id].point.value = std::get<bool>(actuators_[id].point.value) || is_shed(id);
    }
  }
  for (std::uint32_t id = 0; id < count; ++id) {
    const NodeHealth& substation = view.field->substations.at(
        get_actuator_substation(grid, is_for_units ? ActuatorId(UnitId{id}) : ActuatorId(id)));
    apply_state(actuators_[id], is_shed(id), substation.is_silent && !substation.is_retired,
                quality, now);
    points.push_back(actuators_[id].point);
  }
}

std::vector<TripPoints::Trip> TripPoints::list_new_trips(const ControllerView& view) {
  std::vector<Trip> trips;
  const auto add_stored_trip = [&](const TripRecord& trip) {
    if (trip.outcome == TripOutcome::tripped && trip.actuator.kind == kind_) {
      trips.push_back({trip.commanded_at, trip.actuator.index, true});
    }
  };
  if (view.history != history_) {
    std::unordered_set<const StoredEvent*> events;
    for (const EventPointer& event : view.history->events) {
      events.insert(event.get());
      if (!event->record.id.is_test && !events_.contains(event.get())) {
        std::ranges::for_each(kind_ == ActuatorKind::unit ? event->unit_trips : event->trips,
                              add_stored_trip, &StoredTrip::trip);
      }
    }
    if (!history_ || history_->other_trips != view.history->other_trips) {
      std::ranges::for_each(*view.history->other_trips, add_stored_trip);
    }
    events_ = std::move(events);
    history_ = view.history;
  }
  for (const auto& [id, event] : view.tracked_events) {
    for (const auto& [actuator, commanded_at] : event->command_times) {
      if (!id.is_test && actuator.kind == kind_) {
        trips.push_back({commanded_at, actuator.index, false});
      }
    }
  }
  std::erase_if(trips, [&](const Trip& trip) { return trip.index >= actuators_.size(); });
  std::ranges::sort(trips);
  return trips;
}

void TripPoints::apply_trip(const Trip& trip, Quality quality, TimePoint now) {
  Actuator& actuator = actuators_[trip.index];
  const Duration interval = trip.commanded_at - actuator.commanded_at;
  if (!insert_trip_time(actuator.trip_times, trip.commanded_at)) {
    actuator.awaits_commit &= !trip.is_stored || std::chrono::abs(interval) >= timing::event_life;
    return;
  }
  if (const auto sent_at = std::exchange(actuator.unrecorded_trip_at, std::nullopt);
      sent_at && trip.commanded_at < *sent_at + timing::event_life) {
    return;
  }
  const bool is_on = std::get<bool>(actuator.point.value);
  const Point untimed_off{actuator.point.address, false, quality, {}, false};
  if (is_on) {
    changes_.push_back(untimed_off);
  }
  changes_.push_back({actuator.point.address, true, quality, trip.commanded_at});
  const bool has_time_stepped_back =
      actuator.commanded_at > now + OutstationParameters::record_timeout;
  if (interval > Duration{} || has_time_stepped_back) {
    actuator.point = changes_.back();
    actuator.commanded_at = trip.commanded_at;
    actuator.awaits_commit = !trip.is_stored;
    actuator.unrecorded_since.reset();
  } else if (!is_on) {
    changes_.push_back(untimed_off);
  }
}

void TripPoints::apply_state(Actuator& actuator, bool is_shed, bool is_silent, Quality quality,
                             TimePoint now) {
  Point& point = actuator.point;
  const bool is_on = std::get<bool>(point.value);
  const bool is_known = quality != Quality::invalid;
  quality = quality == Quality::good && is_silent ? Quality::not_topical : quality;
  actuator.awaits_commit &= !is_shed;
  if (is_known && is_shed && !is_on && !is_silent) {
    actuator.unrecorded_since = std::min(actuator.unrecorded_since.value_or(now), now);
  } else {
    actuator.unrecorded_since.reset();
  }
  if (is_known && is_on && !is_shed && !actuator.awaits_commit) {
    changes_.push_back(point = {point.address, false, quality, now});
  } else if (actuator.unrecorded_since &&
             now >= *actuator.unrecorded_since + OutstationParameters::record_timeout) {
    actuator.unrecorded_trip_at = actuator.commanded_at = *actuator.unrecorded_since;
    changes_.push_back(point = {point.address, true, quality, actuator.commanded_at});
  } else if (std::exchange(point.quality, quality) != quality) {
    changes_.push_back({point.address, is_on, quality, {}, false});
  }
}

}  // namespace ras::iec104
