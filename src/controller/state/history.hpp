#pragma once

#include <array>
#include <deque>

#include "controller/state/ended_sessions.hpp"
#include "controller/state/expired_model.hpp"
#include "controller/state/loop_action.hpp"
#include "controller/state/model_revision.hpp"
#include "controller/state/records.hpp"
#include "controller/state/trace_records.hpp"
#include "scheme/protocol/episode.hpp"

namespace ras {

/// The readable part of the replicated state. A copy shares every record, so it is cheap, and
/// other threads may read it while the original changes.
struct History {
  /// Real and test events, in detection order. Only insert_event may add one.
  std::vector<EventPointer> events;
  /// The trips that name no event, oldest first.
  std::shared_ptr<const std::vector<TripRecord>> other_trips =
      std::make_shared<const std::vector<TripRecord>>();
  /// The recent versions, and the tables of retained episodes; oldest first.
  std::map<TableId, TablePointer> tables;
  TablePointer default_table;
  /// Oldest first and never empty; the last is in force.
  std::deque<std::shared_ptr<const SettingsRevision>> settings;
  std::deque<std::shared_ptr<const OperatorAction>> actions;
  /// Of the events that were inserted, indexed by is_test. Every confirmation looks up its event
  /// before that is stored, which must not cost a search of the whole history.
  std::array<OperationCounts, 2> highest_counts;
  /// Revision 0, then the latest ones; never empty. The last is in force.
  std::deque<ModelPointer> models;
  std::shared_ptr<const EndedSessions> ended_sessions = std::make_shared<const EndedSessions>();
  /// See raft::HistoryId. It is 0 until a version has been committed.
  std::uint64_t id = 0;
  /// The current and recent ones, in the order of their start.
  std::vector<DetectorSilence> silences;
  /// The revisions between 0 and the next in models, oldest first.
  std::vector<std::shared_ptr<const ExpiredModel>> expired_models;
  /// Of the newest version's leader, so that a replay of the log gives the same records after the
  /// configuration has changed.
  EpisodeTiming episode_timing;
  /// It never falls. At level_0 a command must have the effect that the previous release gives it.
  FormatLevel format_level = FormatLevel::level_0;
  /// Of the HoldUpgrade in force.
  std::optional<Attribution> upgrade_hold;
  /// In the order of UncommandedOpening::opened_at, and then of the actuators.
  std::shared_ptr<const std::vector<StoredOpening>> uncommanded_openings =
      std::make_shared<const std::vector<StoredOpening>>();
  /// Oldest first. Their trips are among other_trips.
  std::deque<std::shared_ptr<const LoopAction>> loop_actions;
  /// The latest changes of the monitor-only switch, oldest first.
  std::vector<SwitchChange> switch_changes;
  /// Both are in the order of their commits, and empty below format level 1.
  std::shared_ptr<const TraceSegments> traces = std::make_shared<const TraceSegments>();
  std::shared_ptr<const std::vector<Closing>> closings =
      std::make_shared<const std::vector<Closing>>();

  /// Returns the event's index in events.
  std::size_t insert_event(EventPointer event);

  // Each of these returns null if nothing matches.
  EventPointer find_event(const EventId& event) const;
  /// The latest event of which a detector has given a report that ID.
  EventPointer find_alias(const EventId& alias) const;
  /// The event of the report's loss, whatever its sequence, or that of its test.
  EventPointer find_loss(const EventRecord& report) const;
  TablePointer find_table(const TableId& table) const;
  /// Version 0 is the current local default.
  TablePointer find_version(Version version) const;
  TablePointer find_newest_table() const;
  /// The local default that the substations have stated for the report's loss, or else that the
  /// report names. If it names none, the one in force at its detection.
  TablePointer find_default_table(const EventRecord& report) const;
  /// The newest table whose activation time has passed. It may have outlived timing::table_life.
  TablePointer find_active_table(TimePoint now) const;
  std::shared_ptr<const SettingsRevision> find_settings(std::uint64_t revision) const;
  ModelPointer find_model(std::uint64_t revision) const;
  std::shared_ptr<const OperatorAction> find_action(std::string_view request_id) const;
  std::shared_ptr<const OperatorAction> find_command(std::uint64_t command_id) const;

  OutputSwitch get_output_switch() const {
    return switch_changes.empty() ? OutputSwitch{} : switch_changes.back().position;
  }
  bool is_monitor_only() const { return get_output_switch().is_monitor_only; }
  bool was_monitor_only(TimePoint time) const;

  /// 0 if there is none.
  Version get_newest_version() const;
  /// The model that a revision of the settings is for. If that is no longer stored, this is its
  /// earliest stored successor.
  ModelPointer get_settings_model(std::uint64_t settings_revision) const;

  /// For a report that names no table: the version that was active, or an older one that the trips
  /// show to have been in use.
  TableId find_substitute_table(TimePoint detected_at) const;
  /// An empty log that uses find_substitute_table. It refers to this object.
  EventLog make_event_log() const;

  /// The events of the episode that contains the event, in detection order; empty if unknown.
  std::vector<EventPointer> find_episode(const EventId& event) const;
  /// The latest episodes of real events, oldest first.
  std::vector<std::vector<EventPointer>> get_episodes(std::size_t max_count = SIZE_MAX) const;

  RAS_FIELDS(events, other_trips, tables, default_table, settings, actions, models, ended_sessions,
             id, silences, expired_models, episode_timing, format_level, upgrade_hold,
             uncommanded_openings, loop_actions, switch_changes, traces, closings)
};

}  // namespace ras
