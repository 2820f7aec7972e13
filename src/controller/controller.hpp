#pragma once

// One controller, as a state machine with no socket, clock, thread or file.
//
// The host calls any number of input functions, then take_output, and calls take_output again no
// later than get_deadline. Every `monotonic` is the host's monotonic clock.
//
// Reports depend on nothing but the notices, the confirmations and the telemetry, so they are on
// time without a leader, without a disk and during recovery. Everything that changes the field or
// is acknowledged (a table, an order, a trip record) goes through the replicated log first.

#include "controller/alarms/alarm_conditions.hpp"
#include "controller/alarms/alarm_manager.hpp"
#include "controller/alarms/default_monitor.hpp"
#include "controller/alarms/episode_alarms.hpp"
#include "controller/alarms/field_monitor.hpp"
#include "controller/alarms/meter_balance.hpp"
#include "controller/archive_queue.hpp"
#include "controller/backup_shed/makeup_planner.hpp"
#include "controller/commands/account_exchange.hpp"
#include "controller/commands/command_tracker.hpp"
#include "controller/commands/order_dispatcher.hpp"
#include "controller/commands/override_journal.hpp"
#include "controller/commands/request_forwarder.hpp"
#include "controller/computation_failures.hpp"
#include "controller/estimation/state_estimator.hpp"
#include "controller/model/exemption_recovery.hpp"
#include "controller/model/model_recovery.hpp"
#include "controller/model/model_rollout.hpp"
#include "controller/tables/table_distributor.hpp"
#include "controller/tables/table_monitor.hpp"
#include "controller/tables/table_scheduler.hpp"
#include "controller/tables/telemetry_coverage.hpp"
#include "controller/tracking/ledger_reconciler.hpp"
#include "controller/tracking/target_tracker.hpp"
#include "controller/tracking/trip_recorder.hpp"
#include "controller/upgrade/upgrade_coordinator.hpp"
#include "scheme/protocol/envelope.hpp"
#include "scheme/protocol/node_clock.hpp"

namespace ras {

struct ControllerSetup {
  /// Gives the controller's index and the number of controllers.
  raft::Config consensus;
  /// Revision 0.
  std::shared_ptr<const GridModel> model;
  Settings initial_settings;
  /// From make_provisioned_table.
  TablePointer provisioned_default;
  FragmentSigner sign_fragments;
  StatementSigner sign_statement;
  RetentionLimits retention;
  /// Absent on a network with multicast; otherwise WanConfig::unicast_rate_mbit_s.
  std::optional<double> unicast_rate_mbit_s;
  /// Null until `rasctl model provision` has written the files.
  std::shared_ptr<const DeployedModel> deployed_model;
  /// Whether initial_settings and provisioned_default can differ at a later start. The first
  /// version is then followed by a snapshot, which stores them.
  bool may_provisioning_change = false;
  /// Whether the stored data has been used with other loads or ratings than those of model.
  bool has_first_model_changed = false;
};

/// A version is durable in this controller's log. It may yet fail to commit.
struct VersionStored {
  Version version = default_version;
  Digest digest{};
};

struct BecameLeader {
  raft::Term term = 0;
};

/// For the first time since its start, the controller is caught up and a version is active.
struct BecameArmed {};

using Milestone = std::variant<VersionStored, VersionPushed, BecameLeader, BecameArmed>;

/// What the host must do, most urgent first.
struct ControllerOutput {
  std::vector<FeedContent> feed;
  std::vector<OutgoingMessage> messages;
  /// Perform it, then call handle_write_result.
  std::optional<raft::WriteRequest> write;
  /// Perform it, then call handle_archive_result.
  std::optional<ArchiveRequest> archive;
  /// Run each, then call handle_computation_result.
  std::vector<Computation> computations;
  /// One for each submit_request.
  std::vector<RequestAnswer> answers;
  /// For the host's log.
  std::vector<Milestone> milestones;
};

class Controller {
 public:
  Controller(ControllerSetup setup, raft::StoredState stored, Duration monotonic, TimePoint wall);
  Controller(const Controller&) = delete;
  Controller& operator=(const Controller&) = delete;

