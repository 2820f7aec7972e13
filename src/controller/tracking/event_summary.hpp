#pragma once

// Accounts of episodes and events, computed from a view on the reader's thread.

#include "controller/types/controller_view.hpp"

namespace ras {

struct EpisodeSummary {
  /// In detection order.
  std::vector<EventRecord> events;
  /// The table of the first event.
  TableId table;
  /// For the first event, the first two, and so on. The last is the episode's entry.
  std::vector<PrefixEntry> prefix_entries;
  // In ascending order. tripped_feeders includes make-up.
  std::vector<FeederId> tripped_feeders;
  std::vector<FeederId> excluded_feeders;
  std::vector<FeederId> makeup_feeders;
  /// Those of makeup_feeders that have a record of a failure, and no event.
  std::vector<FeederId> failed_replacements;
  double tripped_mw = 0;
  std::vector<CarriedEvent> carried_events;
  /// For each of events: the table's whole entry, with the carried events.
  std::vector<std::vector<FeederId>> whole_entries;
  double carried_mw = 0;
  /// With their recorded outputs. tripped_units includes the replacements.
  UnitOutputs tripped_units;
  UnitSet excluded_units;
  UnitSet makeup_units;
  /// Those whose trip from a table is stored with another version than its event's.
  std::set<ActuatorId> mixed_actuators;
  /// See StoredEvent::is_monitor_only. It holds for all of the events.
  bool is_monitor_only = false;
  /// What monitor-only substations would have opened.
  std::vector<FeederId> blocked_feeders;
  double blocked_mw = 0;
  UnitOutputs blocked_units;
};

/// episode is a result of History::find_episode or History::get_episodes, and not empty.
EpisodeSummary summarize_episode(std::span<const EventPointer> episode);

/// Each feeder's record in the episode: its opening if it has one, and otherwise its failure.
std::map<FeederId, StoredTrip> collect_episode_trips(std::span<const EventPointer> episode);

/// The same for each unit.
std::map<UnitId, StoredTrip> collect_unit_trips(std::span<const EventPointer> episode);

/// The openings that name no event, such as those of the under-frequency stages, from the episode's
/// first detection until 30 s after its last one, or until the next episode. episode is not empty.
std::vector<TripRecord> list_accompanying_trips(const History& history,
                                                std::span<const EventPointer> episode,
                                                TripOutcome outcome = TripOutcome::tripped);

/// The openings of unknown cause that were observed in that time, and those of the episode's
/// targets that can have happened then, while their substations were down.
std::vector<UncommandedOpening> list_unexplained_openings(const History& history,
                                                          std::span<const EventPointer> episode);

struct TargetTimeline {
  ActuatorId actuator;
  TargetStatus status = TargetStatus::unreachable;
  /// False for make-up, and for a trip from a substation's local default.
  bool is_in_entry = true;
  /// The committed record: command time, version, cause and MW.
  std::optional<StoredTrip> trip;
  /// When this controller first reported the target; absent once it no longer tracks the event.
  std::optional<TimePoint> reported_at;
};

struct EventSummary {
  EventRecord record;
  EventId episode;
  /// Whether a majority has committed the event.
  bool is_acknowledged = false;
  /// Empty until the event is acknowledged.
  PrefixEntry entry;
  /// The feeders that this event adds to its episode, in ascending order.
  std::vector<TargetTimeline> targets;
  /// TrackedEvent::confirmed_mw of a view without a quorum, whose history lacks recent trips.
  double confirmed_mw = 0;
  /// See StoredEvent::deferred_mw.
  double deferred_mw = 0;
  /// The part of entry.load_mw that the earlier events do not select.
  double added_entry_mw = 0;
  /// Whether a substation has stated that it used entry.table. Otherwise that is only derived.
  bool is_version_stated = false;
  /// The counterparts of targets and confirmed_mw.
  std::vector<TargetTimeline> unit_targets;
  double confirmed_unit_mw = 0;
  /// See StoredEvent::is_monitor_only.
  bool is_monitor_only = false;
};

/// Returns nullopt for an event that is neither stored nor tracked. Test events are included.
std::optional<EventSummary> summarize_event(const ControllerView& view, const EventId& event);

}  // namespace ras
