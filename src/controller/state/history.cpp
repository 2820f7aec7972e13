#include "controller/state/history.hpp"

#include <algorithm>
#include <ranges>

#include "controller/state/migration.hpp"
#include "controller/state/statements.hpp"
#include "scheme/protocol/event_time.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// The events are not ordered by their signed times, so a search by those covers only the latest.
constexpr std::size_t signed_time_search_count = 256;

/// The last element that satisfies the predicate, or null.
template <typename Pointers, typename Predicate>
auto find_last(const Pointers& pointers, Predicate predicate) {
  auto reversed = pointers | std::views::reverse;
  const auto match =
      std::ranges::find_if(reversed, [&](const auto& pointer) { return predicate(*pointer); });
  return match == reversed.end() ? nullptr : *match;
}

auto get_detection_order(const EventPointer& event) {
  return std::tuple(!event->precedes_time_step, event->record.detected_at, event->record.id);
}

/// Of the first event, within table_life from the time, that has a confirmed trip on a real
/// version. The local default counts only for an event at exactly that time.
std::optional<Version> find_next_used_version(std::span<const EventPointer> events, TimePoint time,
                                              Duration table_life) {
  for (auto event = std::ranges::lower_bound(events, time, {}, &StoredEvent::get_comparable_time);
       event != events.end() && (*event)->record.detected_at <= time + table_life; ++event) {
    const std::optional<Version> version = (*event)->used_version;
    if (version && (version != default_version || (*event)->record.detected_at == time)) {
      return version;
    }
  }
  return std::nullopt;
}

}  // namespace

std::size_t History::insert_event(EventPointer event) {
  const EventId added = event->record.id;
  std::uint32_t& count = highest_counts[added.is_test ? 1 : 0][added.contingency];
  count = std::max(count, added.sequence);
  const auto position =
      std::ranges::upper_bound(events, get_detection_order(event), {}, get_detection_order);
  const auto index = static_cast<std::size_t>(position - events.begin());
  events.insert(position, std::move(event));
  return index;
}

EventPointer History::find_event(const EventId& event) const {
  if (!is_covered(highest_counts[event.is_test ? 1 : 0], {event.contingency, event.sequence})) {
    return nullptr;
  }
  return find_last(events, [&](const StoredEvent& stored) { return stored.record.id == event; });
}

EventPointer History::find_alias(const EventId& alias) const {
  return find_last(events, [&](const StoredEvent& stored) {
    return std::ranges::any_of(
        stored.reports, [&](const StoredReport& report) { return report.record.id == alias; });
  });
}

EventPointer History::find_loss(const EventRecord& report) const {
  // In wire format 2 the sequence was the relay's operation count, and identified the loss.
  if (report.id.is_test || is_first_release_report(report)) {
    return find_event(report.id);
  }
  const auto get_time = [](const EventPointer& event) { return event->get_comparable_time(); };
  for (auto event =
           std::ranges::lower_bound(events, report.detected_at - timing::loss_window, {}, get_time);
       event != events.end() && get_time(*event) <= report.detected_at + timing::loss_window;
       ++event) {
    if (is_same_loss((*event)->record, report)) {
      return *event;
    }
  }
  return find_last(
      std::span(events).last(std::min(events.size(), signed_time_search_count)),
      [&](const StoredEvent& stored) { return has_same_signed_time(stored.record, report); });
}

EventLog History::make_event_log() const {
  return EventLog([this](TimePoint detected_at) { return find_substitute_table(detected_at); },
                  episode_timing);
}

TableId History::find_substitute_table(TimePoint detected_at) const {
  TablePointer table = find_active_table(detected_at);
  // A version can be committed after its activation time, or never reach the field.
  if (const auto used = find_next_used_version(events, detected_at, episode_timing.table_life);
      table && used && *used < table->image.id.version) {
    table = *used == default_version ? nullptr : find_version(*used);
  }
  return table ? table->image.id : TableId{};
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

bool History::was_monitor_only(TimePoint time) const {
  if (switch_changes.empty()) {
    return false;
  }
  // A fast clock can have dated a change. It is in force from its commit, and for any table that
  // carries it.
  const TablePointer active = find_active_table(time);
  for (const auto& [position, attribution] : switch_changes | std::views::reverse) {
    if (std::min(position.changed_at, attribution.time) <= time ||
        (active && position <= active->image.header.output_switch)) {
      return position.is_monitor_only;
    }
  }
  return false;
}

Version History::get_newest_version() const {
  return tables.empty() ? default_version : tables.rbegin()->first.version;
}

TablePointer History::find_default_table(const EventRecord& report) const {
  if (const EventPointer stored = find_loss(report)) {
    if (const auto stated = find_stated_default(*stored)) {
      return find_table(*stated);
    }
  }
  if (report.table.version == default_version && report.table != TableId{}) {
    return find_table(report.table);
  }
  const auto is_earlier_default = [&](const StoredTable& table) {
    return table.image.id.version == default_version &&
           table.image.id.snapshot_time <= report.detected_at;
  };
  const TablePointer replaced = find_last(tables | std::views::values, is_earlier_default);
  return replaced && !is_earlier_default(*default_table) ? replaced : default_table;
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

ModelPointer History::find_model(std::uint64_t revision) const {
  const auto model = std::ranges::find(models, revision, &ModelRevision::revision);
  return model == models.end() ? nullptr : *model;
}

ModelPointer History::get_settings_model(std::uint64_t settings_revision) const {
  const auto next =
      std::ranges::upper_bound(models, settings_revision, {}, &ModelRevision::settings_revision);
  const ModelPointer& model = *std::prev(next);
  return next == models.end() || (*next)->revision == model->revision + 1 ? model : *next;
}

std::shared_ptr<const OperatorAction> History::find_action(std::string_view request_id) const {
  return find_last(actions,
                   [&](const OperatorAction& action) { return action.request_id == request_id; });
}

std::shared_ptr<const OperatorAction> History::find_command(std::uint64_t command_id) const {
  return find_last(actions, [&](const OperatorAction& action) {
    return action.field_command && action.field_command->id == command_id;
  });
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
  // During a revision, the event that names the episode can already follow its members.
  if (episode.empty()) {
    episode.push_back(member);
  }
  std::ranges::reverse(episode);
  return episode;
}

std::vector<std::vector<EventPointer>> History::get_episodes(std::size_t max_count) const {
  std::vector<std::vector<EventPointer>> episodes;
  // The indices of those whose first event is still to come. A late event can lie within another
  // event's episode.
  std::map<EventId, std::size_t> incomplete;
  for (const EventPointer& stored : events | std::views::reverse) {
    if (episodes.size() == max_count && incomplete.empty()) {
      break;
    }
    if (stored->record.id.is_test ||
        (episodes.size() == max_count && !incomplete.contains(stored->episode))) {
      continue;
    }
    const auto [position, is_new] = incomplete.try_emplace(stored->episode, episodes.size());
    std::vector<EventPointer>& episode =
        is_new ? episodes.emplace_back() : episodes[position->second];
    episode.insert(episode.begin(), stored);
    if (stored->record.id == stored->episode) {
      incomplete.erase(position);
    }
  }
  std::ranges::reverse(episodes);
  return episodes;
}

}  // namespace ras
