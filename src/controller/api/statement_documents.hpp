#pragma once

// The field nodes' stored statements, as the API and the archive show them.

#include "controller/api/json_values.hpp"
#include "controller/state/history.hpp"

namespace ras::api {

/// The members aliases, reports and selections; empty lists if event is null.
Json convert_statements(const StoredEvent* event);
/// convert_trip, with the member feeder_name or unit_name.
Json convert_named_trip(const History& history, const StoredTrip& stored);

Json convert_uncommanded_opening(const History& history, const StoredOpening& stored);

}  // namespace ras::api
