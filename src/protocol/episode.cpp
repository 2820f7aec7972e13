#include "protocol/episode.hpp"

#include <algorithm>

#include "protocol/timing.hpp"

namespace ras {
namespace {

auto get_detection_order(const EventRecord& event) {
  return std::pair(event.detected_at, event.id);
}

/// The highest wins. A copy that is not held must win, since a substation may have acted on it:
/// among equal real pins that is the one with the table's own open_since, which is the later.
/// An inferred pin loses to a detector's, which the nodes without its table follow too.
auto get_copy_order(const EventRecord& event) {
  const Duration open_since = event.open_since.time_since_epoch();
  const bool is_default = event.pin.version == default_version;
  return std::tuple(!is_default && !event.is_pin_inferred, event.pin,
                    is_default ? -open_since : open_since, -event.hold,
                    event.standing_contingencies);
}

}  // namespace

EventRecord merge_copies(const EventRecord& first, const EventRecord& second) {
  EventRecord merged = get_copy_order(second) > get_copy_order(first) ? second : first;
  merged.detected_at = std::min(first.detected_at, second.detected_at);
  return merged;
}

bool has_known_contingencies(const EventRecord& event, std::size_t contingency_count) {
  const auto is_known = [&](ContingencyId id) { return id < contingency_count; };
  return is_known(event.id.contingency) &&
         event.standing_contingencies.size() <= EventRecord::max_standing_count &&
         std::ranges::all_of(event.standing_contingencies, is_known);
}

bool EventLog::add(const EventRecord& copy) {
  EventRecord merged = copy;
  if (const EventRecord* const known = find(copy.id)) {
    merged = merge_copies(*known, copy);
    if (merged == *known) {
      return false;
    }
    events_.erase(events_.begin() + (known - events_.data()));
  }
  events_.insert(
      std::ranges::upper_bound(events_, get_detection_order(merged), {}, get_detection_order),
      merged);
  return true;
}

bool EventLog::add_received(const EventRecord& copy, TimePoint now) {
  return would_change(copy, now) && add(copy);
}

bool EventLog::would_change(const EventRecord& copy, TimePoint now) const {
  const EventRecord* const known = find(copy.id);
  return known == nullptr || (now <= known->detected_at + timing::trip_deadline &&
                              merge_copies(*known, copy) != *known);
}

const EventRecord* EventLog::find(const EventId& event) const {
  const auto record = std::ranges::find(events_.rbegin(), events_.rend(), event, &EventRecord::id);
  return record == events_.rend() ? nullptr : &*record;
}

std::size_t EventLog::find_episode_end(std::size_t begin) const {
  std::size_t end = begin + 1;
  while (end < events_.size() && events_[end - 1].detected_at >= events_[end].open_since) {
    ++end;
  }
  return end;
}

std::span<const EventRecord> EventLog::find_prefix(const EventId& event) const {
  const EventRecord* const last = find(event);
  if (last == nullptr) {
    return {};
  }
  const EventRecord* first = last;
  while (first != events_.data() && (first - 1)->detected_at >= first->open_since) {
    --first;
  }
  return {first, last + 1};
}

std::span<const EventRecord> EventLog::find_episode(const EventId& event) const {
  const auto prefix = find_prefix(event);
  if (prefix.empty()) {
    return {};
  }
  const std::size_t begin = prefix.data() - events_.data();
  return get_events().subspan(begin, find_episode_end(begin) - begin);
}

TimePoint EventLog::find_open_since(TimePoint covered_until,
                                    const OperationCounts& covered_counts) const {
  const auto later =
      std::ranges::lower_bound(events_, covered_until, {}, &EventRecord::detected_at);
  // An event that has outlived every table is part of the grid's state, heard of or not.
  if (later == events_.begin() || (later - 1)->detected_at < covered_until - timing::table_life) {
    return covered_until;
  }
  const auto prefix = find_prefix((later - 1)->id);
  const bool is_closed = std::ranges::all_of(
      prefix, [&](const EventRecord& event) { return is_covered(covered_counts, event.id); });
  return is_closed ? covered_until : prefix.front().detected_at;
}

void EventLog::erase_episodes_before(TimePoint time) {
  while (!events_.empty()) {
    const std::size_t end = find_episode_end(0);
    if (events_[end - 1].detected_at >= time) {
      return;
    }
    events_.erase(events_.begin(), events_.begin() + static_cast<std::ptrdiff_t>(end));
  }
}

bool has_outlived_table(const EventRecord& event, const TableId& episode_table) {
  return event.detected_at > episode_table.snapshot_time + timing::table_life;
}

}  // namespace ras
