#pragma once

// An immutable picture of one controller, for other threads to read.

#include "controller/feed_item.hpp"
#include "history/history.hpp"
#include "raft/node.hpp"

namespace ras {

struct ControllerStatus {
  std::uint32_t controller = 0;
  /// When the view was taken.
  TimePoint time{};
  /// Until consensus.is_caught_up, the history may be incomplete and must not be served.
  raft::Status consensus;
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
};

/// A substation or detector, as its heartbeats describe it.
struct NodeHealth {
  NodeId node;
  /// When a heartbeat last arrived on each plane; the epoch if none has.
  std::array<TimePoint, 2> heard_at{};
  bool is_silent = true;
  /// The latest one. newest_table gives the rollout of a version.
  Heartbeat heartbeat;

  bool has_alarm(FieldAlarm alarm) const {
    return (heartbeat.alarm_mask >> static_cast<unsigned>(alarm) & 1U) != 0;
  }
};

struct FieldHealth {
  std::vector<NodeHealth> substations;
  std::vector<NodeHealth> detectors;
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
  std::map<FeederId, TargetProgress> targets;
};

struct ControllerView {
  ControllerStatus status;
  // None of these is null.
  std::shared_ptr<const History> history;
  std::shared_ptr<const FieldHealth> field;
  /// The active alarms, in order of key.
  std::shared_ptr<const std::vector<Alarm>> alarms;
  /// The feeders that the scheme has opened and no restoration has closed, in ascending order.
  std::shared_ptr<const std::vector<FeederId>> shed_feeders;
  std::map<EventId, std::shared_ptr<const TrackedEvent>> tracked_events;
};

}  // namespace ras
