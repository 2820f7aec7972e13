#include "controller/state/retention.hpp"

#include <ranges>
#include <set>

namespace ras {
namespace {

/// Bounds the count that RetentionLimits::recent_table_bytes allows on a small grid.
constexpr std::size_t max_recent_table_factor = 8;
/// Spans the time until a silence is noticed, and the life of a version.
constexpr Version held_version_count = 9;
/// A detector that has returned repeats its reports within this many versions.
constexpr Version silence_grace_version_count = 16;

/// Returns the removed elements.
template <typename Sequence>
auto keep_last(Sequence& sequence, std::size_t count) {
  const auto end = sequence.end() - static_cast<std::ptrdiff_t>(std::min(count, sequence.size()));
  std::vector<typename Sequence::value_type> removed(sequence.begin(), end);
  sequence.erase(sequence.begin(), end);
  return removed;
}

/// As keep_last, for a list that other threads may be reading.
template <typename Record>
std::vector<Record> keep_last_shared(std::shared_ptr<const std::vector<Record>>& records,
                                     std::size_t count) {
  if (records->size() <= count) {
    return {};
  }
  const auto kept = std::make_shared<std::vector<Record>>(*records);
  records = kept;
  return keep_last(*kept, count);
}

std::size_t get_size_bytes(const StoredTable& table) {
  std::size_t size = table.image.common.size() + table.details.size();
  for (const Bytes& zone : table.image.zones) {
    size += zone.size();
  }
  return size;
}

std::size_t count_feeder_records(const StoredEvent& event) {
  return event.trips.size() + event.entry.feeders.size() + event.unit_trips.size() +
         event.entry.units.size();
}

std::vector<EventPointer> prune_events(History& history, const RetentionLimits& limits) {
  std::size_t event_count = 0;
  std::size_t record_count = 0;
  for (const EventPointer& event : history.events | std::views::reverse) {
    ++event_count;
    record_count += count_feeder_records(*event);
    const bool starts_episode = event->episode == event->record.id && !event->record.id.is_test;
    // Test events alone never start an episode, so twice the limit holds in any case.
    if ((starts_episode &&
         (event_count >= limits.event_count || record_count >= limits.feeder_record_count)) ||
        event_count >= 2 * limits.event_count || record_count >= 2 * limits.feeder_record_count) {
      break;
    }
  }
  return keep_last(history.events, event_count);
}

/// The first revision that equals both of its neighbours, as after a ModelRecovery. No record needs
/// it: its successor serves for its tables, and its predecessor for its names and settings.
auto find_repeated_model(const std::deque<ModelPointer>& models) {
  for (auto model = models.begin() + 1; model + 1 != models.end(); ++model) {
    if (model[-1]->content == model[0]->content && model[0]->content == model[1]->content) {
      return model;
    }
  }
  return models.end();
}

std::vector<ModelPointer> prune_models(History& history, const RetentionLimits& limits) {
  std::vector<ModelPointer> removed;
  auto& models = history.models;
  while (models.size() > limits.model_revision_count + 1) {
    if (const auto repeated = find_repeated_model(models); repeated != models.end()) {
      removed.push_back(*repeated);
      models.erase(repeated);
      continue;
    }
    history.expired_models.push_back(
        std::make_shared<const ExpiredModel>(make_expired_model(*models[1], *models[2]->grid)));
    removed.push_back(models[1]);
    models.erase(models.begin() + 1);
  }
  return removed;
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

void add_silence_tables(const History& history, std::size_t max_bytes, std::set<TableId>& kept) {
  std::size_t bytes = 0;
  for (const DetectorSilence& silence : history.silences | std::views::reverse) {
    const Version first =
        std::max(silence.first_version, held_version_count + 1) - held_version_count;
    for (auto table = history.tables.lower_bound({.version = first});
         table != history.tables.end() && table->first.version < silence.first_version; ++table) {
      bytes += kept.insert(table->first).second ? get_size_bytes(*table->second) : 0;
      kept.insert(table->second->image.header.default_table);
    }
    if (bytes >= max_bytes) {
      break;
    }
  }
}

void prune_tables(History& history, const RetentionLimits& limits) {
  std::set<TableId> kept;
  add_event_tables(history, /*is_test=*/false, limits.episode_table_bytes, kept);
  add_event_tables(history, /*is_test=*/true, limits.test_table_bytes, kept);
  add_recent_tables(history, /*is_default=*/false, limits, kept);
  add_recent_tables(history, /*is_default=*/true, limits, kept);
  add_silence_tables(history, limits.silence_table_bytes, kept);
  std::erase_if(history.tables, [&](const auto& table) { return !kept.contains(table.first); });
}

}  // namespace

void record_silences(History& history, std::span<const std::uint32_t> silent_detectors) {
  const Version version = history.get_newest_version();
  const Version previous = history.tables.size() > 1
                               ? std::next(history.tables.rbegin())->first.version
                               : default_version;
  std::set<std::uint32_t> starting(silent_detectors.begin(), silent_detectors.end());
  for (DetectorSilence& silence : history.silences) {
    if (silence.last_version == previous && starting.erase(silence.detector) > 0) {
      silence.last_version = version;
    }
  }
  std::erase_if(history.silences, [&](const DetectorSilence& silence) {
    return silence.last_version + silence_grace_version_count < version;
  });
  for (const std::uint32_t detector : starting) {
    history.silences.push_back({detector, version, version});
  }
}

std::vector<std::string_view> list_full_record_kinds(const History& history,
                                                     const RetentionLimits& limits) {
  const auto is_full = [](std::size_t count, std::size_t limit) { return 10 * count >= 9 * limit; };
  std::size_t record_count = 0;
  for (const EventPointer& event : history.events) {
    record_count += count_feeder_records(*event);
  }
  std::vector<std::string_view> kinds;
  for (const auto& [kind, is_kind_full] :
       {std::pair{"events", is_full(history.events.size(), limits.event_count) ||
                                is_full(record_count, limits.feeder_record_count)},
        {"trips",
         is_full(std::max(history.other_trips->size(), history.uncommanded_openings->size()),
                 limits.other_trip_count)},
        {"settings", is_full(history.settings.size(), limits.settings_revision_count)},
        {"models", is_full(history.models.size() - 1, limits.model_revision_count)},
        {"actions", is_full(history.actions.size(), limits.action_count)}}) {
    if (is_kind_full) {
      kinds.emplace_back(kind);
    }
  }
  return kinds;
}

ExpiredRecords apply_retention(History& history, const RetentionLimits& limits) {
  ExpiredRecords expired;
  expired.events = prune_events(history, limits);
  prune_tables(history, limits);
  expired.models = prune_models(history, limits);
  expired.settings = keep_last(history.settings, limits.settings_revision_count);
  expired.actions = keep_last(history.actions, limits.action_count);
  expired.other_trips = keep_last_shared(history.other_trips, limits.other_trip_count);
  expired.uncommanded_openings =
      keep_last_shared(history.uncommanded_openings, limits.other_trip_count);
  expired.closings = keep_last_shared(history.closings, limits.closing_count);
  return expired;
}

}  // namespace ras
