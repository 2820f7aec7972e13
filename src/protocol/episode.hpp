#pragma once

// Grouping of events into episodes, shared by every node.
//
// The grouping and each episode's version depend only on the set of event records, never on
// their order of arrival or on the tables that a node holds. Nodes that have heard the same
// copies therefore agree, and EventRecord::hold delays action until they have.

#include "protocol/messages.hpp"

namespace ras {

/// Combines two copies of one event: the newer pin wins, so any real one beats the default.
/// Commutative and idempotent.
EventRecord merge_copies(const EventRecord& first, const EventRecord& second);

/// Whether the record names only contingencies below the count, and not too many.
bool has_known_contingencies(const EventRecord& event, std::size_t contingency_count);

/// Real events in detection order.
class EventLog {
 public:
  /// Adds or merges a copy of an event that is not a test. Returns whether anything changed.
  bool add(const EventRecord& copy);
  /// The same for a copy received at time now. One that arrives after the trip deadline, as from
  /// a detector that was paused or cut off, does not alter a known event: trips have been made.
  bool add_received(const EventRecord& copy, TimePoint now);
  bool would_change(const EventRecord& copy, TimePoint now) const;
  const EventRecord* find(const EventId& event) const;

  /// The episode that contains the event, in detection order; empty for an unknown event. Its
  /// table is the pin of its first event. The span is valid until the next change.
  std::span<const EventRecord> find_episode(const EventId& event) const;
  /// The same up to and including the event.
  std::span<const EventRecord> find_prefix(const EventId& event) const;
  std::span<const EventRecord> get_events() const { return events_; }
  /// The start of the period that a table with this coverage leaves open: covered_until, or the
  /// start of the last episode before that time if the table's leader missed one of its events.
  TimePoint find_open_since(TimePoint covered_until, const OperationCounts& covered_counts) const;

  /// Lets count more events be added without allocating.
  void reserve_events(std::size_t count) { events_.reserve(events_.size() + count); }
  /// Removes the episodes whose last event was detected before the time.
  void erase_episodes_before(TimePoint time);

 private:
  /// The index one past the last event of the episode that starts at index begin.
  std::size_t find_episode_end(std::size_t begin) const;

  std::vector<EventRecord> events_;
};

/// Whether the event is too late for the episode's table, so that it and every later event of
/// the episode use the local default.
bool has_outlived_table(const EventRecord& event, const TableId& episode_table);

}  // namespace ras