  /// Takes an authenticated message, Telemetry included. plane is 0 for A and 1 for B.
  void handle_message(const ReceivedMessage& received, std::size_t plane, Duration monotonic);
  /// The same for the samples of one Telemetry datagram.
  void handle_samples(NodeId sender, std::span<const PointSample> samples, Duration monotonic);
  void handle_ems_report(const EmsReport& report, Duration monotonic);
  /// For a caller that queues telemetry: it has passed on all that reached it before this time.
  void set_telemetry_complete_until(Duration monotonic) { telemetry_complete_until_ = monotonic; }
  void count_drops(DropCause cause, std::uint32_t count = 1);
  void set_send_failure_count(std::uint64_t count) { view_.status.send_failure_count = count; }
  void handle_write_result(bool is_durable, Duration monotonic);
  void handle_archive_result(bool is_durable, Duration monotonic) {
    archive_queue_.handle_result(is_durable, monotonic);
  }
  /// Makes the longest computations end soon, so that the process can.
  void cancel_searches() { scheduler_.cancel_searches(); }
  void handle_computation_result(ComputationResult result, Duration monotonic);
  void submit_request(OperatorRequest request, Duration monotonic);
  void add_accounts(AccountList accounts) { account_exchange_.add_list(std::move(accounts)); }
  /// Call about once a second.
  void observe_wall_clock(Duration monotonic, TimePoint wall);
  /// Call at the start, and after the keys behind ControllerSetup's signers have changed.
  /// model_revision is the one for which the host has every node's key and address.
  void set_provisioning(KeyRing keys, std::uint64_t model_revision);

  ControllerOutput take_output(Duration monotonic);
  Duration get_deadline() const;

  /// Once is_read_confirmed, take_view shows everything that was committed before this call.
  raft::ReadId request_read() { return raft_.request_read(); }
  bool is_read_confirmed(raft::ReadId read) const {
    return consensus_.is_caught_up && consensus_.confirmed_read >= read;
  }
  TimePoint get_time(Duration monotonic) const { return clock_.get_time(monotonic); }
  const raft::Status& get_consensus_status() const { return consensus_; }
  /// The stored snapshot is useless. The host must move its store aside, and start on an empty one.
  bool has_undecodable_snapshot() const { return has_undecodable_snapshot_; }
  const ReplicatedState& get_state() const { return state_; }
  const TelemetryStore& get_telemetry() const { return telemetry_; }
  const OpeningReports& get_opening_reports() const { return opening_reports_; }
  /// Copies only what has changed since the last view.
  std::shared_ptr<const ControllerView> take_view(Duration monotonic);

 private:
  // Messages; in controller_messages.cpp. Each returns the cause if it drops the message.
  using Verdict = std::optional<DropCause>;
  void handle_time_reply(NodeId sender, const TimeReply& reply, Duration monotonic);
  Verdict handle_notice(NodeId sender, const EventNotice& notice, TimePoint now);
  Verdict handle_confirmation(NodeId sender, const Confirmation& confirmation, TimePoint now);
  Verdict handle_heartbeat(NodeId sender, const Heartbeat& heartbeat, std::size_t plane,
                           TimePoint now);
  void handle_peer_message(const raft::PeerBytes& received, TimePoint now);
  void override_recovery(OperatorRequest request);

  // Consensus; in controller_consensus.cpp.
  void exchange_with_consensus(Duration monotonic, ControllerOutput& output);
  void handle_consensus_output(raft::Output consensus_output, TimePoint now,
                               ControllerOutput& output);
  void start_snapshot_encoding(raft::LogIndex index);
  void start_snapshot_decoding();
  void handle_decoded_snapshot(ComputationResult result, TimePoint now);
  void apply_entries(TimePoint now);
  void apply_entry(const raft::Entry& entry, TimePoint now);
  void publish_changes(const StateChanges& changes);

  // Timers and views; in controller.cpp.
  /// Moves every part to the state's grid model, if that has changed.
  void adopt_model();
  void review_provisioning(NodeId node);
  bool is_busy() const;
  void run_report_tick(Duration monotonic);
  void run_fast_tick(TimePoint now, ControllerOutput& output);
  void run_slow_tick(Duration monotonic, ControllerOutput& output);
  void request_time(Duration monotonic);
  void update_alarms(Duration monotonic);
  bool is_armed(TimePoint now) const;

