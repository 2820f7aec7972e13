#pragma once

// The records of the replicated history. Each is immutable once shared.

#include "controller/state/committed_table.hpp"
#include "controller/state/field_command.hpp"
#include "controller/state/operator_commands.hpp"
#include "controller/state/unit_outputs.hpp"

namespace ras {

struct SettingsRevision {
  /// 0 is the provisioned settings file.
  std::uint64_t revision = 0;
  Attribution attribution;
  Settings settings;

  RAS_FIELDS(revision, attribution, settings)
};

struct SwitchChange {
  OutputSwitch position;
  /// Has no user for the provisioned position.
  Attribution attribution;

  RAS_FIELDS(position, attribution)
};

/// One committed operator action. For a settings change, the settings before and after are those
/// of result.settings_revision - 1 and result.settings_revision.
struct OperatorAction {
  std::string request_id;
  Attribution attribution;
  /// Such as "restore zone 3".
  std::string description;
  CommandResult result;
  std::optional<FieldCommand> field_command;

  RAS_FIELDS(request_id, attribution, description, result, field_command)
};

struct StoredTrip {
  TripRecord trip;
  /// Only in records of releases up to 0.2: telemetry showed the target open and no confirmation
  /// came. commanded_at is then the event's detection time, and load_mw the table's.
  bool is_inferred = false;

  RAS_FIELDS(trip, is_inferred)
};

struct NodeStatement {
  NodeId node;
  Statement statement;

  RAS_FIELDS(node, statement)
};

/// With the ID that its detector gave it, which is an alias of the event's.
struct StoredReport {
  std::uint32_t detector = 0;
  EventRecord record;

  RAS_FIELDS(detector, record)
};

/// The selections of the substations that acted on one report with one table.
struct SelectionGroup {
  /// Its feeders and its units are in ascending order.
  Selection selection;
  /// In ascending order.
  std::vector<SubstationId> substations;

  RAS_FIELDS(selection, substations)
};

struct StoredOpening {
  UncommandedOpening opening;
  /// Of the order for which a trip with TripEvidence::order is stored; absent if the cause is
  /// unknown.
  std::optional<TripCause> cause;

  RAS_FIELDS(opening, cause)
};

/// The targets of an episode's events, up to and including one.
struct PrefixEntry {
  /// The episode's table, or the local default if no version was within its life.
  TableId table;
  /// False if the table was no longer held; feeders then lacks this event's targets.
  bool is_known = true;
  /// In ascending order.
  std::vector<FeederId> feeders;
  double load_mw = 0;
  /// The branch relief that the storm budget keeps out of the entry, in ascending order.
  std::vector<FeederId> withheld_feeders;
  double withheld_mw = 0;
  /// With their outputs in the table.
  UnitOutputs units;

  bool operator==(const PrefixEntry&) const = default;
  RAS_FIELDS(table, is_known, feeders, load_mw, withheld_feeders, withheld_mw, units)
};

/// An event of an earlier episode that is still open against this episode's table.
struct CarriedEvent {
  static constexpr std::size_t min_field_count = 3;

  EventId id;
  /// What it adds to this table's entry.
  std::vector<FeederId> feeders;
  /// These four are its EventRecord's.
  std::optional<std::int32_t> power_kw;
  std::optional<std::int32_t> remaining_kw;
  std::optional<std::int32_t> witness_kw;
  std::uint32_t manual_shed_kw = 0;
  /// What it adds to this table's entry, too.
  UnitSet units;
  /// Its EventRecord's.
  std::optional<EventId> commanded_by;
  /// See names_roster.
  bool has_roster = false;
  /// Its EventRecord's.
  std::optional<std::int32_t> lost_supply_kw;

  bool operator==(const CarriedEvent&) const = default;
  RAS_FIELDS(id, feeders, power_kw, remaining_kw, witness_kw, manual_shed_kw, units, commanded_by,
             has_roster, lost_supply_kw)
};

/// An episode is a run of events that are open against one version, and use it.
///
/// reports, selections and trips are the nodes' statements, and only grow. record is one of the
/// reports. The episode, the entry and the carried events are derived from the statements.
struct StoredEvent {
  EventRecord record;
  /// The first event of the episode. A test event is its own.
  EventId episode;
  PrefixEntry entry;
  /// The trips whose command names this event, in ascending order of feeder.
  std::vector<StoredTrip> trips;
  /// Added while this was the episode's latest event, in ascending order: the targets shown not
  /// to have opened, and the feeders ordered in their place.
  std::vector<FeederId> excluded_feeders;
  std::vector<FeederId> makeup_feeders;
  bool is_makeup_sufficient = true;
  /// False while the failed units leave a flow above its limit, after their replacements.
  bool is_unit_relief_sufficient = true;
  /// In detection order; on the episode's first event only.
  std::vector<CarriedEvent> carried_events;
  /// What the episode still needs to shed, and the frequency does not yet allow.
  double deferred_mw = 0;
  /// The scheme's time has been set back since, so record's times cannot be compared with it.
  bool precedes_time_step = false;
  /// The rest of the table's entry up to this event: the targets of earlier episodes.
  std::vector<FeederId> carried_feeders;
  double carried_mw = 0;
  /// It was stored on the word of one substation, and so causes no make-up or reclose of its entry.
  bool is_unverified = false;
  /// See find_stated_version.
  std::optional<Version> used_version;
  /// Reported as tripped on the evidence of telemetry alone; in ascending order.
  std::vector<FeederId> open_targets;
  /// The newest version at the event's first commit.
  Version stored_at_version = default_version;
  std::vector<StoredReport> reports;
  std::vector<SelectionGroup> selections;
  /// The counterparts of trips, excluded_feeders, makeup_feeders and open_targets. Every command
  /// to a unit names an event, a replacement's too.
  std::vector<StoredTrip> unit_trips;
  UnitSet excluded_units;
  UnitOutputs makeup_units;
  UnitSet open_units;
  /// The scheme was monitor-only at the detection, so no target is expected to open.
  bool is_monitor_only = false;

  TimePoint get_comparable_time() const {
    return precedes_time_step ? TimePoint{} : record.detected_at;
  }
  RAS_FIELDS(record, episode, entry, trips, excluded_feeders, makeup_feeders, is_makeup_sufficient,
             removed_field, removed_field, carried_events, deferred_mw, precedes_time_step,
             carried_feeders, carried_mw, is_unverified, used_version, open_targets,
             stored_at_version, reports, selections, unit_trips, excluded_units, makeup_units,
             open_units, is_unit_relief_sufficient, is_monitor_only)
};

/// A run of versions at whose commit a detector was not heard. On its return it can report events
/// on the versions from before.
struct DetectorSilence {
  std::uint32_t detector = 0;
  Version first_version = default_version;
  Version last_version = default_version;

  RAS_FIELDS(detector, first_version, last_version)
};

using EventPointer = std::shared_ptr<const StoredEvent>;

}  // namespace ras
