#pragma once

// An immutable picture of one controller, for other threads to read.

#include <algorithm>

#include "arming/estimation/grid_snapshot.hpp"
#include "controller/state/breaker_health.hpp"
#include "controller/state/history.hpp"
#include "controller/types/element_state.hpp"
#include "controller/types/ems_report.hpp"
#include "controller/types/feed_item.hpp"
#include "controller/types/live_measurements.hpp"
#include "controller/types/opening.hpp"
#include "controller/types/upgrade_status.hpp"
#include "raft/node.hpp"

namespace ras {

/// What a node needs, after its directory has been copied, to match the grid model in force.
enum class PendingStep : std::uint8_t { none, reload, restart };
inline constexpr std::array<std::string_view, 3> pending_step_names = {"none", "reload", "restart"};

struct ControllerStatus {
  std::uint32_t controller = 0;
  /// When the view was taken.
  TimePoint time{};
  TimePoint started_at{};
  /// Until consensus.is_caught_up, the history may be incomplete and must not be served.
  raft::Status consensus;
  /// The history may lack records: there is no leader, a read was not confirmed, or
  /// is_commit_blocked is set.
  bool is_stale = false;
  /// There is a leader, but for seconds too few disks have worked for it to commit.
  bool is_commit_blocked = false;
  /// The alarms that rest on not hearing a node are still withheld.
  bool is_starting = false;
  /// Caught up, with an active table within its life.
  bool is_armed = false;
  /// Some known event is not covered by the active table, so a restoration is refused.
  bool is_episode_open = false;
  std::uint64_t telemetry_datagram_count = 0;
  double telemetry_received_per_s = 0;
  /// The duration of this controller's latest table computation.
  Duration table_computation_time{};
  DropCounts drop_counts{};
  /// The datagrams that the host could not send.
  std::uint64_t send_failure_count = 0;
  /// From list_key_epochs.
  Bytes key_epochs;
  PendingStep pending_step = PendingStep::none;
  /// Some field node has not been heard, and the controller has not run long enough to call it
  /// silent.
  bool is_field_unknown = false;
  EmsStatus ems;
  /// See AccountExchange::has_lease.
  bool has_account_lease = true;

  bool is_current() const { return consensus.is_caught_up && !is_stale; }
};

/// One element at one detector.
struct ElementHealth {
  ElementStatus status;
  /// What the element's substation measures, once that has contradicted the relays for a while.
  std::optional<float> contradicting_mw;
  TimePoint contradicted_since = no_deadline;
  /// What the other detector of the site reads, once that has differed for a while.
  std::optional<float> partner_mw;
  TimePoint differs_since = no_deadline;
};

/// A substation or detector, as its heartbeats describe it.
struct NodeHealth {
  NodeId node;
  /// When a heartbeat last arrived on each plane; the epoch if none has.
  std::array<TimePoint, 2> heard_at{};
  bool is_silent = true;
  /// The latest one. newest_table gives the rollout of a version.
  Heartbeat heartbeat;
  /// Of a detector. alarms/detection_health.hpp gives the state of each contingency.
  std::map<ContingencyId, ElementHealth> elements;
  bool is_retired = false;
  /// Implies is_retired: the substation is in service, with no node.
  bool is_ems_only = false;
  PendingStep pending_step = PendingStep::none;

  bool has_alarm(FieldAlarm alarm) const {
    return (heartbeat.alarm_mask >> static_cast<unsigned>(alarm) & 1U) != 0;
  }
};

struct FieldHealth {
  std::vector<NodeHealth> substations;
  std::vector<NodeHealth> detectors;
  /// By contingency.
  std::vector<ElementState> element_states;
  BreakerFailures breaker_failures;

  bool has_silent_node() const {
    const auto is_silent = [](const NodeHealth& node) {
      return node.is_silent && !node.is_retired;
    };
    return std::ranges::any_of(detectors, is_silent) || std::ranges::any_of(substations, is_silent);
  }
};

/// What this controller has reported about one target.
struct TargetProgress {
  /// Absent until the first report.
  std::optional<TargetStatus> status;
  TimePoint first_reported_at{};
};

/// A recent event as this controller follows it, committed or not.
struct TrackedEvent {
  EventRecord record;
  TimePoint heard_at{};
  std::map<ActuatorId, TargetProgress> targets;
  /// The load of the trips that substations have confirmed, committed or not.
  double confirmed_mw = 0;
  /// When each confirmed trip was commanded.
  std::map<ActuatorId, TimePoint> command_times;
  /// As confirmed_mw, for the output of units.
  double confirmed_unit_mw = 0;
};

struct ControllerView {
  ControllerStatus status;
  // None of these is null.
  std::shared_ptr<const History> history;
  std::shared_ptr<const FieldHealth> field;
  /// The active alarms, in order of key.
  std::shared_ptr<const std::vector<Alarm>> alarms;
  /// The feeders that the scheme has opened and that are still open, in ascending order.
  std::shared_ptr<const std::vector<FeederId>> shed_feeders;
  /// The targets at silent substations that may or may not have opened, in ascending order.
  std::vector<FeederId> unconfirmed_feeders;
  /// Those of shed_feeders that close only on an operator's confirmation, in ascending order.
  std::vector<BreakerOpening> unproven_openings;
  /// See StandingOrders::shed_revision.
  std::uint64_t shed_revision = 0;
  std::map<EventId, std::shared_ptr<const TrackedEvent>> tracked_events;
  /// The grid as this controller last saw it for a table; null before the first.
  std::shared_ptr<const GridSnapshot> grid_snapshot;
  /// See uses::Accounts.
  std::shared_ptr<const AccountList> accounts = std::make_shared<const AccountList>();
  std::shared_ptr<const UpgradeStatus> upgrade = std::make_shared<const UpgradeStatus>();
  /// From OpeningEstimator::list_openings. Never null.
  std::shared_ptr<const std::vector<Opening>> openings =
      std::make_shared<const std::vector<Opening>>();
  /// Null unless an overload needs the operator.
  std::shared_ptr<const ReliefProposal> relief_proposal;
  /// From OpeningEstimator::list_tripped_units.
  std::map<UnitId, TripRecord> tripped_units;
  /// Null before the first frame.
  std::shared_ptr<const LiveMeasurements> measurements;
  /// The feeders and units that the replicated state has as open by a trip, in ascending order.
  /// Unlike shed_feeders, it depends on no telemetry. Never null.
  std::shared_ptr<const std::vector<ActuatorId>> unclosed_actuators =
      std::make_shared<const std::vector<ActuatorId>>();
  /// See RestorationPlanner::get_pickup_bounds_mw.
  std::shared_ptr<const std::vector<double>> pickup_bounds_mw;
};

}  // namespace ras
