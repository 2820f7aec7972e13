#pragma once

// The actuators that an event adds to the entry of the open events before it. One zone's section is
// enough to compute them. protocol/handover.hpp has the rest that a change of version can need.

#include <utility>

#include "scheme/protocol/episode.hpp"
#include "scheme/protocol/episode_balance.hpp"

namespace ras {

/// Replaces contingencies with those of the openings that no recovery has undone.
void list_contingencies(std::span<const EventRecord> events,
                        std::vector<ContingencyId>& contingencies);

/// The supply that the table counts for the event alone, in kW; negative for a recovery. full_kw is
/// the result for a loss of about the power that the rule assumes.
double estimate_lost_supply_kw(const ContingencyRule& rule, const EventRecord& event,
                               double full_kw);

/// The whole entry of the events, or of a single test, in ascending order.
std::vector<FeederId> list_entry_feeders(const ArmingTable& table,
                                         std::span<const EventRecord> events);

/// The units of that entry.
UnitSet list_entry_units(const ArmingTable& table, std::span<const EventRecord> events);

/// Returns nullptr if the node does not hold the table.
using TableFinder = std::function<const ArmingTable*(const TableId&)>;

/// Calls visit(earlier, count) for each version that the earlier events of the prefix used before
/// prefix.table, latest first. earlier is the prefix of the last event on that version, which is
/// the count-th of this prefix.
template <typename Visitor>
void visit_earlier_versions(const EventLog& log, const EventPrefix& prefix, const Visitor& visit) {
  TableId visited = prefix.table;
  for (std::size_t count = prefix.events.size() - 1; count > 0; --count) {
    const EventRecord& event = prefix.events[count - 1];
    const EventPrefix earlier = log.find_prefix(event);
    if (!event.is_disarmed && std::exchange(visited, earlier.table) != earlier.table) {
      visit(earlier, count);
    }
  }
}

class TargetSelector {
 public:
  /// Lets the selections run without allocating, for up to so many events and armed actuators.
  void reserve_buffers(std::size_t event_count, std::size_t feeder_count,
                       std::size_t unit_count = 0);
  /// See EpisodeBalance::set_witness_cutoff.
  void set_witness_cutoff(TimePoint time) { balance_.set_witness_cutoff(time); }
  /// What the last event adds to the entry, less what an open event has added on an earlier
  /// version. table is the content of prefix.table. The result is in ascending order, and is valid
  /// until the next call.
  const std::vector<FeederId>& select_targets(const EventLog& log, const EventPrefix& prefix,
                                              const ArmingTable& table,
                                              const TableFinder& find_table);
  /// The same for units. They have no top-up.
  const UnitSet& select_unit_targets(const EventLog& log, const EventPrefix& prefix,
                                     const ArmingTable& table, const TableFinder& find_table);
  /// Replaces entry with the result of list_entry_feeders or list_entry_units.
  void select_entry(const ArmingTable& table, std::span<const EventRecord> events,
                    std::vector<FeederId>& entry);
  void select_entry(const ArmingTable& table, std::span<const EventRecord> events, UnitSet& entry);
  /// Whether an earlier event in flight could withhold the last event's relief.
  bool may_lose_relief(const CommonSection& common, std::span<const EventRecord> events);
  /// The same, but only for a line: the frequency lets no loss of supply wait for that alone.
  bool is_relief_in_doubt(const CommonSection& common, std::span<const EventRecord> events);

 private:
  /// Id is FeederId or UnitId.
  template <typename Id>
  struct Buffers {
    std::vector<Id> earlier_entry;
    std::vector<Id> earlier_targets;
    std::vector<Id> targets;

    void reserve(std::size_t count);
  };

  /// balance_ has evaluated the events, with the result extent.
  void collect_entry(const ArmingTable& table, std::span<const EventRecord> events,
                     const EntryExtent& extent, std::vector<FeederId>& entry);
  void collect_entry(const ArmingTable& table, std::span<const EventRecord> events,
                     const EntryExtent& extent, UnitSet& entry) const;
  /// collect_entry without the table's cache.
  void collect_zone_entries(const ArmingTable& table, std::span<const EventRecord> events,
                            const EntryExtent& extent, std::vector<FeederId>& entry);
  /// Replaces added with what the last count of the events add to their entry.
  template <typename Id>
  void select_additions(const ArmingTable& table, std::span<const EventRecord> events,
                        std::size_t count, std::vector<Id>& earlier_entry, std::vector<Id>& added);
  template <typename Id>
  const std::vector<Id>& select_targets(const EventLog& log, const EventPrefix& prefix,
                                        const ArmingTable& table, const TableFinder& find_table,
                                        Buffers<Id>& buffers);

  EpisodeBalance balance_;
  std::vector<FeederId> zone_entry_;
  Buffers<FeederId> feeders_;
  Buffers<UnitId> units_;
};

}  // namespace ras
