// ReplicatedState: events, their grouping into episodes, and trips.

#include <ranges>

#include "history/feeder_set.hpp"
#include "history/prefix_entry.hpp"
#include "history/replicated_state.hpp"
#include "protocol/episode.hpp"

namespace ras {
namespace {

/// Bounds what a faulty sender can store. A target's first opening is stored even beyond it.
constexpr std::ptrdiff_t max_records_per_target = 4;

auto get_trip_key(const TripRecord& trip) {
  return std::tuple(trip.commanded_at, trip.feeder, trip.outcome);
}

auto find_feeder_trips(const std::vector<StoredTrip>& trips, FeederId feeder) {
  return std::ranges::equal_range(trips, feeder, {},
                                  [](const StoredTrip& stored) { return stored.trip.feeder; });
}

bool is_redundant(const std::vector<StoredTrip>& trips, const StoredTrip& added) {
  const auto records = find_feeder_trips(trips, added.trip.feeder);
  const auto is_confirmed_opening = [](const StoredTrip& stored) {
    return !stored.is_inferred && stored.trip.outcome == TripOutcome::tripped;
  };
  const bool is_first_opening = added.trip.outcome == TripOutcome::tripped &&
                                std::ranges::none_of(records, is_confirmed_opening);
  return (std::ssize(records) >= max_records_per_target && !is_first_opening) ||
         std::ranges::any_of(records, [&](const StoredTrip& stored) {
           return added.is_inferred ? stored.trip.outcome == TripOutcome::tripped
                                    : !stored.is_inferred &&
                                          get_trip_key(stored.trip) == get_trip_key(added.trip);
         });
}

bool contains_trip(const std::vector<TripRecord>& trips, const TripRecord& trip) {
  return std::ranges::binary_search(trips, get_trip_key(trip), {}, get_trip_key);
}

}  // namespace

bool ReplicatedState::has_trip(const TripRecord& trip) const {
  if (!trip.event) {
    return contains_trip(*history_.other_trips, trip);
  }
  const EventPointer event = history_.find_event(*trip.event);
  return event && is_redundant(event->trips, {trip});
}

void ReplicatedState::apply(const RecordTrips& command, StateChanges& changes) {
  for (const EventRecord& record : command.events) {
    if (store_event(record)) {
      changes.events.push_back(record);
    }
  }
  std::map<std::optional<EventId>, std::vector<StoredTrip>> trips_by_event;
  for (const StoredTrip& stored : command.trips) {
    trips_by_event[stored.trip.event].push_back(stored);
  }
  for (auto& [event, trips] : trips_by_event) {
    if (event) {
      store_event_trips(*event, trips, changes);
    } else {
      store_other_trips(trips, changes);
    }
  }
  for (const TripRecord& trip : changes.trips) {
    if (!trip.event || !trip.event->is_test) {
      ledger_.record_trip(trip);
    }
  }
}

bool ReplicatedState::store_event(const EventRecord& record) {
  auto& events = history_.events;
  const EventPointer known = history_.find_event(record.id);
  if (known && known->record == record) {
    return false;
  }
  StoredEvent event = known ? *known : StoredEvent{.episode = record.id};
  event.record = record;
  if (record.id.is_test) {
    event.entry = compute_prefix_entry({&record, 1}, {}, history_, decoded_tables_);
  }
  std::optional<std::size_t> old_index;
  if (known) {
    old_index = events.erase(std::ranges::find(events, known)) - events.begin();
  }
  const std::size_t index =
      history_.insert_event(std::make_shared<const StoredEvent>(std::move(event)));
  if (!record.id.is_test) {
    regroup_events(std::min(index, old_index.value_or(index)),
                   std::max(index, old_index.value_or(index)), record.id);
  }
  return true;
}

void ReplicatedState::regroup_events(std::size_t first, std::size_t last, const EventId& changed) {
  auto& events = history_.events;
  const auto starts_episode = [&](std::size_t index) {
    const StoredEvent& event = *events[index];
    return !event.record.id.is_test && event.episode == event.record.id;
  };
  // The change can join or split only the episodes on either side of it.
  for (bool is_start = false; first > 0 && !is_start; is_start = starts_episode(first)) {
    --first;
  }
  for (int start_count = 0; last + 1 < events.size(); ++last) {
    if (starts_episode(last + 1) && ++start_count == 2) {
      break;
    }
  }
  EventLog log;
  PrefixEntry earlier;
  for (std::size_t index = first; index <= last; ++index) {
    const EventPointer stored = events[index];
    if (stored->record.id.is_test) {
      continue;
    }
    log.add(stored->record);
    const auto prefix = log.find_episode(stored->record.id);
    if (prefix.size() == 1) {
      earlier = {};
    }
    // An unaffected entry is kept: its table may no longer be held.
    if (stored->episode != prefix.front().id ||
        std::ranges::count(prefix, changed, &EventRecord::id) > 0) {
      StoredEvent event = *stored;
      event.episode = prefix.front().id;
      event.entry = compute_prefix_entry(prefix, earlier, history_, decoded_tables_);
      const bool is_default = event.entry.table.version == default_version;
      record_targets(event, subtract_feeders(event.entry.feeders, earlier.feeders),
                     is_default ? TripCause::local_default : TripCause::table,
                     event.record.detected_at);
      events[index] = std::make_shared<const StoredEvent>(std::move(event));
    }
    earlier = events[index]->entry;
  }
}

void ReplicatedState::record_targets(const StoredEvent& event, std::span<const FeederId> feeders,
                                     TripCause cause, TimePoint time) {
  // The local default also selects feeders that were open already, which the scheme must not
  // claim. The newest version knows which those are.
  const TablePointer table = cause == TripCause::local_default && history_.find_newest_table()
                                 ? history_.find_newest_table()
                                 : history_.find_table(event.entry.table);
  if (!table) {
    return;
  }
  const auto decoded = decoded_tables_.get_table(*table);
  for (const FeederId feeder : feeders) {
    const double load_mw = get_total_mw(decoded->details, {&feeder, 1});
    if (load_mw != 0) {
      ledger_.record_target({feeder, event.record.id, event.entry.table.version, cause,
                             TripOutcome::tripped, time, static_cast<float>(load_mw)});
    }
  }
}

void ReplicatedState::store_event_trips(const EventId& event, std::span<StoredTrip> trips,
                                        StateChanges& changes) {
  const EventPointer known = history_.find_event(event);
  if (!known) {
    return;
  }
  StoredEvent updated = *known;
  // A merge, since inserting each record would take time quadratic in the event's size.
  updated.trips.clear();
  updated.trips.reserve(known->trips.size() + trips.size());
  std::ranges::stable_sort(trips, {}, [](const StoredTrip& stored) { return stored.trip.feeder; });
  auto unmerged = known->trips.begin();
  for (const StoredTrip& added : trips) {
    for (; unmerged != known->trips.end() && unmerged->trip.feeder <= added.trip.feeder;
         ++unmerged) {
      updated.trips.push_back(*unmerged);
    }
    if (is_redundant(updated.trips, added)) {
      continue;
    }
    const auto records = find_feeder_trips(updated.trips, added.trip.feeder);
    const auto inferred = std::ranges::find_if(records, &StoredTrip::is_inferred);
    if (inferred != records.end() && added.trip.outcome == TripOutcome::tripped) {
      updated.trips[inferred - updated.trips.cbegin()] = added;
    } else {
      updated.trips.push_back(added);
    }
    changes.trips.push_back(added.trip);
  }
  updated.trips.insert(updated.trips.end(), unmerged, known->trips.end());
  replace_event(std::move(updated));
}

void ReplicatedState::store_other_trips(std::span<const StoredTrip> trips, StateChanges& changes) {
  std::vector<TripRecord> updated = *history_.other_trips;
  for (const StoredTrip& added : trips) {
    if (!contains_trip(updated, added.trip)) {
      updated.insert(std::ranges::upper_bound(updated, get_trip_key(added.trip), {}, get_trip_key),
                     added.trip);
      changes.trips.push_back(added.trip);
    }
  }
  history_.other_trips = std::make_shared<const std::vector<TripRecord>>(std::move(updated));
}

void ReplicatedState::replace_event(StoredEvent event) {
  auto newest_first = history_.events | std::views::reverse;
  const auto position = std::ranges::find(
      newest_first, event.record.id, [](const EventPointer& stored) { return stored->record.id; });
  *position = std::make_shared<const StoredEvent>(std::move(event));
}

}  // namespace ras
