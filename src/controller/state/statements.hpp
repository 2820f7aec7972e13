#pragma once

// What the nodes' statements say of a stored event.

#include "controller/state/records.hpp"

namespace ras {

/// The report that a statement is about; null for an opening.
const EventRecord* find_statement_report(const Statement& statement);

/// Whether add_statement would change nothing. That includes a statement beyond its node's limit.
bool has_statement(const StoredEvent& event, const NodeStatement& stated);
/// stated is a report or a selection, for which has_statement is false.
void add_statement(StoredEvent& event, const NodeStatement& stated);

/// Whether the trip's version is one that its substation chose for the event.
bool is_version_evidence(const StoredTrip& stored);
/// The newest version on which a substation has selected or tripped a target. If none has, the
/// newest on which one has selected nothing.
std::optional<Version> find_stated_version(const StoredEvent& event);
/// Whether any substation has used the version, with the same precedence.
bool is_version_stated(const StoredEvent& event, Version version);
/// The local default that the most substations have used.
std::optional<TableId> find_stated_default(const StoredEvent& event);
/// Whether a substation has stated that it acted on the report.
bool is_report_used(const StoredEvent& event, const EventRecord& report);
/// The preferred one of the detectors' reports on which substations have acted with the event's
/// version; null if there is none.
const EventRecord* find_used_report(const StoredEvent& event);
/// Whether the actuator's substation has selected it and found it open, or a leader has seen it
/// open.
bool is_target_open(const StoredEvent& event, ActuatorId actuator);
/// Whether the substation has stated a selection on its local default, and none with the feeder.
bool is_default_target_refuted(const StoredEvent& event, SubstationId substation, FeederId feeder);

}  // namespace ras
