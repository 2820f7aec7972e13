#include "controller/state/retention.hpp"

#include <ranges>
#include <set>

namespace ras {
namespace {

/// Bounds the count that RetentionLimits::recent_table_bytes allows on a small grid.
constexpr std::size_t max_recent_table_factor = 8;

template <typename Sequence>
void keep_last(Sequence& sequence, std::size_t count) {
  if (sequence.size() > count) {
    sequence.erase(sequence.begin(), sequence.end() - static_cast<std::ptrdiff_t>(count));
  }
}

std::size_t get_size_bytes(const StoredTable& table) {
  std::size_t size = table.image.common.size() + table.details.size();
  for (const Bytes& zone : table.image.zones) {
    size += zone.size();
  }
  return size;
}

void prune_events(History& history, const RetentionLimits& limits) {
  std::size_t event_count = 0;
  std::size_t record_count = 0;
  for (const EventPointer& event : history.events | std::views::reverse) {
    ++event_count;
    record_count += event->trips.size() + event->entry.feeders.size();
    const bool starts_episode = event->episode == event->record.id && !event->record.id.is_test;
    // Test events alone never start an episode, so twice the limit holds in any case.
    if ((starts_episode &&
         (event_count >= limits.event_count || record_count >= limits.feeder_record_count)) ||
        event_count >= 2 * limits.event_count || record_count >= 2 * limits.feeder_record_count) {
      break;
    }
  }
  keep_last(history.events, event_count);
}

/// Settings cannot be restored without their model, so they go with it.
void prune_models(History& history, const RetentionLimits& limits) {
  while (history.models.size() > limits.model_revision_count + 1) {
    const ModelPointer oldest = *history.models.erase(history.models.begin() + 1);
    std::erase_if(history.settings, [&](const auto& settings) {
      return settings->revision < oldest->settings_revision;
    });
  }
}

void prune_tables(History& history, const RetentionLimits& limits) {
  std::set<TableId> used;
  std::size_t used_bytes = 0;
  for (const EventPointer& event : history.events | std::views::reverse) {
    const auto table = history.tables.find(event->entry.table);
    if (table != history.tables.end() && used.insert(table->first).second) {
      used_bytes += get_size_bytes(*table->second);
    }
    if (used_bytes >= limits.episode_table_bytes) {
      break;
    }
  }
  std::size_t recent_count = 0;
  for (std::size_t bytes = 0; const auto& [id, table] : history.tables | std::views::reverse) {
    bytes += get_size_bytes(*table);
    if (recent_count >= limits.recent_table_count &&
        (bytes > limits.recent_table_bytes ||
         recent_count >= max_recent_table_factor * limits.recent_table_count)) {
      break;
    }
    ++recent_count;
  }
  std::size_t remaining_count = history.tables.size();
  std::erase_if(history.tables, [&](const auto& table) {
    return remaining_count-- > recent_count && !used.contains(table.first);
  });
}

}  // namespace

void apply_retention(History& history, const RetentionLimits& limits) {
  prune_events(history, limits);
  prune_tables(history, limits);
  prune_models(history, limits);
  keep_last(history.settings, limits.settings_revision_count);
  keep_last(history.actions, limits.action_count);
  if (history.other_trips->size() > limits.other_trip_count) {
    auto trips = *history.other_trips;
    keep_last(trips, limits.other_trip_count);
    history.other_trips = std::make_shared<const std::vector<TripRecord>>(std::move(trips));
  }
}

}  // namespace ras
