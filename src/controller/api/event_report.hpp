#pragma once

#include "controller/api/request.hpp"
#include "controller/tracking/event_summary.hpp"

namespace ras::api {

/// From the detection to the last confirmed command of the entry's targets.
std::optional<Duration> find_event_latency(const EventSummary& event);

/// The counts, MW and latency of an event, without its targets.
Json convert_event_totals(const History& history, const EventSummary& event);
/// The totals, and one timeline for each target.
Json convert_event(const History& history, const EventSummary& event);
Json convert_episode(const EpisodeSummary& episode);
/// Everything that has opened in the episode, by cause. Empty for a functional test.
Json convert_openings(const History& history, std::span<const EventPointer> episode);

/// The detections and trip commands of the events and of their episode's accompanying trips in time
/// order, then the targets without a command.
std::string format_sequence_of_events(const History& history, std::span<const EventSummary> events);

}  // namespace ras::api
