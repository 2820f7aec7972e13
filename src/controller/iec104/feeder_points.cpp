#include "controller/iec104/feeder_points.hpp"

#include <algorithm>

#include "scheme/protocol/timing.hpp"

namespace ras::iec104 {
namespace {

/// Telemetry can show an opening before its record arrives. After this long, none is expected.
constexpr Duration record_timeout = 3s;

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

void FeederPoints::append_points(const ControllerView& view, Quality quality,
                                 std::vector<Point>& points) {
  const GridModel& grid = *view.history->models.back()->grid;
  const TimePoint now = view.status.time;
  while (feeders_.size() < grid.feeders.size()) {
    const auto address = static_cast<ObjectAddress>(first_address_ + feeders_.size());
    feeders_.push_back({{address, false, Quality::invalid, now}});
  }
  const auto is_shed = [&](FeederId id) {
    return std::ranges::binary_search(*view.shed_feeders, id);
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
      feeders_.at(trip.feeder).commanded_at = feeders_[trip.feeder].point.time = trip.commanded_at;
      insert_trip_time(feeders_[trip.feeder].trip_times, trip.commanded_at);
    }
    for (const FeederId id : *view.shed_feeders) {
      feeders_.at(id).point.value = true;
    }
  }
  for (FeederId id = 0; id < grid.feeders.size(); ++id) {
    const NodeHealth& substation = view.field->substations.at(grid.get_feeder_substation(id));
    apply_state(feeders_[id], is_shed(id), substation.is_silent && !substation.is_retired, quality,
                now);
    points.push_back(feeders_[id].point);
  }
}

std::vector<FeederPoints::Trip> FeederPoints::list_new_trips(const ControllerView& view) {
  std::vector<Trip> trips;
  const auto add_stored_trip = [&](const TripRecord& trip) {
    if (trip.outcome == TripOutcome::tripped) {
      trips.push_back({trip.commanded_at, trip.actuator.get_feeder(), true});
    }
  };
  if (view.history != history_) {
    std::unordered_set<const StoredEvent*> events;
    for (const EventPointer& event : view.history->events) {
      events.insert(event.get());
      if (!event->record.id.is_test && !events_.contains(event.get())) {
        std::ranges::for_each(event->trips, add_stored_trip, &StoredTrip::trip);
      }
    }
    if (!history_ || history_->other_trips != view.history->other_trips) {
      std::ranges::for_each(*view.history->other_trips, add_stored_trip);
    }
    events_ = std::move(events);
    history_ = view.history;
  }
  for (const auto& [id, event] : view.tracked_events) {
    for (const auto& [feeder, commanded_at] : event->command_times) {
      if (!id.is_test) {
        trips.push_back({commanded_at, feeder, false});
      }
    }
  }
  std::erase_if(trips, [&](const Trip& trip) { return trip.feeder >= feeders_.size(); });
  std::ranges::sort(trips);
  return trips;
}

void FeederPoints::apply_trip(const Trip& trip, Quality quality, TimePoint now) {
  Feeder& feeder = feeders_[trip.feeder];
  const Duration interval = trip.commanded_at - feeder.commanded_at;
  if (!insert_trip_time(feeder.trip_times, trip.commanded_at)) {
    feeder.awaits_commit &= !trip.is_stored || std::chrono::abs(interval) >= timing::event_life;
    return;
  }
  if (const auto sent_at = std::exchange(feeder.unrecorded_trip_at, std::nullopt);
      sent_at && trip.commanded_at < *sent_at + timing::event_life) {
    return;
  }
  const bool is_on = std::get<bool>(feeder.point.value);
  const Point untimed_off{feeder.point.address, false, quality, {}, false};
  if (is_on) {
    changes_.push_back(untimed_off);
  }
  changes_.push_back({feeder.point.address, true, quality, trip.commanded_at});
  const bool has_time_stepped_back = feeder.commanded_at > now + record_timeout;
  if (interval > Duration{} || has_time_stepped_back) {
    feeder.point = changes_.back();
    feeder.commanded_at = trip.commanded_at;
    feeder.awaits_commit = !trip.is_stored;
    feeder.unrecorded_since.reset();
  } else if (!is_on) {
    changes_.push_back(untimed_off);
  }
}

void FeederPoints::apply_state(Feeder& feeder, bool is_shed, bool is_silent, Quality quality,
                               TimePoint now) {
  Point& point = feeder.point;
  const bool is_on = std::get<bool>(point.value);
  const bool is_known = quality != Quality::invalid;
  quality = quality == Quality::good && is_silent ? Quality::not_topical : quality;
  feeder.awaits_commit &= !is_shed;
  if (is_known && is_shed && !is_on && !is_silent) {
    feeder.unrecorded_since = std::min(feeder.unrecorded_since.value_or(now), now);
  } else {
    feeder.unrecorded_since.reset();
  }
  if (is_known && is_on && !is_shed && !feeder.awaits_commit) {
    changes_.push_back(point = {point.address, false, quality, now});
  } else if (feeder.unrecorded_since && now >= *feeder.unrecorded_since + record_timeout) {
    feeder.unrecorded_trip_at = feeder.commanded_at = *feeder.unrecorded_since;
    changes_.push_back(point = {point.address, true, quality, feeder.commanded_at});
  } else if (std::exchange(point.quality, quality) != quality) {
    changes_.push_back({point.address, is_on, quality, {}, false});
  }
}

}  // namespace ras::iec104
