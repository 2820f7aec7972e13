#pragma once

// What the model gives for an incident's losses, on the state that its first table was computed
// for. The sheds are the entries, so the difference from the measurements has both the model's
// error and the failures.

#include "controller/incidents/incident_trace.hpp"

namespace ras {

/// The main island's frequency, and each branch's flow after the last event.
struct PredictedCourse {
  /// Spans the trace. The under-frequency stages and the loops are not modelled.
  TimeSeries frequency_hz;
  std::vector<double> branch_mw;
};

struct IncidentPrediction {
  TableId table;
  /// The one that the table was computed for.
  std::shared_ptr<const GridModel> model;
  /// For each of Incident::events: the power of its element in the table.
  std::vector<std::optional<double>> element_mw;
  std::vector<double> initial_branch_mw;
  PredictedCourse with_scheme;
  PredictedCourse without_scheme;
};

/// Absent if the incident has no event, or its table is no longer stored.
std::optional<IncidentPrediction> predict_incident(const History& history, const Incident& incident,
                                                   const IncidentTrace& trace);

}  // namespace ras
