#pragma once

// Whether an authenticated sender owns what its message names, and whether the IDs exist. They
// confine a stolen key to its own node's data.

#include "arming/estimation/telemetry_store.hpp"
#include "controller/state/history.hpp"
#include "grid/grid_model.hpp"
#include "scheme/protocol/messages.hpp"

namespace ras {

bool is_field_node(const GridModel& model, NodeId node);

/// The model that decides which events the sender may report: the one in force, or for a retired
/// detector the last one that had it, while a table from before its retirement is in use.
const GridModel& get_sender_model(const History& history, NodeId sender, TimePoint now);

/// The event is one of the sending detector's site, and the rest of its episode exists.
/// False if a detector has made the record for a contingency that its site does not watch.
bool has_valid_origin(const History& history, const EventRecord& event, TimePoint now);

bool may_send(const GridModel& model, const GridModel& sender_model, NodeId sender,
              const EventNotice& notice);
/// A detector confirms its site's events, and a substation the trips of its own feeders.
bool may_send(const GridModel& model, const GridModel& sender_model, NodeId sender,
              const Confirmation& confirmation);
/// The items for which may_send holds. A node repeats a refused item without end, so that item must
/// not keep the others out of the history.
Confirmation keep_permitted_items(const GridModel& model, const GridModel& sender_model,
                                  NodeId sender, Confirmation confirmation);
/// A detector measures its site's contingencies, and a substation its own other points.
bool may_send(const GridModel& model, const TelemetryStore& telemetry, NodeId sender,
              const PointSample& sample);

}  // namespace ras
