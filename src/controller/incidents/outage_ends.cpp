#include "controller/incidents/outage_ends.hpp"

#include <algorithm>

namespace ras {
namespace {

std::optional<TimePoint> find_first_time(const std::vector<TimePoint>& times, TimePoint since,
                                         TimePoint until) {
  const auto time = std::ranges::lower_bound(times, since);
  return time != times.end() && *time < until ? std::optional(*time) : std::nullopt;
}

}  // namespace

OutageEnds::Times& OutageEnds::get_times(ActuatorId actuator) {
  std::vector<Times>& times = times_[static_cast<std::size_t>(actuator.kind)];
  times.resize(std::max<std::size_t>(times.size(), actuator.index + 1));
  return times[actuator.index];
}

OutageEnds::OutageEnds(const History& history, std::span<const ActuatorId> unclosed,
                       TimePoint since)
    : unclosed_(unclosed) {
  const auto add_trip = [&](const TripRecord& trip) {
    if (trip.commanded_at >= since && trip.outcome == TripOutcome::tripped &&
        trip.earlier_position != EarlierPosition::open) {
      get_times(trip.actuator).trips.push_back(trip.commanded_at);
    }
  };
  for (const EventPointer& event : history.events) {
    if (!event->record.id.is_test && event->record.detected_at + timing::table_life >= since) {
      std::ranges::for_each(event->trips, add_trip, &StoredTrip::trip);
      std::ranges::for_each(event->unit_trips, add_trip, &StoredTrip::trip);
    }
  }
  std::ranges::for_each(*history.other_trips, add_trip);
  for (const auto& [actuator, time] : *history.closings) {
    if (time >= since) {
      get_times(actuator).closings.push_back(time);
    }
  }
  for (const auto& action : history.actions) {
    const std::optional<FieldCommand>& command = action->field_command;
    if (command && command->kind == FieldCommandKind::restoration && command->decided_at >= since) {
      for (const FeederId feeder : command->outcome.operated_feeders) {
        get_times(feeder).restorations.push_back(command->decided_at);
      }
    }
  }
  for (std::vector<Times>& kind_times : times_) {
    for (Times& times : kind_times) {
      std::ranges::sort(times.trips);
      std::ranges::sort(times.closings);
      std::ranges::sort(times.restorations);
    }
  }
}

OutageEnd OutageEnds::find_end(ActuatorId actuator, TimePoint commanded_at) const {
  static const Times no_times;
  const std::vector<Times>& kind_times = times_[static_cast<std::size_t>(actuator.kind)];
  const Times& times = actuator.index < kind_times.size() ? kind_times[actuator.index] : no_times;
  // A closing after the next trip ends that trip's outage. One can be dated until the opening.
  const auto next_trip_at =
      find_first_time(times.trips, commanded_at + opening_time_tolerance, no_deadline);
  const TimePoint until = next_trip_at ? *next_trip_at + opening_time_tolerance : no_deadline;
  if (const auto closed_at = find_first_time(times.closings, commanded_at, until)) {
    return {OutageState::closed, closed_at};
  }
  if (const auto decided_at = find_first_time(times.restorations, commanded_at, until)) {
    return {OutageState::closed_by_estimate, decided_at};
  }
  return {!next_trip_at && std::ranges::binary_search(unclosed_, actuator) ? OutageState::open
                                                                           : OutageState::unknown};
}

}  // namespace ras
