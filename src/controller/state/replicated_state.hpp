#pragma once

#include "controller/state/breaker_health.hpp"
#include "controller/state/log_command.hpp"
#include "controller/state/retention.hpp"
#include "controller/state/shed_ledger.hpp"
#include "grid/grid_model.hpp"

namespace ras {

/// What operators and make-ups have ordered. Every controller carries these out.
struct StandingOrders {
  /// Those of the last few minutes, oldest first.
  std::vector<TripOrder> trips;
  /// By zone: the latest restoration. It ends the make-up. The ledger has its feeders.
  std::map<ZoneId, TimePoint> restorations;
  /// The latest functional test. Tests are numbered from 1.
  TestOrder test;
  std::map<std::string, Attribution> alarm_acknowledgements;
  /// The latest FieldCommand::id.
  std::uint64_t command_count = 0;
  /// The commands up to this ID precede the latest backward step of the time.
  std::uint64_t command_count_at_time_step = 0;
  /// Increases with each armed event, under-frequency trip, make-up and manual shed.
  std::uint64_t shed_revision = 0;
  TimePoint shed_revised_at{};
  /// The restorations up to this FieldCommand::id have been cancelled.
  std::uint64_t cancelled_command_count = 0;
  /// The latest refused requests, oldest first.
  std::deque<RefuseOperatorRequest> refusals;
  /// AcknowledgeAlarm::elements, for each of alarm_acknowledgements that has them.
  std::map<std::string, std::vector<ElementId>> acknowledged_elements;
  BreakerHealth breaker_health;
  /// The latest trip of each unit that the leader has not seen closed since.
  std::map<UnitId, TripRecord> tripped_units;

  RAS_FIELDS(trips, restorations, test, alarm_acknowledgements, command_count,
             command_count_at_time_step, shed_revision, shed_revised_at, cancelled_command_count,
             refusals, acknowledged_elements, breaker_health, tripped_units)
};

/// All of a ReplicatedState. It shares the history's records, so it is cheap to take, and any
/// thread may encode it.
struct SnapshotContent {
  History history;
  ShedLedger ledger;
  StandingOrders orders;
  /// No part of the state: what the snapshot's author has yet to write to its archive.
  ExpiredBatches unarchived_records;

  RAS_FIELDS(history, ledger, orders, unarchived_records)
};

Bytes encode_snapshot(const SnapshotContent& content);
/// Returns nullopt for an unknown format version.
std::optional<SnapshotContent> decode_snapshot(ByteView snapshot);

/// What one command added.
struct StateChanges {
  TablePointer table;
  /// New or replaced.
  std::vector<EventRecord> events;
  std::vector<TripRecord> trips;
  std::optional<TripOrder> makeup;
  /// For an operator request: its ID and its result.
  std::optional<std::pair<std::string, CommandResult>> answer;
  ExpiredRecords expired_records;
};

/// The state machine of the replicated log. It depends on the commands alone, so every controller
/// that has applied the same entries holds the same state.
class ReplicatedState {
 public:
  /// The model is revision 0, and must outlive the state.
  ReplicatedState(const GridModel& model, Settings initial_settings,
                  TablePointer provisioned_default, const RetentionLimits& limits = {});

  StateChanges apply_command(const LogCommand& command);

  SnapshotContent take_snapshot() const { return {history_, ledger_, orders_}; }
  void install_snapshot(SnapshotContent content);

  /// The one in force.
  const GridModel& get_model() const { return *model_; }
  const History& get_history() const { return history_; }
  const RetentionLimits& get_limits() const { return limits_; }
  const ShedLedger& get_ledger() const { return ledger_; }
  const StandingOrders& get_orders() const { return orders_; }
  BreakerFailures list_breaker_failures() const {
    return orders_.breaker_health.list_failures(*model_);
  }
  /// Of this controller's files, and no part of the state.
  const TableId& get_provisioned_default_id() const { return provisioned_default_id_; }
  /// Increases with every change.
  std::uint64_t get_revision() const { return revision_; }
  /// A cache, and no part of the state.
  DecodedTableCache& get_decoded_tables() const { return decoded_tables_; }

