#include "controller/incidents/trace_recorder.hpp"

#include <ranges>
#include <set>

#include "controller/incidents/incident.hpp"
#include "controller/incidents/incident_parameters.hpp"
#include "controller/incidents/segment_builder.hpp"
#include "scheme/protocol/balance_step.hpp"

namespace ras {
namespace {

/// The events with a detection at or after the time.
std::span<const EventPointer> find_events_since(const History& history, TimePoint since) {
  return {std::ranges::lower_bound(history.events, since, {}, &StoredEvent::get_comparable_time),
          history.events.end()};
}

/// The starts of the segments that the operations since the time need.
std::set<TimePoint> list_needed_starts(const History& history, TimePoint since) {
  std::set<TimePoint> operation_starts;
  for (const EventPointer& event : find_events_since(history, since)) {
    if (!event->record.id.is_test && !is_surplus_step(event->record)) {
      operation_starts.insert(get_segment_start(event->record.detected_at));
    }
  }
  for (const TripRecord& trip : *history.other_trips) {
    if (trip.commanded_at >= since) {
      operation_starts.insert(get_segment_start(trip.commanded_at));
    }
  }
  std::set<TimePoint> starts;
  for (const TimePoint operation_start : operation_starts) {
    for (TimePoint start = operation_start - trace_lead;
         start <= operation_start + IncidentParameters::incident_gap;
         start += TraceSegment::length) {
      starts.insert(start);
    }
  }
  return starts;
}

/// The elements that were lost or tripped around the segment, and then the previous one's channels.
std::vector<ElementId> list_required_elements(const GridModel& model, const History& history,
                                              TimePoint started_at) {
  std::vector<ElementId> elements;
  std::vector<ElementId> units;
  for (const EventPointer& event :
       find_events_since(history, started_at - IncidentParameters::incident_gap)) {
    const EventRecord& record = event->record;
    if (record.id.is_test || record.id.contingency >= model.contingencies.size() ||
        record.detected_at >= started_at + TraceSegment::length + trace_lead) {
      continue;
    }
    elements.push_back(get_lost_element(model.contingencies[record.id.contingency]));
    for (const UnitId unit : std::views::keys(event->entry.units)) {
      units.push_back({ElementKind::generator, get_generator_index(unit)});
    }
  }
  // Half of the channels remain for the branches that the losses load.
  elements.insert(elements.end(), units.begin(), units.end());
  std::set<ElementId> seen;
  std::erase_if(elements, [&](ElementId element) {
    return seen.size() >= TraceSegment::max_channel_count / 2 || !seen.insert(element).second;
  });
  for (const auto& segment : *history.traces) {
    if (segment->started_at == started_at - TraceSegment::length) {
      std::ranges::transform(segment->channels, std::back_inserter(elements),
                             &TraceChannel::element);
    }
  }
  return elements;
}

}  // namespace

TraceRecorder::TraceRecorder(const Context& context)
    : context_(context), buffer_(std::make_unique<MeasurementBuffer>()) {}

TraceRecorder::~TraceRecorder() = default;

void TraceRecorder::advance(TimePoint now) {
  if (!buffer_->add_frame(context_.telemetry, now)) {
    return;
  }
  const auto& frequencies = buffer_->get_frequencies();
  live_ = std::make_shared<const LiveMeasurements>(
      LiveMeasurements{buffer_->get_frames().back(), {frequencies.begin(), frequencies.end()}});
  if (context_.consensus.is_ready_leader &&
      context_.get_history().format_level >= FormatLevel::level_2) {
    propose_next_segment(now);
  }
}

void TraceRecorder::propose_next_segment(TimePoint now) {
  const History& history = context_.get_history();
  std::set<TimePoint> starts = list_needed_starts(
      history, now - IncidentParameters::buffer_retention - IncidentParameters::incident_gap);
  if (starts.empty()) {
    return;
  }
  for (const auto& segment : *history.traces) {
    starts.erase(segment->started_at);
  }
  for (const TimePoint start : starts) {
    if (now < start + TraceSegment::length + IncidentParameters::segment_lookahead ||
        (start == proposed_start_ && !repeats_.is_due(now))) {
      return;
    }
    // One segment at a time, so that no table waits behind a burst of them in the log.
    if (auto segment =
            build_segment(context_.get_model(), *buffer_, start,
                          list_required_elements(context_.get_model(), history, start))) {
      context_.outbox.proposals.emplace_back(RecordTrace{std::move(*segment)});
      proposed_start_ = start;
      repeats_.restart(now);
      return;
    }
  }
}

}  // namespace ras