  const std::shared_ptr<const GridModel> provisioned_model_;
  std::shared_ptr<const GridModel> model_ = provisioned_model_;
  /// Those that an outstanding computation may refer to.
  std::vector<std::shared_ptr<const GridModel>> replaced_models_;
  std::size_t outstanding_computation_count_ = 0;
  const std::uint32_t controller_count_;
  /// Random. It names the history if this controller commits the first version.
  const raft::HistoryId proposed_history_id_;
  const Duration started_at_;
  /// The end of the latest pause of the process, or else its start.
  Duration resumed_at_ = started_at_;
  NodeClock clock_;
  raft::Node raft_;
  raft::Status consensus_;
  /// The newest snapshot to install, until it has been decoded.
  std::optional<raft::Snapshot> uninstalled_snapshot_;
  bool is_encoding_snapshot_ = false;
  bool has_undecodable_snapshot_ = false;
  /// Whether a replay of the stored log would give another state if the node's files changed.
  bool does_replay_depend_on_files_;
  /// A FeedGap is due once the controller has caught up.
  bool has_unpublished_changes_ = false;
  /// Committed. Empty between calls, except behind a snapshot, or while the log is replayed.
  std::deque<raft::Entry> unapplied_entries_;
  ReplicatedState state_;
  ArchiveQueue archive_queue_;
  TelemetryStore telemetry_;
  StateEstimator estimator_{telemetry_, state_};
  Outbox outbox_;
  ControllerContext context_;

  EventRegistry registry_{context_};
  /// The recent records as notices had them. The registry's can lack their signatures.
  EventLog signed_reports_{[](TimePoint /*detected_at*/) { return TableId{}; }};
  TargetTracker tracker_{context_, registry_};
  TripRecorder trip_recorder_{context_, registry_};
  DetailsCache details_cache_;
  MakeupPlanner makeup_planner_{context_, registry_, details_cache_};
  FieldMonitor field_monitor_;
  LedgerReconciler reconciler_{context_, field_monitor_, tracker_};
  OpeningReports opening_reports_;
  RestorationPlanner restorations_;
  Endorser endorser_;
  OrderDispatcher dispatcher_{context_, registry_, restorations_, details_cache_, endorser_, raft_};
  TelemetryCoverage coverage_{context_};
  LeaseIssuer leases_{context_, field_monitor_, raft_};
  TableMonitor table_monitor_{context_, registry_, details_cache_};
  TableScheduler scheduler_{context_,       registry_,      restorations_,
                            details_cache_, table_monitor_, leases_};
  TableDistributor distributor_;
  CommandTracker command_tracker_{context_, registry_, field_monitor_, restorations_,
                                  details_cache_};
  RequestForwarder forwarder_{context_, registry_};
  OverrideJournal override_journal_{context_, forwarder_, raft_};
  AccountExchange account_exchange_{context_, controller_count_};
  EpisodeAlarms episode_alarms_;
  MeterBalance meter_balance_;
  DefaultMonitor default_monitor_;
  ComputationFailures computation_failures_;
  AlarmManager alarm_manager_{context_};
  UpgradeCoordinator upgrade_{context_, registry_, field_monitor_, controller_count_, started_at_};
  ModelRollout rollout_;
  ModelRecovery model_recovery_;
  ExemptionRecovery exemption_recovery_{context_};
  KeyRing keys_;
  std::uint64_t provisioned_revision_ = 0;

  std::optional<Duration> telemetry_complete_until_;
  Duration report_tick_at_{};
  Duration fast_tick_at_{};
  Duration slow_tick_at_{};
  /// Something has happened that the next fast tick must act on.
  bool is_tick_requested_ = false;
  /// When a leader that can commit was last known, on the monotonic clock.
  Duration leader_known_at_;
  /// As of the last update of the alarms.
  raft::LogIndex checked_commit_index_ = 0;
  RateLimit time_requests_{1s};
  std::uint64_t time_request_count_ = 0;
  /// The nodes whose latest heartbeat had other timing settings.
  std::set<NodeId> mistimed_nodes_;
  RateLimit alarm_updates_{250ms};
  RateLimit field_views_{500ms};
  bool was_armed_ = false;

  /// The latest view, whose parts are reused while they are current.
  ControllerView view_;
  std::uint64_t view_revision_ = 0;
  Duration rate_measured_at_;
  std::uint64_t rate_datagram_count_ = 0;
};

}  // namespace ras
