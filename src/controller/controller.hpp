#pragma once

// One controller, as a state machine with no socket, clock, thread or file.
//
// The host calls any number of input functions, then take_output, and calls take_output again no
// later than get_deadline. Every `monotonic` is the host's monotonic clock.
//
// Reports depend on nothing but the notices, the confirmations and the telemetry, so they are on
// time without a leader, without a disk and during recovery. Everything that changes the field or
// is acknowledged (a table, an order, a trip record) goes through the replicated log first.

#include "controller/alarm_board.hpp"
#include "controller/alarm_conditions.hpp"
#include "controller/confirmation_intake.hpp"
#include "controller/episode_alarms.hpp"
#include "controller/field_monitor.hpp"
#include "controller/ledger_reconciler.hpp"
#include "controller/makeup_planner.hpp"
#include "controller/order_dispatcher.hpp"
#include "controller/request_broker.hpp"
#include "controller/table_distributor.hpp"
#include "controller/table_monitor.hpp"
#include "controller/table_scheduler.hpp"
#include "controller/target_tracker.hpp"
#include "controller/telemetry_coverage.hpp"
#include "controller/time_check.hpp"
#include "protocol/envelope.hpp"
#include "protocol/node_clock.hpp"

namespace ras {

struct ControllerSetup {
  /// Gives the controller's index and the number of controllers.
  raft::Config consensus;
  std::shared_ptr<const GridModel> model;
  Settings initial_settings;
  /// From make_provisioned_table.
  TablePointer provisioned_default;
  FragmentSigner sign_fragments;
  RetentionLimits retention;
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
  void count_drops(DropCause cause, std::uint32_t count = 1);
  void set_send_failure_count(std::uint64_t count) { view_.status.send_failure_count = count; }
  void handle_write_result(bool is_durable, Duration monotonic);
  void handle_computation_result(ComputationResult result, Duration monotonic);
  void submit_request(OperatorRequest request, Duration monotonic);
  /// Call about once a second.
  void observe_wall_clock(Duration monotonic, TimePoint wall);
  /// Call at the start, and after the keys behind ControllerSetup::sign_fragments have changed.
  void set_key_epochs(Bytes key_epochs);

  ControllerOutput take_output(Duration monotonic);
  Duration get_deadline() const;

  TimePoint get_time(Duration monotonic) const { return clock_.get_time(monotonic); }
  const raft::Status& get_consensus_status() const { return consensus_; }
  const ReplicatedState& get_state() const { return state_; }
  const TelemetryStore& get_telemetry() const { return telemetry_; }
  /// Copies only what has changed since the last view.
  std::shared_ptr<const ControllerView> take_view(Duration monotonic);
  /// The grid as this controller last saw it for a table; null before the first.
  std::shared_ptr<const GridSnapshot> get_grid_snapshot() const {
    return scheduler_.get_latest_snapshot();
  }

 private:
  // Messages; in controller_messages.cpp. Each returns the cause if it drops the message.
  using Verdict = std::optional<DropCause>;
  /// A detector's copy as the substations correct it.
  EventRecord correct_copy(const EventRecord& copy) const;
  Verdict handle_notice(NodeId sender, EventNotice notice, TimePoint now);
  Verdict handle_confirmation(NodeId sender, const Confirmation& confirmation, TimePoint now);
  Verdict handle_heartbeat(NodeId sender, const Heartbeat& heartbeat, std::size_t plane,
                           TimePoint now);
  void handle_time_reply(std::uint32_t controller, const TimeReply& reply, Duration monotonic);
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
  bool is_busy() const;
  void run_report_tick(Duration monotonic);
  void run_fast_tick(TimePoint now, ControllerOutput& output);
  void run_slow_tick(Duration monotonic, ControllerOutput& output);
  void advance_time_check(Duration monotonic);
  void request_time(Duration monotonic);
  void handle_time_step(Duration step);
  void update_alarms(Duration monotonic);
  bool is_armed(TimePoint now) const;

  const std::shared_ptr<const GridModel> model_;
  const std::uint32_t controller_count_;
  const Duration started_at_;
  NodeClock clock_;
  TimeCheck time_check_;
  raft::Node raft_;
  raft::Status consensus_;
  /// The newest snapshot to install, until it has been decoded.
  std::optional<raft::Snapshot> uninstalled_snapshot_;
  bool is_encoding_snapshot_ = false;
  /// Committed. Empty between calls, except behind a snapshot, or while the log is replayed.
  std::deque<raft::Entry> unapplied_entries_;
  ReplicatedState state_;
  TelemetryStore telemetry_;
  Outbox outbox_;
  const ControllerContext context_;

  EventRegistry registry_{context_};
  TargetTracker tracker_{context_, registry_};
  ConfirmationIntake intake_{context_, registry_};
  MakeupPlanner makeup_planner_{context_, registry_};
  LedgerReconciler reconciler_{context_, registry_};
  DetailsCache details_cache_;
  RestorationPlanner restorations_{context_, registry_, details_cache_};
  OrderDispatcher dispatcher_{context_, registry_, restorations_};
  TelemetryCoverage coverage_{context_};
  TableScheduler scheduler_{context_, registry_, restorations_, details_cache_};
  TableMonitor table_monitor_{context_, registry_, details_cache_};
  TableDistributor distributor_;
  FieldMonitor field_monitor_;
  RequestBroker broker_{context_, registry_};
  EpisodeAlarms episode_alarms_;
  AlarmBoard alarm_board_{context_};

  Duration report_tick_at_{};
  Duration fast_tick_at_{};
  Duration slow_tick_at_{};
  /// Something has happened that the next fast tick must act on.
  bool is_tick_requested_ = false;
  /// When a leader was last known, on the monotonic clock.
  Duration leader_known_at_;
  RateLimit time_requests_{1s};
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
