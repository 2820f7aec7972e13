#pragma once

// The payloads of the replicated log.

#include "controller/state/loop_action.hpp"
#include "controller/state/records.hpp"
#include "controller/state/trace_records.hpp"
#include "scheme/protocol/episode.hpp"

namespace ras {

/// A version, or a new local default.
struct CommitTable {
  StoredTable table;
  /// Becomes History::id if that is still 0.
  std::uint64_t history_id = 0;
  /// The detectors that the leader does not hear.
  std::vector<std::uint32_t> silent_detectors;
  /// Becomes History::episode_timing. Absent in a log of release 0.1.
  std::optional<EpisodeTiming> episode_timing;

  RAS_FIELDS(table, history_id, silent_detectors, episode_timing)
};

struct RecordTrips {
  /// Each replaces any stored record of its event, if may_replace_report allows it.
  std::vector<EventRecord> events;
  /// One whose event is neither stored nor in events is ignored.
  std::vector<StoredTrip> trips;
  /// Among events: see StoredEvent::is_unverified.
  std::vector<EventId> unverified_events;
  /// The leader's time. Absent with open_targets, and in a log of release 0.1.
  std::optional<TimePoint> proposed_at;
  /// Added to StoredEvent::open_targets.
  std::map<EventId, std::vector<FeederId>> open_targets;
  /// From format level 1. One whose loss is neither stored nor in events is ignored.
  std::vector<NodeStatement> statements;
  /// Added to StoredEvent::open_units.
  std::map<EventId, UnitSet> open_units;

  RAS_FIELDS(events, trips, unverified_events, proposed_at, open_targets, statements, open_units)
};

/// An episode's verdict, a further order of a manual shed, or at level_0 a loop's order.
struct CommitMakeup {
  /// Only for migrate_command: release 0.1 had this in place of previous_order_at.
  std::uint64_t expected_feeder_count = 0;
  std::vector<FeederId> excluded_feeders;
  TripOrder order;
  /// False if the order and deferred_mw do not give back the amount and the relief.
  bool is_sufficient = true;
  /// When the latest order was issued, as the plan saw it. A command that finds another is void,
  /// so that two plans for one shortfall cannot both take effect.
  std::optional<TimePoint> previous_order_at;
  double deferred_mw = 0;
  UnitSet excluded_units;
  bool is_unit_relief_sufficient = true;
  /// Not stored. Set by migrate_command: release 0.1 had no StandingOrders::shed_revision to raise.
  bool is_migrated = false;

  RAS_FIELDS(expected_feeder_count, excluded_feeders, order, is_sufficient, removed_field,
             removed_field, previous_order_at, deferred_mw, excluded_units,
             is_unit_relief_sufficient)
};

/// Corrections of the shed ledger, from telemetry and the substations' heartbeats.
struct RecordClosedFeeders {
  /// No trip held these feeders open at the given time.
  std::map<FeederId, TimePoint> closed_at;
  /// See ShedLedger::record_opened.
  std::map<FeederId, TimePoint> opened_at;
  /// See ShedLedger::Entry::is_unproven.
  std::vector<FeederId> unproven_feeders;

  RAS_FIELDS(closed_at, opened_at, unproven_feeders)
};

/// A request that the leader has accepted, with the feeders that it chose.
struct CommitOperatorRequest {
  OperatorRequest request;
  CommandResult result;
  TimePoint decided_at{};
  /// Whether the action's description has element names. Those of release 0.1 have only IDs.
  bool has_element_names = false;
  /// Whether a conflict is remembered. In a log of release 0.1, a later copy can still succeed.
  bool is_conflict_final = false;

  RAS_FIELDS(request, result, decided_at, has_element_names, is_conflict_final)
};

struct RecordCommandOutcome {
  std::string request_id;
  CommandOutcome outcome;

  RAS_FIELDS(request_id, outcome)
};

/// The occurrence that an alarm's acknowledgement of this time was for has ended.
struct RemoveAcknowledgement {
  std::string alarm_key;
  TimePoint acknowledged_at{};

  RAS_FIELDS(alarm_key, acknowledged_at)
};

/// Makes a refusal final: no leader accepts a later copy of the request.
struct RefuseOperatorRequest {
  std::string request_id;
  CommandResult result;

  RAS_FIELDS(request_id, result)
};

/// The first level of a new deployment. An upgrade commits a FinishUpgrade, with the same effect.
struct RaiseFormatLevel {
  FormatLevel level = FormatLevel::level_0;

  RAS_FIELDS(level)
};

/// What the leader's estimator has found; see BreakerHealth.
struct RecordBreakerHealth {
  std::map<ActuatorId, TimePoint> failed_at;
  std::map<ActuatorId, TimePoint> cleared_at;
  /// The units that have closed again since the trip with this TripRecord::commanded_at.
  std::map<UnitId, TimePoint> returned_units;

  bool is_empty() const {
    return failed_at.empty() && cleared_at.empty() && returned_units.empty();
  }
  RAS_FIELDS(failed_at, cleared_at, returned_units)
};

struct CommitLoopAction {
  /// Its ID is assigned at the commit.
  LoopAction action;
  /// See CommitMakeup::previous_order_at.
  TimePoint previous_order_at{};

  RAS_FIELDS(action, previous_order_at)
};

/// Void if the history has a segment of the same interval.
struct RecordTrace {
  TraceSegment segment;

  RAS_FIELDS(segment)
};

/// The index of an alternative is stored: append only.
using LogCommand =
    std::variant<CommitTable, RecordTrips, CommitMakeup, RecordClosedFeeders, CommitOperatorRequest,
                 RecordCommandOutcome, RemoveAcknowledgement, RefuseOperatorRequest,
                 RaiseFormatLevel, RecordBreakerHealth, CommitLoopAction, RecordTrace>;

/// The order that an accepted manual shed gives.
TripOrder make_manual_shed_order(const CommitOperatorRequest& command);
/// The order that the command gives, unless it is void when it is applied.
std::optional<TripOrder> find_trip_order(const LogCommand& command);

/// The level that must be committed before the command may be proposed, or sent to a peer.
FormatLevel get_required_format_level(const OperatorCommand& command);
FormatLevel get_required_format_level(const LogCommand& command);

/// level is the committed one. A release that lacks it, or the one that the command raises it to,
/// refuses the payload.
Bytes encode_log_command(const LogCommand& command, FormatLevel level = FormatLevel::level_0);
/// Whether decode_log_command accepts the payload.
bool is_log_command(ByteView payload);
/// Throws InputError for a command of a later release: skipping it would make replicas diverge.
LogCommand decode_log_command(ByteView payload);

}  // namespace ras
