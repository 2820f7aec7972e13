#pragma once

#include <map>

#include "controller/incidents/incident.hpp"

namespace ras {

/// Values at equal intervals; NaN where there is none.
struct TimeSeries {
  TimePoint started_at{};
  Duration step{};
  std::vector<float> values;

  /// The value of the latest instant at or before the time, unless that is NaN.
  std::optional<float> find_value(TimePoint time) const;
  /// The index of the value with the highest compute_score, from the time on.
  std::optional<std::size_t> find_peak_index(TimePoint since, float (*compute_score)(float)) const;
  TimePoint get_time(std::size_t index) const {
    return started_at + static_cast<std::int64_t>(index) * step;
  }
};

/// The stored segments of one incident, joined. Every series spans the same time, also without any
/// segment.
struct IncidentTrace {
  bool has_segments = false;
  TimeSeries frequency_hz;
  TimeSeries load_mw;
  TimeSeries import_mw;
  std::map<ElementId, TimeSeries> channels_mw;
  /// In time order. Both ends of a branch count as one switching.
  std::vector<Switching> switchings;
};

/// The stored switchings of the incident's time, as in IncidentTrace.
std::vector<Switching> list_switchings(const History& history, const Incident& incident);
IncidentTrace assemble_trace(const History& history, const Incident& incident);

}  // namespace ras
