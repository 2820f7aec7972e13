#include "controller/state/released_episode.hpp"

#include "controller/state/feeder_set.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

/// The records of the event's episode, up to and including its own.
std::vector<EventRecord> list_prefix(const History& history, const EventId& event) {
  std::vector<EventRecord> prefix;
  for (const EventPointer& stored : history.find_episode(event)) {
    if (prefix.emplace_back(stored->record).id == event) {
      break;
    }
  }
  return prefix;
}

bool uses_default(std::span<const EventRecord> prefix, const ComputedTable* table) {
  const TableId& id = prefix.front().table;
  return id.version == default_version ||
         prefix.back().detected_at > id.snapshot_time + first_release_timing.table_life ||
         (table != nullptr && std::ranges::any_of(prefix, [&](const EventRecord& event) {
            return get_contingency_state(table->table.common, event.id.contingency) ==
                   ContingencyState::out_of_service;
          }));
}

std::vector<ContingencyId> list_entry_contingencies(std::span<const EventRecord> prefix,
                                                    bool is_default) {
  std::vector<ContingencyId> contingencies;
  for (const EventRecord& event : prefix) {
    const auto& standing = event.stored_standing_contingencies;
    for (const ContingencyId id : standing) {
      if (is_default && std::ranges::count(contingencies, id) < std::ranges::count(standing, id)) {
        contingencies.push_back(id);
      }
    }
    contingencies.push_back(event.id.contingency);
  }
  return contingencies;
}

}  // namespace

bool assign_released_episode(StoredEvent& event, const StoredEvent* previous,
                             const History& history, DecodedTableCache& decoded_tables) {
  const TimePoint episode_start = event.record.stored_episode_start;
  if (episode_start == TimePoint{}) {
    return false;
  }
  std::vector<EventRecord> prefix;
  PrefixEntry entry;
  if (previous != nullptr && previous->record.detected_at >= episode_start) {
    prefix = list_prefix(history, previous->record.id);
    entry = previous->entry;
  }
  prefix.push_back(event.record);
  entry.table = prefix.front().table;
  const TablePointer stored = history.find_table(entry.table);
  auto table = stored ? decoded_tables.get_table(*stored) : nullptr;
  const bool is_default = uses_default(prefix, table.get());
  if (is_default) {
    entry.table = history.default_table->image.id;
    table = decoded_tables.get_table(*history.default_table);
    if (table->local_default) {
      return false;
    }
  }
  entry.is_known = table != nullptr;
  if (table) {
    const std::vector<FeederId> added = subtract_feeders(
        get_entry(table->table, list_entry_contingencies(prefix, is_default)), entry.feeders);
    entry.feeders = unite_feeders(entry.feeders, added);
    entry.load_mw += get_total_mw(table->details, added);
  }
  event.episode = prefix.front().id;
  event.entry = std::move(entry);
  return true;
}

}  // namespace ras
