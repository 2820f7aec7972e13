#pragma once

// The records of the replicated history. Each is immutable once shared.

#include "history/committed_table.hpp"
#include "history/operator_commands.hpp"

namespace ras {

struct SettingsRevision {
  /// 0 is the provisioned settings file.
  std::uint64_t revision = 0;
  Attribution attribution;
  Settings settings;

  RAS_FIELDS(revision, attribution, settings)
};

/// One committed operator action. For a settings change, the settings before and after are those
/// of result.settings_revision - 1 and result.settings_revision.
struct OperatorAction {
  std::string request_id;
  Attribution attribution;
  /// Such as "restore zone 3".
  std::string description;
  CommandResult result;

  RAS_FIELDS(request_id, attribution, description, result)
};

struct StoredTrip {
  TripRecord trip;
  /// Telemetry showed the target open and no confirmation came. commanded_at is then the event's
  /// detection time, and load_mw the table's. A confirmation replaces the record.
  bool is_inferred = false;

  RAS_FIELDS(trip, is_inferred)
};

/// What the episode's table selects, for the events up to and including one.
struct PrefixEntry {
  /// The episode's table; the local default from the event at which the episode fell back to it.
  TableId table;
  /// False if the pinned table was no longer held; feeders then lacks this event's targets.
  bool is_known = true;
  /// In ascending order.
  std::vector<FeederId> feeders;
  double load_mw = 0;

  bool operator==(const PrefixEntry&) const = default;
  RAS_FIELDS(table, is_known, feeders, load_mw)
};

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
  /// The excluded feeders that only stand for an amount: their area was shown to have shed in
  /// part, and others of its targets may be the ones that stayed closed.
  std::vector<FeederId> presumed_feeders;
  /// The excluded feeders that an earlier make-up ordered in place of targets that then opened.
  std::vector<FeederId> withdrawn_feeders;

  RAS_FIELDS(record, episode, entry, trips, excluded_feeders, makeup_feeders, is_makeup_sufficient,
             presumed_feeders, withdrawn_feeders)
};

using EventPointer = std::shared_ptr<const StoredEvent>;

}  // namespace ras
