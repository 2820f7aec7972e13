#include "controller/incidents/incident_trace.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "controller/incidents/incident_parameters.hpp"

namespace ras {
namespace {

TimePoint get_trace_start(const Incident& incident) {
  return get_segment_start(incident.started_at) - trace_lead;
}

TimePoint get_trace_end(const Incident& incident) {
  return get_segment_start(incident.get_observation_end()) + TraceSegment::length;
}

void copy_segment_values(const std::vector<float>& values, TimePoint started_at,
                         TimeSeries& series) {
  const auto offset = static_cast<std::size_t>((started_at - series.started_at) / series.step);
  std::copy_n(values.begin(), std::min(values.size(), series.values.size() - offset),
              &series.values[offset]);
}

}  // namespace

std::optional<float> TimeSeries::find_value(TimePoint time) const {
  const auto index = static_cast<std::size_t>((time - started_at) / step);
  return time >= started_at && index < values.size() && !std::isnan(values[index])
             ? std::optional(values[index])
             : std::nullopt;
}

std::optional<std::size_t> TimeSeries::find_peak_index(TimePoint since,
                                                       float (*compute_score)(float)) const {
  std::optional<std::size_t> peak;
  for (std::size_t index = 0; index < values.size(); ++index) {
    if (get_time(index) >= since && !std::isnan(values[index]) &&
        (!peak || compute_score(values[index]) > compute_score(values[*peak]))) {
      peak = index;
    }
  }
  return peak;
}

std::vector<Switching> list_switchings(const History& history, const Incident& incident) {
  std::vector<Switching> switchings;
  for (const auto& segment : *history.traces) {
    if (segment->started_at >= get_trace_start(incident) &&
        segment->started_at < get_trace_end(incident)) {
      switchings.insert(switchings.end(), segment->switchings.begin(), segment->switchings.end());
    }
  }
  std::ranges::stable_sort(switchings, {}, &Switching::time);
  std::map<ElementId, bool> branch_positions;
  std::erase_if(switchings, [&](const Switching& switching) {
    if (switching.element.kind != ElementKind::branch) {
      return false;
    }
    const auto [position, is_new] =
        branch_positions.try_emplace(switching.element, switching.is_closed);
    return !is_new && std::exchange(position->second, switching.is_closed) == switching.is_closed;
  });
  return switchings;
}

IncidentTrace assemble_trace(const History& history, const Incident& incident) {
  const TimePoint started_at = get_trace_start(incident);
  const Duration length =
      std::min(get_trace_end(incident) - started_at, IncidentParameters::max_trace_length);
  const auto make_series = [&](Duration step) {
    return TimeSeries{started_at, step, std::vector<float>(length / step, NAN)};
  };
  const TimeSeries empty_powers = make_series(TraceSegment::power_step);
  IncidentTrace trace{false, make_series(TraceSegment::frequency_step), empty_powers, empty_powers};
  for (const auto& segment : *history.traces) {
    if (segment->started_at < started_at || segment->started_at >= started_at + length) {
      continue;
    }
    trace.has_segments = true;
    copy_segment_values(segment->frequency_hz, segment->started_at, trace.frequency_hz);
    copy_segment_values(segment->load_mw, segment->started_at, trace.load_mw);
    copy_segment_values(segment->import_mw, segment->started_at, trace.import_mw);
    for (const auto& [element, values_mw] : segment->channels) {
      copy_segment_values(values_mw, segment->started_at,
                          trace.channels_mw.try_emplace(element, empty_powers).first->second);
    }
  }
  trace.switchings = list_switchings(history, incident);
  return trace;
}

}  // namespace ras
