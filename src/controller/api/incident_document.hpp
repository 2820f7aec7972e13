#pragma once

#include "controller/api/request.hpp"
#include "controller/incidents/comtrade.hpp"
#include "controller/incidents/incident_report.hpp"

namespace ras::api {

// incident_document.cpp
Json convert_incident_totals(const History& history, const Incident& incident,
                             std::span<const BreakerOperation> operations);
/// Without lists_all, its operations are only the failures and those of units.
Json convert_incident(const History& history, const IncidentReport& report, bool lists_all);

// incident_measurements.cpp
/// Adds the members predicted_version, frequency, flows, switchings and trace.
void add_measurements(const History& history, const IncidentReport& report, Json& document);
comtrade::Record make_comtrade_record(const History& history, const IncidentReport& report);

}  // namespace ras::api
