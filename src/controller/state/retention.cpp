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

/// Adds the tables of the real events, or of the tests, newest first, up to max_bytes.
void add_event_tables(const History& history, bool is_test, std::size_t max_bytes,
                      std::set<TableId>& kept) {
  std::size_t bytes = 0;
  for (const EventPointer& event : history.events | std::views::reverse) {
    const auto table = event->record.id.is_test == is_test ? history.tables.find(event->entry.table)
                                                           : history.tables.end();
    if (table != history.tables.end() && kept.insert(table->first).second) {
      bytes += get_size_bytes(*table->second);
    }
    if (bytes >= max_bytes) {
      break;
    }
  }
}

/// Adds the newest versions, or the local defaults that were replaced last.
void add_recent_tables(const History& history, bool is_default, const RetentionLimits& limits,
                       std::set<TableId>& kept) {
  const std::size_t max_count =
      limits.recent_table_count * (is_default ? 1 : max_recent_table_factor);
  std::size_t count = 0;
  std::size_t bytes = 0;
  for (const auto& [id, table] : history.tables | std::views::reverse) {
    if ((id.version == default_version) != is_default) {
      continue;
    }
    bytes += get_size_bytes(*table);
    ++count;
    if (count > max_count ||
        (count > limits.recent_table_count && bytes > limits.recent_table_bytes)) {
      break;
    }
    kept.insert(id);
    // A node that was cut off after this version still holds its local default.
    kept.insert(table->image.header.default_table);
  }
}

void prune_tables(History& history, const RetentionLimits& limits) {
  std::set<TableId> kept;
  add_event_tables(history, /*is_test=*/false, limits.episode_table_bytes, kept);
  add_event_tables(history, /*is_test=*/true, limits.test_table_bytes, kept);
  add_recent_tables(history, /*is_default=*/false, limits, kept);
  add_recent_tables(history, /*is_default=*/true, limits, kept);
  std::erase_if(history.tables, [&](const auto& table) { return !kept.contains(table.first); });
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
