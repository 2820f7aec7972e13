#pragma once

#include "controller/incidents/breaker_operations.hpp"
#include "controller/incidents/incident_prediction.hpp"

namespace ras {

/// Everything that the history has of one incident. It depends on the replicated state alone.
struct IncidentReport {
  Incident incident;
  IncidentTrace trace;
  std::optional<IncidentPrediction> prediction;
  std::vector<BreakerOperation> operations;
};

/// unclosed is ControllerView::unclosed_actuators.
inline IncidentReport make_incident_report(const History& history,
                                           std::span<const ActuatorId> unclosed,
                                           Incident incident) {
  IncidentReport report{std::move(incident)};
  report.trace = assemble_trace(history, report.incident);
  report.prediction = predict_incident(history, report.incident, report.trace);
  report.operations =
      list_operations(history, report.incident, report.trace.switchings,
                      OutageEnds(history, unclosed, report.incident.started_at - trace_lead));
  return report;
}

}  // namespace ras
