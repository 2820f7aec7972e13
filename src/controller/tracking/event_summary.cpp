#include "controller/tracking/event_summary.hpp"

#include "controller/state/feeder_set.hpp"
#include "controller/state/statements.hpp"
#include "controller/tracking/tracking_parameters.hpp"

namespace ras {
namespace {

/// trip is null if the episode has no record of the actuator.
void assign_stored_status(const StoredEvent& event, ActuatorId actuator, const StoredTrip* trip,
                          TargetTimeline& target) {
  if (trip != nullptr) {
    target.trip = *trip;
    target.status = to_status(trip->trip.outcome);
  }
  if (is_target_open(event, actuator)) {
    target.status = TargetStatus::tripped;
  }
}

void add_stored_targets(std::span<const EventPointer> episode, const StoredEvent& event,
                        std::map<ActuatorId, TargetTimeline>& targets) {
  std::span<const FeederId> earlier;
  std::vector<FeederId> added = event.entry.feeders;
  for (std::size_t index = 0; episode[index].get() != &event; ++index) {
    earlier = episode[index]->entry.feeders;
    if (!episode[index]->makeup_feeders.empty()) {
      added = subtract_feeders(added, episode[index]->makeup_feeders);
    }
  }
  for (const FeederId feeder :
       unite_feeders(subtract_feeders(added, earlier), event.makeup_feeders)) {
    targets[feeder];
  }
  for (const StoredTrip& stored : event.trips) {
    if (!std::ranges::binary_search(episode.back()->entry.feeders,
                                    stored.trip.actuator.get_feeder())) {
      targets[stored.trip.actuator.get_feeder()];
    }
  }
  const auto trips = collect_episode_trips(episode);
  for (auto& [actuator, target] : targets) {
    target.is_in_entry = std::ranges::binary_search(event.entry.feeders, actuator.get_feeder());
    const auto trip = trips.find(actuator.get_feeder());
    assign_stored_status(event, actuator, trip != trips.end() ? &trip->second : nullptr, target);
  }
}

void add_stored_units(std::span<const EventPointer> episode, const StoredEvent& event,
                      std::map<ActuatorId, TargetTimeline>& targets) {
  UnitOutputs units = event.entry.units;
  for (std::size_t index = 0; episode[index].get() != &event; ++index) {
    std::erase_if(units, [&](const auto& item) {
      return episode[index]->entry.units.contains(item.first) ||
             episode[index]->makeup_units.contains(item.first);
    });
  }
  units.insert(event.makeup_units.begin(), event.makeup_units.end());
  for (const StoredTrip& stored : event.unit_trips) {
    if (!episode.back()->entry.units.contains(stored.trip.actuator.get_unit())) {
      units[stored.trip.actuator.get_unit()];
    }
  }
  const auto trips = collect_unit_trips(episode);
  for (const UnitId unit : std::views::keys(units)) {
    const auto trip = trips.find(unit);
    TargetTimeline& target = targets[unit];
    assign_stored_status(event, unit, trip != trips.end() ? &trip->second : nullptr, target);
    target.is_in_entry = event.entry.units.contains(unit) && !event.makeup_units.contains(unit);
  }
}

/// The entry of the last event of prefix. On the local default, the stored one is a prediction for
/// peak load, which the substations' confirmations complete.
PrefixEntry get_confirmed_entry(std::span<const EventPointer> prefix) {
  PrefixEntry entry = prefix.empty() ? PrefixEntry{} : prefix.back()->entry;
  if (!entry.is_known || entry.table.version != default_version) {
    return entry;
  }
  // Each event adds the load of its own feeders, so the amount never falls along an episode.
  entry.feeders.clear();
  entry.load_mw = 0;
  PrefixEntry earlier;
  for (const EventPointer& event : prefix) {
    const std::vector<FeederId> predicted = subtract_feeders(event->entry.feeders, earlier.feeders);
    const double predicted_mw = event->entry.load_mw - earlier.load_mw;
    std::vector<FeederId> confirmed;
    double confirmed_mw = 0;
    for (const auto& [feeder, stored] : collect_episode_trips({&event, 1})) {
      if (stored.trip.cause == TripCause::local_default &&
          !std::ranges::binary_search(entry.feeders, feeder)) {
        confirmed.push_back(feeder);
        confirmed_mw += stored.trip.load_mw;
      }
    }
    const auto added = subtract_feeders(unite_feeders(predicted, confirmed), entry.feeders);
    const double mean_mw = predicted_mw / std::max(double(predicted.size()), 1.0);
    entry.load_mw += added == predicted
                         ? predicted_mw
                         : confirmed_mw + mean_mw * double(added.size() - confirmed.size());
    entry.feeders = unite_feeders(entry.feeders, added);
    earlier = event->entry;
  }
  return entry;
}

/// Until when an opening that names no event accompanies the episode.
TimePoint find_episode_end(const History& history, std::span<const EventPointer> episode) {
  const TimePoint last_detected_at = episode.back()->record.detected_at;
  TimePoint ends_at = last_detected_at + TrackingParameters::max_trip_delay;
  for (const EventPointer& event : history.events) {
    if (!event->record.id.is_test && event->record.detected_at > last_detected_at) {
      ends_at = std::min(ends_at, event->record.detected_at);
    }
  }
  return ends_at;
}

}  // namespace

std::map<FeederId, StoredTrip> collect_episode_trips(std::span<const EventPointer> episode) {
  std::map<FeederId, StoredTrip> trips;
  for (const EventPointer& event : episode) {
    for (const StoredTrip& stored : event->trips) {
      StoredTrip& kept = trips.try_emplace(stored.trip.actuator.get_feeder(), stored).first->second;
      if (stored.trip.outcome == TripOutcome::tripped &&
          (kept.is_inferred || kept.trip.outcome != TripOutcome::tripped)) {
        kept = stored;
      }
    }
  }
  return trips;
}

std::map<UnitId, StoredTrip> collect_unit_trips(std::span<const EventPointer> episode) {
  std::map<UnitId, StoredTrip> trips;
  for (const EventPointer& event : episode) {
    for (const StoredTrip& stored : event->unit_trips) {
      StoredTrip& kept = trips.try_emplace(stored.trip.actuator.get_unit(), stored).first->second;
      kept = kept.trip.outcome == TripOutcome::tripped ? kept : stored;
    }
  }
  return trips;
}

std::vector<TripRecord> list_accompanying_trips(const History& history,
                                                std::span<const EventPointer> episode,
                                                TripOutcome outcome) {
  if (episode.front()->record.id.is_test) {
    return {};
  }
  const TimePoint ends_at = find_episode_end(history, episode);
  std::vector<TripRecord> trips;
  std::ranges::copy_if(*history.other_trips, std::back_inserter(trips),
                       [&](const TripRecord& trip) {
                         return trip.outcome == outcome &&
                                trip.commanded_at >= episode.front()->record.detected_at &&
                                trip.commanded_at < ends_at;
                       });
  return trips;
}

std::vector<UncommandedOpening> list_unexplained_openings(const History& history,
                                                          std::span<const EventPointer> episode) {
  const TimePoint starts_at = episode.front()->record.detected_at;
  const TimePoint ends_at = find_episode_end(history, episode);
  const auto trips = collect_episode_trips(episode);
  std::vector<UncommandedOpening> openings;
  for (const auto& [opening, cause] : *history.uncommanded_openings) {
    if (!opening.actuator.is_feeder()) {
      continue;
    }
    const FeederId feeder = opening.actuator.get_feeder();
    const bool is_unconfirmed_target =
        !opening.is_observed && opening.closed_at < ends_at && !trips.contains(feeder) &&
        std::ranges::binary_search(episode.back()->entry.feeders, feeder) &&
        std::ranges::count(openings, opening.actuator, &UncommandedOpening::actuator) == 0;
    if (!cause && opening.opened_at >= starts_at &&
        (opening.is_observed ? opening.opened_at < ends_at : is_unconfirmed_target)) {
      openings.push_back(opening);
    }
  }
  return openings;
}

EpisodeSummary summarize_episode(std::span<const EventPointer> episode) {
  EpisodeSummary summary{.table = episode.front()->entry.table,
                         .carried_events = episode.front()->carried_events};
  std::vector<std::pair<FeederId, float>> openings;
  for (const EventPointer& event : episode) {
    summary.events.push_back(event->record);
    const PrefixEntry& entry = summary.prefix_entries.emplace_back(
        get_confirmed_entry(episode.first(summary.events.size())));
    summary.whole_entries.push_back(unite_feeders(entry.feeders, event->carried_feeders));
    summary.carried_mw = event->carried_mw;
    summary.excluded_units = unite_units(summary.excluded_units, event->excluded_units);
    summary.makeup_units = unite_units(summary.makeup_units, list_unit_ids(event->makeup_units));
    summary.excluded_feeders = unite_feeders(summary.excluded_feeders, event->excluded_feeders);
    summary.makeup_feeders = unite_feeders(summary.makeup_feeders, event->makeup_feeders);
    for (const auto* const trips : {&event->trips, &event->unit_trips}) {
      for (const StoredTrip& stored : *trips) {
        if (stored.trip.cause == TripCause::table && stored.trip.version != entry.table.version) {
          summary.mixed_actuators.insert(stored.trip.actuator);
        }
      }
    }
    for (const StoredTrip& stored : event->trips) {
      if (stored.trip.outcome == TripOutcome::tripped) {
        openings.emplace_back(stored.trip.actuator.get_feeder(), stored.trip.load_mw);
      }
    }
  }
  for (const auto& [unit, stored] : collect_unit_trips(episode)) {
    if (stored.trip.outcome == TripOutcome::tripped) {
      summary.tripped_units[unit] = stored.trip.load_mw;
    } else if (stored.trip.outcome == TripOutcome::blocked) {
      summary.blocked_units[unit] = stored.trip.load_mw;
    }
  }
  for (const auto& [feeder, stored] : collect_episode_trips(episode)) {
    if (stored.trip.outcome == TripOutcome::blocked) {
      summary.blocked_feeders.push_back(feeder);
      summary.blocked_mw += stored.trip.load_mw;
    }
  }
  summary.is_monitor_only = std::ranges::all_of(episode, &StoredEvent::is_monitor_only);
  std::ranges::stable_sort(openings, {}, [](const auto& opening) { return opening.first; });
  for (const auto& [feeder, load_mw] : openings) {
    if (summary.tripped_feeders.empty() || summary.tripped_feeders.back() != feeder) {
      summary.tripped_feeders.push_back(feeder);
      summary.tripped_mw += load_mw;
    }
  }
  return summary;
}

std::optional<EventSummary> summarize_event(const ControllerView& view, const EventId& event) {
  const EventPointer stored = view.history->find_event(event);
  const auto tracked = view.tracked_events.find(event);
  if (!stored && tracked == view.tracked_events.end()) {
    return std::nullopt;
  }
  EventSummary summary = stored ? EventSummary{stored->record, stored->episode, true, stored->entry}
                                : EventSummary{tracked->second->record, event};
  summary.is_monitor_only =
      stored ? stored->is_monitor_only : view.history->was_monitor_only(summary.record.detected_at);
  std::map<ActuatorId, TargetTimeline> targets;
  if (stored) {
    const std::vector<EventPointer> episode = view.history->find_episode(event);
    const auto position = std::ranges::find(episode, stored);
    summary.entry = get_confirmed_entry({episode.begin(), position + 1});
    summary.added_entry_mw =
        summary.entry.load_mw - get_confirmed_entry({episode.begin(), position}).load_mw;
    summary.is_version_stated = is_version_stated(*stored, stored->entry.table.version);
    summary.deferred_mw = episode.back()->deferred_mw;
    add_stored_targets(episode, *stored, targets);
    add_stored_units(episode, *stored, targets);
  }
  if (tracked != view.tracked_events.end()) {
    if (!stored || !view.status.is_current()) {
      summary.confirmed_mw = tracked->second->confirmed_mw;
      summary.confirmed_unit_mw = tracked->second->confirmed_unit_mw;
    }
    for (const auto& [actuator, progress] : tracked->second->targets) {
      if (stored && !targets.contains(actuator)) {
        continue;
      }
      TargetTimeline& target = targets[actuator];
      const TargetStatus status = progress.status.value_or(TargetStatus::unconfirmed);
      target.status = target.trip ? std::max(target.status, status) : status;
      if (progress.status) {
        target.reported_at = progress.first_reported_at;
      }
    }
  }
  for (auto& [actuator, target] : targets) {
    target.actuator = actuator;
    (actuator.is_unit() ? summary.unit_targets : summary.targets).push_back(target);
  }
  return summary;
}

}  // namespace ras