  /// The first decision on the request in the log, which is its only one.
  std::optional<CommandResult> find_result(std::string_view request_id) const;
  /// Whether storing the confirmed trip would change nothing.
  bool has_trip(const TripRecord& trip) const;
  /// Likewise for a statement.
  bool has_statement(const NodeStatement& stated) const;

 private:
  void apply(const CommitTable& command, StateChanges& changes);
  void apply(const RecordTrips& command, StateChanges& changes);
  void apply(const CommitMakeup& command, StateChanges& changes);
  void apply(const CommitLoopAction& command, StateChanges& changes);
  void apply(const RecordClosedFeeders& command, StateChanges& changes);
  void apply(const RemoveAcknowledgement& command, StateChanges& changes);
  void apply(const CommitOperatorRequest& command, StateChanges& changes);
  void apply(const RefuseOperatorRequest& command, StateChanges& changes);
  void apply(const RecordCommandOutcome& command, StateChanges& changes);
  void apply(const RecordBreakerHealth& command, StateChanges& changes);
  void apply(const RecordTrace& command, StateChanges& changes);
  /// Also for a FinishUpgrade. It converts the state to the level.
  void apply(const RaiseFormatLevel& command, StateChanges& changes);

  /// Returns the event's ID in the history.
  EventId store_event(EventRecord record, bool is_unverified, StateChanges& changes);
  /// Makes record that of known, or of a new event if known is null. Returns its ID.
  EventId insert_record(const EventRecord& record, const EventPointer& known, bool is_unverified,
                        StateChanges& changes);
  /// Stores the reports and selections among statements.
  void store_event_statements(std::span<const NodeStatement> statements, StateChanges& changes);
  void store_openings(std::span<const NodeStatement> statements, StateChanges& changes);
  /// Gives the covered events since detected_from the report on which the substations have acted.
  void adopt_used_reports(TimePoint detected_from, StateChanges& changes);
  /// Recomputes the episodes and entries that a change of the events at the time can affect.
  void assign_episodes(TimePoint changed_at, bool is_unverified);
  /// Recomputes the entries that depend on the version of the event's trips.
  void revise_substitute_versions(const StoredEvent& event);
  /// Recomputes the entries from the first event since detected_from that its trips contradict.
  void revise_contradicted_versions(TimePoint detected_from);
  void record_targets(const StoredEvent& event, std::span<const FeederId> feeders, TripCause cause,
                      TimePoint time);
  void store_event_trips(const EventId& event, std::span<StoredTrip> trips, StateChanges& changes);
  void store_other_trips(std::span<const StoredTrip> trips, StateChanges& changes);
  /// The scheme has restarted at an earlier time, now. Keeps every record, and ends their effects.
  void apply_time_step(TimePoint now);
  /// Sets StoredEvent::precedes_time_step.
  void mark_events_before_step(TimePoint detected_after);
  void replace_event(StoredEvent event);
  void record_unit_trip(const TripRecord& trip);
  void store_closings(std::span<const Closing> closings);
  TimePoint get_latest_order_time() const;
  void add_trip_order(const TripOrder& order);
  /// Call for a disturbance that the operators of the standing restorations have not seen.
  void cancel_restorations(TimePoint now);
  /// Not for a command of release 0.1, whose log must give the same state as its snapshot.
  void increment_shed_revision(TimePoint now);

  /// Returns the description of the action; sets result.status if it cannot take effect.
  std::string execute_request(const CommitOperatorRequest& command, CommandResult& result);
  void set_output_switch(const SetMonitorOnly& change, const CommitOperatorRequest& command,
                         CommandResult& result);
  void revise_settings(std::uint64_t expected_revision, const Settings& settings,
                       const Attribution& attribution, CommandResult& result);
  void acknowledge_alarm(const AcknowledgeAlarm& command, const Attribution& attribution);

  const GridModel* model_;
  RetentionLimits limits_;
  TableId provisioned_default_id_;
  History history_;
  ShedLedger ledger_;
  StandingOrders orders_;
  std::uint64_t revision_ = 1;
  mutable DecodedTableCache decoded_tables_;
};

/// From the decision of a functional test to its event: time for the commit and a few repeats.
inline constexpr Duration test_lead = 1500ms;
/// Withheld relief waits this long for the frequency. An emergency rating allows about 15 minutes.
inline constexpr Duration relief_window = 10min;

}  // namespace ras
