#include "history/history.hpp"

#include <algorithm>
#include <ranges>

namespace ras {
namespace {

/// The last element that satisfies the predicate, or null.
template <typename Pointers, typename Predicate>
auto find_last(const Pointers& pointers, Predicate predicate) {
  auto reversed = pointers | std::views::reverse;
  const auto match =
      std::ranges::find_if(reversed, [&](const auto& pointer) { return predicate(*pointer); });
  return match == reversed.end() ? nullptr : *match;
}

auto get_detection_order(const EventPointer& event) {
  return std::pair(event->record.detected_at, event->record.id);
}

}  // namespace

std::size_t History::insert_event(EventPointer event) {
  const EventId id = event->record.id;
  std::uint32_t& count = highest_counts[id.is_test ? 1 : 0][id.contingency];
  count = std::max(count, id.operation_count);
  const auto position =
      std::ranges::upper_bound(events, get_detection_order(event), {}, get_detection_order);
  const auto index = static_cast<std::size_t>(position - events.begin());
  events.insert(position, std::move(event));
  return index;
}

EventPointer History::find_event(const EventId& event) const {
  if (!is_covered(highest_counts[event.is_test ? 1 : 0],
                  {event.contingency, event.operation_count})) {
    return nullptr;
  }
  return find_last(events, [&](const StoredEvent& stored) { return stored.record.id == event; });
}

TablePointer History::find_table(const TableId& table) const {
  if (default_table->image.id == table) {
    return default_table;
  }
  const auto match = tables.find(table);
  return match == tables.end() ? nullptr : match->second;
}

TablePointer History::find_version(Version version) const {
  if (version == default_version) {
    return default_table;
  }
  return find_last(tables | std::views::values,
                   [&](const StoredTable& table) { return table.image.id.version == version; });
}

TablePointer History::find_newest_table() const {
  return find_active_table(no_deadline);
}

TablePointer History::find_active_table(TimePoint now) const {
  return find_last(tables | std::views::values, [&](const StoredTable& table) {
    return table.image.id.version != default_version && table.image.header.activation_time <= now;
  });
}

std::shared_ptr<const SettingsRevision> History::find_settings(std::uint64_t revision) const {
  return find_last(settings,
                   [&](const SettingsRevision& stored) { return stored.revision == revision; });
}

std::shared_ptr<const OperatorAction> History::find_action(std::string_view request_id) const {
  return find_last(actions,
                   [&](const OperatorAction& action) { return action.request_id == request_id; });
}

std::vector<EventPointer> History::find_episode(const EventId& event) const {
  const EventPointer member = find_event(event);
  std::vector<EventPointer> episode;
  if (!member) {
    return episode;
  }
  for (const EventPointer& stored : events | std::views::reverse) {
    if (stored->episode == member->episode) {
      episode.push_back(stored);
    }
    if (stored->record.id == member->episode) {
      break;
    }
  }
  std::ranges::reverse(episode);
  return episode;
}

std::vector<std::vector<EventPointer>> History::get_episodes(std::size_t max_count) const {
  std::vector<std::vector<EventPointer>> episodes;
  for (const EventPointer& stored : events | std::views::reverse) {
    if (stored->record.id.is_test) {
      continue;
    }
    if (episodes.empty() || episodes.back().back()->episode != stored->episode) {
      if (episodes.size() == max_count) {
        break;
      }
      episodes.emplace_back();
    }
    episodes.back().insert(episodes.back().begin(), stored);
  }
  std::ranges::reverse(episodes);
  return episodes;
}

}  // namespace ras
