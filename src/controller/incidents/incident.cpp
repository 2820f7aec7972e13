#include "controller/incidents/incident.hpp"

#include "base/time_units.hpp"
#include "controller/incidents/incident_parameters.hpp"
#include "controller/state/replicated_state.hpp"
#include "scheme/protocol/balance_step.hpp"

namespace ras {
namespace {

/// An episode, or a trip that names no event.
struct IncidentPart {
  TimePoint started_at{};
  TimePoint ended_at{};
  std::span<const EventPointer> episode;
  const TripRecord* trip = nullptr;
  /// True for an episode of recoveries alone, which neither starts nor prolongs an incident.
  bool is_passive = false;
};

IncidentPart make_episode_part(std::span<const EventPointer> episode) {
  const TimePoint started_at = episode.front()->record.detected_at;
  IncidentPart part{started_at, started_at, episode, nullptr, true};
  for (const EventPointer& event : episode) {
    if (!is_surplus_step(event->record)) {
      part.started_at = part.is_passive ? event->record.detected_at : part.started_at;
      part.ended_at = std::max(part.ended_at, event->record.detected_at);
      part.is_passive = false;
    }
  }
  return part;
}

bool continues_incident(const Incident& incident, const IncidentPart& part) {
  // Relief that a storm has withheld follows its events by minutes.
  const bool is_loop_trip = part.trip != nullptr && (part.trip->cause == TripCause::relief ||
                                                     part.trip->cause == TripCause::makeup);
  return part.started_at < incident.ended_at + IncidentParameters::incident_gap ||
         (is_loop_trip && !incident.events.empty() &&
          part.started_at < incident.events.back()->record.detected_at + relief_window);
}

}  // namespace

std::string Incident::get_id() const {
  return events.empty() ? std::to_string(to_microseconds(started_at))
                        : to_string(events.front()->record.id);
}

std::vector<Incident> list_incidents(const History& history) {
  const std::vector<std::vector<EventPointer>> episodes = history.get_episodes();
  std::vector<IncidentPart> parts;
  parts.reserve(episodes.size() + history.other_trips->size());
  std::ranges::transform(episodes, std::back_inserter(parts), make_episode_part);
  for (const TripRecord& trip : *history.other_trips) {
    parts.push_back({trip.commanded_at, trip.commanded_at, {}, &trip});
  }
  std::ranges::stable_sort(parts, {}, &IncidentPart::started_at);

  std::vector<Incident> incidents;
  for (const IncidentPart& part : parts) {
    if (incidents.empty() || !continues_incident(incidents.back(), part)) {
      if (part.is_passive) {
        continue;
      }
      incidents.push_back({part.started_at});
    }
    Incident& incident = incidents.back();
    incident.ended_at = std::max(incident.ended_at, part.is_passive ? TimePoint{} : part.ended_at);
    incident.events.insert(incident.events.end(), part.episode.begin(), part.episode.end());
    if (part.trip != nullptr) {
      incident.other_trips.push_back(*part.trip);
    } else {
      incident.episodes.emplace_back(part.episode.begin(), part.episode.end());
    }
  }
  for (Incident& incident : incidents) {
    // A late event can lie within another event's episode.
    std::ranges::stable_sort(incident.events, {},
                             [](const EventPointer& event) { return event->record.detected_at; });
  }
  return incidents;
}

}  // namespace ras
