#pragma once

// An incident is a run of whole episodes and of trips that name no event, with no gap of
// incident_gap between them. It is derived from the history, and so is alike on every controller.

#include "controller/incidents/incident_parameters.hpp"
#include "controller/state/history.hpp"

namespace ras {

/// An incident's trace starts at least this long before it, and lasts for incident_gap after it.
inline constexpr Duration trace_lead = TraceSegment::length;

struct Incident {
  /// Of the first and the last detection or eventless trip.
  TimePoint started_at{};
  TimePoint ended_at{};
  /// In detection order. Empty if only the stages, the frequency loop or an operator have acted.
  std::vector<EventPointer> events;
  /// The same events, by episode.
  std::vector<std::vector<EventPointer>> episodes;
  /// The trips that name no event, in the order of their commands.
  std::vector<TripRecord> other_trips;

  /// The end of its trace.
  TimePoint get_observation_end() const { return ended_at + IncidentParameters::incident_gap; }
  /// That of its first event, or else started_at in microseconds.
  std::string get_id() const;
};

/// Oldest first. Functional tests, and recoveries that follow no loss, are in none.
std::vector<Incident> list_incidents(const History& history);

inline TimePoint get_segment_start(TimePoint time) {
  return time - time.time_since_epoch() % TraceSegment::length;
}

inline ElementId get_lost_element(const Contingency& contingency) {
  return {contingency.kind == ContingencyKind::line ? ElementKind::branch : ElementKind::generator,
          contingency.element};
}

}  // namespace ras
