// ReplicatedState: events, their grouping into episodes, and trips.

#include <ranges>
#include <set>

#include "controller/state/feeder_set.hpp"
#include "controller/state/migration.hpp"
#include "controller/state/prefix_entry.hpp"
#include "controller/state/record_revision.hpp"
#include "controller/state/replicated_state.hpp"
#include "controller/state/statements.hpp"
#include "scheme/protocol/balance_step.hpp"

namespace ras {
namespace {

/// Bounds what a faulty sender can store. A target's first opening is stored even beyond it.
constexpr std::ptrdiff_t max_records_per_target = 4;

auto get_trip_key(const TripRecord& trip) {
  return std::tuple(trip.commanded_at, trip.actuator, trip.outcome);
}

auto find_actuator_trips(const std::vector<StoredTrip>& trips, ActuatorId actuator) {
  return std::ranges::equal_range(trips, actuator, {},
                                  [](const StoredTrip& stored) { return stored.trip.actuator; });
}

bool is_redundant(const std::vector<StoredTrip>& trips, const StoredTrip& added) {
  const auto records = find_actuator_trips(trips, added.trip.actuator);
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

/// A merge, since inserting each record would take time quadratic in the event's size. known and
/// trips are in ascending order of actuator. Appends the records that are new to new_trips, and
/// raises the event's used_version for them.
std::vector<StoredTrip> merge_trips(const std::vector<StoredTrip>& known,
                                    std::span<const StoredTrip> trips, StoredEvent& event,
                                    std::vector<TripRecord>& new_trips) {
  std::vector<StoredTrip> merged;
  merged.reserve(known.size() + trips.size());
  auto unmerged = known.begin();
  for (const StoredTrip& added : trips) {
    for (; unmerged != known.end() && unmerged->trip.actuator <= added.trip.actuator; ++unmerged) {
      merged.push_back(*unmerged);
    }
    if (is_redundant(merged, added)) {
      continue;
    }
    const auto records = find_actuator_trips(merged, added.trip.actuator);
    const auto inferred = std::ranges::find_if(records, &StoredTrip::is_inferred);
    if (inferred != records.end() && added.trip.outcome == TripOutcome::tripped) {
      merged[inferred - merged.cbegin()] = added;
    } else {
      merged.push_back(added);
    }
    if (!event.record.id.is_test && is_version_evidence(added)) {
      event.used_version = std::max(event.used_version, std::optional(added.trip.version));
    }
    new_trips.push_back(added.trip);
  }
  merged.insert(merged.end(), unmerged, known.end());
  return merged;
}

/// The committed position only predicts the substations' positions. Their records decide: an event
/// is monitor-only if none of its commands was sent.
bool derive_monitor_only(const StoredEvent& event) {
  bool is_blocked = event.is_monitor_only;
  for (const auto* const trips : {&event.trips, &event.unit_trips}) {
    for (const auto& [trip, is_inferred] : *trips) {
      if (!is_inferred && trip.outcome != TripOutcome::blocked) {
        return false;
      }
      is_blocked |= trip.outcome == TripOutcome::blocked;
    }
  }
  return is_blocked;
}

bool contains_trip(const std::vector<TripRecord>& trips, const TripRecord& trip) {
  return std::ranges::binary_search(trips, get_trip_key(trip), {}, get_trip_key);
}

/// A feeder that trips this close to the end of a stage's delay does not also trip on that stage.
constexpr Duration pickup_window = 1s;

/// Whether commanded is a record of the opening that pickup's substation has found at its start.
bool supersedes_pickup(const TripRecord& commanded, const TripRecord& pickup) {
  return pickup.evidence == TripEvidence::pickup && commanded.evidence == TripEvidence::command &&
         commanded.actuator == pickup.actuator && commanded.outcome == TripOutcome::tripped &&
         commanded.commanded_at >= pickup.commanded_at - pickup_window;
}

/// A slow disk can keep a pickup in the journal after the feeder's trip has been stored.
bool is_superseded(const History& history, std::span<const TripRecord> other_trips,
                   const TripRecord& trip) {
  if (trip.evidence != TripEvidence::pickup) {
    return false;
  }
  const auto supersedes_trip = [&](const TripRecord& other) {
    return supersedes_pickup(other, trip);
  };
  return std::ranges::any_of(other_trips, supersedes_trip) ||
         std::ranges::any_of(history.events, [&](const EventPointer& event) {
           return !event->record.id.is_test &&
                  std::ranges::any_of(event->trips, supersedes_trip, &StoredTrip::trip);
         });
}

/// Whether the episode of previous, with the events that it carries, is all of the prefix before
/// its last event. An episode that was kept can lack a late event.
bool is_prefix_continued(const StoredEvent& previous, const EventPrefix& prefix,
                         const History& history) {
  const std::vector<EventPointer> episode = history.find_episode(previous.record.id);
  const auto member_count =
      std::ranges::find(episode, &previous,
                        [](const EventPointer& member) { return member.get(); }) -
      episode.begin() + 1;
  return prefix.table.version == default_version ||
         std::ssize(episode.front()->carried_events) + member_count + 1 >=
             std::ssize(prefix.events);
}

/// Adds the event's report to log. An earlier event that was never stored can have chosen its
/// version. So if no substation has used the derived version, the report names the stated one.
/// That waits until a table covers the event, since the first trips to arrive may be the exception.
void add_stored_report(const StoredEvent& event, const History& history, EventLog& log) {
  log.replace_report(event.record);
  const TablePointer newest = history.find_newest_table();
  const TablePointer used =
      event.used_version ? history.find_version(*event.used_version) : nullptr;
  if (!used ||
      !is_within_life(used->image.id, event.record.detected_at,
                      history.episode_timing.table_life) ||
      !is_covered(newest->image.id, event.record)) {
    return;
  }
  EventRecord report = event.record;
  report.table = used->image.id;
  if (!is_version_stated(event, log.choose_table(event.record).version) &&
      log.choose_table(report) == report.table) {
    log.replace_report(report);
  }
}

/// The log as the event's substations knew it, if they have stated another version than log gives
/// its last event. It omits each earlier event that would have changed their version: they cannot
/// have heard it, as across a split.
std::optional<EventLog> find_heard_log(const StoredEvent& event, const History& history,
                                       const EventLog& log) {
  const TablePointer newest = history.find_newest_table();
  if (history.format_level < FormatLevel::level_2 || !event.used_version || !newest ||
      !is_covered(newest->image.id, event.record) ||
      is_version_stated(event, log.choose_table(log.get_events().back()).version)) {
    return std::nullopt;
  }
  EventRecord report = event.record;
  if (const TablePointer used = history.find_version(*event.used_version);
      used && event.used_version != default_version) {
    report.table = used->image.id;
  }
  EventLog heard = history.make_event_log();
  const auto is_consistent = [&](const EventLog& candidate) {
    return candidate.choose_table(report).version == event.used_version;
  };
  if (!is_consistent(heard)) {
    return std::nullopt;
  }
  for (const EventRecord& earlier : log.get_events().first(log.get_events().size() - 1)) {
    EventLog extended = heard;
    extended.replace_report(earlier);
    if (is_consistent(extended)) {
      heard = std::move(extended);
    }
  }
  heard.replace_report(report);
  return heard;
}

/// Recomputes the entries of events, a suffix of history.events, from changed_at on. Those of
/// kept_episodes stay as they are, unless their trips contradict them. Stops at any further episode
/// with an entry that may not change, and returns its ID.
std::optional<EventId> revise_events(std::span<EventPointer> events, TimePoint changed_at,
                                     bool is_unverified, const std::set<EventId>& kept_episodes,
                                     const History& history, DecodedTableCache& decoded_tables) {
  EventLog log = history.make_event_log();
  const StoredEvent* previous = nullptr;
  for (EventPointer& stored : events) {
    if (stored->record.id.is_test) {
      continue;
    }
    const TimePoint detected_at = stored->record.detected_at;
    if (detected_at > changed_at + history.episode_timing.table_life &&
        stored->episode == stored->record.id) {
      break;
    }
    add_stored_report(*stored, history, log);
    if (detected_at >= changed_at) {
      StoredEvent event = *stored;
      if (!migrate_episode(event, previous, history, decoded_tables)) {
        const std::optional<EventLog> heard = find_heard_log(event, history, log);
        const EventLog& used_log = heard ? *heard : log;
        const EventPrefix prefix = used_log.find_prefix(used_log.get_events().back());
        const bool may_join =
            previous != nullptr && is_prefix_continued(*previous, prefix, history) &&
            (previous->episode == stored->episode || !kept_episodes.contains(previous->episode));
        assign_episode(event, may_join ? previous : nullptr, used_log, prefix, history,
                       decoded_tables);
      }
      if (is_unverified || event.is_unverified || event.is_monitor_only) {
        event.deferred_mw = stored->deferred_mw;
      }
      const bool is_kept = kept_episodes.contains(stored->episode);
      if (may_replace_entry(*stored, event, is_kept, history)) {
        stored = std::make_shared<const StoredEvent>(std::move(event));
      } else if (!is_kept) {
        return stored->episode;
      }
    }
    previous = stored.get();
  }
  return std::nullopt;
}

}  // namespace

bool ReplicatedState::has_trip(const TripRecord& trip) const {
  if (!trip.event) {
    return contains_trip(*history_.other_trips, trip) ||
           is_superseded(history_, *history_.other_trips, trip);
  }
  const EventPointer event = history_.find_event(*trip.event);
  return event && is_redundant(trip.actuator.is_unit() ? event->unit_trips : event->trips, {trip});
}

void ReplicatedState::apply(const RecordTrips& command, StateChanges& changes) {
  bool has_new_disturbance = std::ranges::any_of(command.events, [&](const EventRecord& record) {
    return !record.id.is_test && !record.is_disarmed && !is_surplus_step(record) &&
           !history_.find_loss(record);
  });
  std::map<EventId, EventId> stored_ids;
  for (const EventRecord& record : command.events) {
    stored_ids[record.id] =
        store_event(record, std::ranges::count(command.unverified_events, record.id) > 0, changes);
  }
  std::map<std::optional<EventId>, std::vector<StoredTrip>> trips_by_event;
  for (StoredTrip stored : command.trips) {
    if (stored.trip.event && stored_ids.contains(*stored.trip.event)) {
      stored.trip.event = stored_ids.at(*stored.trip.event);
    }
    trips_by_event[stored.trip.event].push_back(stored);
  }
  for (auto& [event, trips] : trips_by_event) {
    if (event) {
      store_event_trips(*event, trips, changes);
    } else {
      store_other_trips(trips, changes);
    }
  }
  for (const auto& [id, feeders] : command.open_targets) {
    if (const EventPointer stored = history_.find_event(id)) {
      StoredEvent event = *stored;
      event.open_targets = unite_feeders(event.open_targets, feeders);
      replace_event(std::move(event));
    }
  }
  for (const auto& [id, units] : command.open_units) {
    if (const EventPointer stored = history_.find_event(id)) {
      StoredEvent event = *stored;
      event.open_units = unite_units(event.open_units, units);
      replace_event(std::move(event));
    }
  }
  store_event_statements(command.statements, changes);
  for (TripRecord trip : changes.trips) {
    if ((!trip.event || !trip.event->is_test) && trip.outcome != TripOutcome::blocked) {
      // A journal can deliver a trip that a fast clock has dated.
      trip.commanded_at = std::min(trip.commanded_at, command.proposed_at.value_or(no_deadline));
      if (trip.actuator.is_unit()) {
        record_unit_trip(trip);
      } else {
        ledger_.record_trip(trip);
      }
      has_new_disturbance |= is_frequency_cause(trip.cause);
    }
  }
  store_openings(command.statements, changes);
  if (has_new_disturbance && command.proposed_at) {
    cancel_restorations(*command.proposed_at);
  }
}

EventId ReplicatedState::store_event(EventRecord record, bool is_unverified,
                                     StateChanges& changes) {
  const EventPointer known = history_.find_loss(record);
  if (known) {
    record.id = known->record.id;
  }
  while (!known && history_.find_event(record.id)) {
    ++record.id.sequence;
  }
  if (known && (known->record == record || !may_replace_report(*known, record, history_))) {
    return record.id;
  }
  return insert_record(record, known, is_unverified, changes);
}

EventId ReplicatedState::insert_record(const EventRecord& record, const EventPointer& known,
                                       bool is_unverified, StateChanges& changes) {
  StoredEvent event =
      known ? *known
            : StoredEvent{.record = record,
                          .episode = record.id,
                          .is_unverified = is_unverified,
                          .stored_at_version = history_.get_newest_version(),
                          .is_monitor_only = history_.was_monitor_only(record.detected_at)};
  const TimePoint changed_at = std::min(record.detected_at, event.record.detected_at);
  event.record = record;
  if (record.id.is_test) {
    const EventLog log = history_.make_event_log();
    assign_episode(event, nullptr, log, log.find_prefix(record), history_, decoded_tables_);
  }
  if (known) {
    std::erase(history_.events, known);
  }
  history_.insert_event(std::make_shared<const StoredEvent>(std::move(event)));
  if (!record.id.is_test) {
    assign_episodes(changed_at, is_unverified);
  }
  changes.events.push_back(record);
  return record.id;
}

void ReplicatedState::assign_episodes(TimePoint changed_at, bool is_unverified) {
  auto& events = history_.events;
  const auto first = std::ranges::lower_bound(
      events, changed_at - history_.episode_timing.table_life, {},
      [](const EventPointer& event) { return event->get_comparable_time(); });
  const std::span<EventPointer> revised(first, events.end());
  const std::vector<EventPointer> original(first, events.end());
  // An episode is revised whole or not at all, so a refusal restarts the pass without that episode.
  std::set<EventId> kept_episodes;
  while (const auto refused = revise_events(revised, changed_at, is_unverified, kept_episodes,
                                            history_, decoded_tables_)) {
    kept_episodes.insert(*refused);
    std::ranges::copy(original, first);
  }
  const StoredEvent* previous = nullptr;
  for (std::size_t index = 0; index < revised.size(); ++index) {
    const StoredEvent& event = *revised[index];
    if (revised[index] != original[index]) {
      record_targets(event,
                     event.episode == event.record.id
                         ? event.entry.feeders
                         : subtract_feeders(event.entry.feeders, previous->entry.feeders),
                     event.entry.table.version == default_version ? TripCause::local_default
                                                                  : TripCause::table,
                     event.record.detected_at);
    }
    previous = event.record.id.is_test ? previous : &event;
  }
}

void ReplicatedState::record_targets(const StoredEvent& event, std::span<const FeederId> feeders,
                                     TripCause cause, TimePoint time) {
  // The local default also selects feeders that were open already, which the scheme must not
  // claim. The newest version knows which those are.
  const TablePointer table = cause == TripCause::local_default && history_.find_newest_table()
                                 ? history_.find_newest_table()
                                 : history_.find_table(event.entry.table);
  if (!table || event.is_unverified || event.is_monitor_only) {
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
  std::ranges::stable_sort(trips, {},
                           [](const StoredTrip& stored) { return stored.trip.actuator; });
  const auto first_unit = std::ranges::partition_point(
      trips, [](const StoredTrip& stored) { return stored.trip.actuator.is_feeder(); });
  updated.trips = merge_trips(known->trips, {trips.begin(), first_unit}, updated, changes.trips);
  updated.unit_trips =
      merge_trips(known->unit_trips, {first_unit, trips.end()}, updated, changes.trips);
  updated.is_monitor_only = derive_monitor_only(updated);
  if (!updated.selections.empty()) {
    updated.used_version = find_stated_version(updated);
  }
  const bool has_new_version = updated.used_version != known->used_version &&
                               updated.used_version != known->entry.table.version;
  replace_event(std::move(updated));
  if (has_new_version) {
    revise_substitute_versions(*known);
  }
}

void ReplicatedState::revise_substitute_versions(const StoredEvent& event) {
  const TimePoint detected_at = event.get_comparable_time();
  const auto first = std::find_if(
      std::ranges::lower_bound(history_.events, detected_at - history_.episode_timing.table_life,
                               {}, &StoredEvent::get_comparable_time),
      history_.events.end(),
      [](const EventPointer& other) { return other->record.table.version == default_version; });
  if (first != history_.events.end() && (*first)->record.detected_at <= detected_at) {
    assign_episodes((*first)->record.detected_at, event.is_unverified);
  } else if (const TablePointer newest = history_.find_newest_table();
             newest && !event.precedes_time_step && is_covered(newest->image.id, event.record)) {
    assign_episodes(detected_at, event.is_unverified);
  }
}

void ReplicatedState::revise_contradicted_versions(TimePoint detected_from) {
  const auto first = std::find_if(
      std::ranges::lower_bound(history_.events, detected_from, {},
                               &StoredEvent::get_comparable_time),
      history_.events.end(), [](const EventPointer& event) { return is_contradicted(*event); });
  if (first != history_.events.end()) {
    assign_episodes((*first)->record.detected_at, (*first)->is_unverified);
  }
}

void ReplicatedState::store_other_trips(std::span<const StoredTrip> trips, StateChanges& changes) {
  std::vector<TripRecord> updated = *history_.other_trips;
  for (const StoredTrip& added : trips) {
    if (!contains_trip(updated, added.trip) && !is_superseded(history_, updated, added.trip)) {
      // A follower can forward the record of a command after the restarted substation's pickup.
      const auto is_replaced = [&](const TripRecord& stored) {
        return supersedes_pickup(added.trip, stored) &&
               added.trip.commanded_at <= stored.commanded_at + pickup_window;
      };
      std::erase_if(updated, is_replaced);
      std::erase_if(changes.trips, is_replaced);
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
