#pragma once

// Constructs the components of a controller, each after those that it uses. Only the classes in
// this directory see all of them: src/layers.txt keeps this header from the components themselves.

#include "controller/alarms/alarm_conditions.hpp"
#include "controller/alarms/alarm_manager.hpp"
#include "controller/alarms/default_monitor.hpp"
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
#include "controller/controller_io.hpp"
#include "controller/estimation/state_estimator.hpp"
#include "controller/incidents/trace_recorder.hpp"
#include "controller/model/exemption_recovery.hpp"
#include "controller/model/model_recovery.hpp"
#include "controller/model/model_rollout.hpp"
#include "controller/model/switch_recovery.hpp"
#include "controller/tables/table_distributor.hpp"
#include "controller/tables/table_monitor.hpp"
#include "controller/tables/table_scheduler.hpp"
#include "controller/tables/telemetry_coverage.hpp"
#include "controller/tracking/episode_alarms.hpp"
#include "controller/tracking/ledger_reconciler.hpp"
#include "controller/tracking/target_tracker.hpp"
#include "controller/tracking/trip_recorder.hpp"
#include "controller/upgrade/upgrade_coordinator.hpp"
#include "scheme/protocol/envelope.hpp"
#include "scheme/protocol/node_clock.hpp"

namespace ras {

struct ControllerComponents {
  /// Moves the models, the settings, the table and the signers out of setup.
  ControllerComponents(ControllerSetup& setup, raft::StoredState stored, Duration monotonic,
                       TimePoint wall);
  ControllerComponents(const ControllerComponents&) = delete;
  ControllerComponents& operator=(const ControllerComponents&) = delete;

  const GridModel& get_model() const { return state.get_model(); }
  /// Whether the controller is caught up, and a committed version is within its life.
  bool is_armed(TimePoint now) const;
  void count_drops(DropCause cause, std::uint32_t count = 1);

  const std::shared_ptr<const GridModel> provisioned_model;
  const std::uint32_t index;
  const std::uint32_t controller_count;
  /// On the monotonic clock.
  const Duration started_at;
  /// What the next view will show.
  ControllerStatus status;
  /// Something has happened that the next fast tick must act on.
  bool is_tick_requested = false;

  // The objects that the structs in `uses` refer to.
  NodeClock clock;
  raft::Node raft_node;
  raft::Status consensus;
  ReplicatedState state;
  TelemetryStore telemetry;
  StateEstimator estimator{telemetry, state};
  Outbox outbox;
  std::shared_ptr<const AccountList> accounts = std::make_shared<const AccountList>();
  std::shared_ptr<const UpgradeStatus> upgrade_status = std::make_shared<const UpgradeStatus>();
  std::optional<std::uint64_t> command_count_at_cold_start;
  /// Each component copies its own subset.
  const ContextOf<uses::State, uses::Estimator, uses::Telemetry, uses::Consensus, uses::Clock,
                  uses::Output, uses::Accounts, uses::Upgrade, uses::ColdStart>
      context{{state},  {estimator}, {telemetry},      {index, consensus},           {clock},
              {outbox}, {accounts},  {upgrade_status}, {command_count_at_cold_start}};

  ArchiveQueue archive_queue;
  EventRegistry registry{context};
  TargetTracker tracker{context, registry};
  TripRecorder trip_recorder{context, registry};
  DetailsCache details_cache;
  MakeupPlanner makeup_planner{context, registry, details_cache};
  FieldMonitor field_monitor;
  LedgerReconciler reconciler{context, field_monitor, tracker};
  OpeningReports opening_reports;
  RestorationPlanner restorations;
  Endorser endorser;
  OrderDispatcher dispatcher{context, registry, restorations, details_cache, endorser, raft_node};
  TelemetryCoverage coverage{context};
  LeaseIssuer leases{context, field_monitor, raft_node};
  TableMonitor table_monitor{context, registry, details_cache};
  TableScheduler scheduler;
  TableDistributor distributor;
  CommandTracker command_tracker{context, registry, field_monitor, restorations, details_cache};
  RequestForwarder forwarder{context, registry};
  OverrideJournal override_journal{context, forwarder, raft_node};
  AccountExchange account_exchange{context, accounts, controller_count};
  EpisodeAlarms episode_alarms;
  MeterBalance meter_balance;
  DefaultMonitor default_monitor;
  ComputationFailures computation_failures;
  AlarmManager alarm_manager{context};
  UpgradeCoordinator upgrade{context,       upgrade_status,   registry,
                             field_monitor, controller_count, started_at};
  ModelRollout rollout;
  ModelRecovery model_recovery;
  ExemptionRecovery exemption_recovery{context};
  SwitchRecovery switch_recovery{context};
  TraceRecorder trace_recorder{context};
};

}  // namespace ras
