#include "controller/state/migration.hpp"

#include "controller/state/feeder_set.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

/// Release 0.1 had no timing settings.
constexpr EpisodeTiming first_release_timing{10s, 2s, 400ms};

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

/// Release 0.1 identified the state that a plan had seen by the episode's last event and its number
/// of excluded and ordered feeders.
bool is_first_release_plan_current(const CommitMakeup& command, const History& history) {
  if (!command.order.event || !history.find_event(command.order.event->id)) {
    return false;
  }
  const std::vector<EventPointer> episode = history.find_episode(command.order.event->id);
  std::uint64_t feeder_count = 0;
  for (const EventPointer& event : episode) {
    feeder_count += event->excluded_feeders.size() + event->makeup_feeders.size();
  }
  return episode.back()->record.id == command.order.event->id &&
         feeder_count == command.expected_feeder_count;
}

}  // namespace

std::optional<LogCommand> migrate_command(const LogCommand& command, const History& history,
                                          TimePoint latest_order_at) {
  if (const auto* const commit = std::get_if<CommitTable>(&command);
      commit != nullptr && !commit->episode_timing) {
    CommitTable migrated = *commit;
    migrated.episode_timing = first_release_timing;
    return migrated;
  }
  if (const auto* const makeup = std::get_if<CommitMakeup>(&command);
      makeup != nullptr && !makeup->previous_order_at) {
    CommitMakeup migrated = *makeup;
    // No order is issued at no_deadline, so that plan is void.
    migrated.previous_order_at =
        is_first_release_plan_current(*makeup, history) ? latest_order_at : no_deadline;
    migrated.is_migrated = true;
    return migrated;
  }
  return std::nullopt;
}

bool migrate_episode(StoredEvent& event, const StoredEvent* previous, const History& history,
                     DecodedTableCache& decoded_tables) {
  if (!is_first_release_report(event.record)) {
    return false;
  }
  std::vector<EventRecord> prefix;
  PrefixEntry entry;
  if (previous != nullptr && previous->record.detected_at >= event.record.stored_episode_start) {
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
