#include "detector/event_stamper.hpp"

#include <algorithm>

#include "protocol/timing.hpp"

namespace ras {
namespace {

constexpr std::size_t max_settlement_count = 4;

/// The start of the period whose events the table leaves open. Covering part of an episode closes
/// none of it.
TimePoint get_open_since(const HeldTable* table, const EventLog& events, TimePoint detected_at) {
  constexpr Duration max_uncovered_age =
      timing::table_period + timing::snapshot_lead + timing::settling_time;
  const TimePoint covered_until =
      table != nullptr ? table->header.covered_until : detected_at - max_uncovered_age;
  const auto known = events.get_events();
  const auto later = std::ranges::upper_bound(known, detected_at, {}, &EventRecord::detected_at);
  if (later == known.begin() || table == nullptr || (later - 1)->detected_at >= covered_until) {
    return covered_until;
  }
  const auto previous_episode = events.find_prefix((later - 1)->id);
  const bool is_closed = std::ranges::all_of(previous_episode, [&](const EventRecord& event) {
    return is_covered(table->header.covered_counts, event.id);
  });
  return is_closed ? covered_until : std::min(covered_until, previous_episode.front().detected_at);
}

}  // namespace

void EventStamper::add_settlement(const Settlement& settlement) {
  settled_at_.try_emplace(settlement.table, settlement.settled_at);
  if (settled_at_.size() > max_settlement_count) {
    settled_at_.erase(settled_at_.begin());
  }
}

EventRecord EventStamper::stamp(const Detection& detection, const TableStore& tables,
                                const EventLog& events) const {
  const HeldTable* const table = tables.find_active(detection.detected_at);
  EventRecord event{.id = detection.id,
                    .detected_at = detection.detected_at,
                    .open_since = get_open_since(table, events, detection.detected_at),
                    .hold = timing::arrival_bound};
  if (table != nullptr && !has_outlived_table(event, table->id)) {
    event.pin = table->id;
    // The partner may not know of the uncovered event, and its copy would then win.
    if (event.open_since == table->header.covered_until) {
      event.hold = get_hold(*table, detection.detected_at);
    }
  }
  return event;
}

Duration EventStamper::get_hold(const HeldTable& table, TimePoint detected_at) const {
  const auto settlement = settled_at_.find(table.id);
  if (settlement == settled_at_.end() ||
      detected_at >= table.header.activation_time + timing::table_period) {
    return timing::arrival_bound;
  }
  const TimePoint unanimous_since = std::max(table.header.activation_time, settlement->second);
  return std::clamp(unanimous_since + timing::arrival_bound - detected_at, Duration{},
                    timing::arrival_bound);
}

}  // namespace ras
