#include "detector/event_stamper.hpp"

#include <algorithm>

#include "protocol/timing.hpp"

namespace ras {
namespace {

constexpr std::size_t max_settlement_count = 4;
/// Without a table, the events of this period are assumed to be still open.
constexpr Duration max_uncovered_age =
    timing::table_period + timing::snapshot_lead + timing::settling_time;

}  // namespace

void EventStamper::add_settlement(const Settlement& settlement) {
  settled_at_.try_emplace(settlement.table, settlement.settled_at);
  if (settled_at_.size() > max_settlement_count) {
    settled_at_.erase(settled_at_.begin());
  }
}

EventRecord EventStamper::stamp(const Detection& detection, const TableStore& tables) const {
  const HeldTable* const table = tables.find_active(detection.detected_at);
  EventRecord event{.id = detection.id,
                    .detected_at = detection.detected_at,
                    .open_since = table != nullptr ? table->open_since
                                                   : detection.detected_at - max_uncovered_age,
                    .hold = timing::arrival_bound};
  if (table != nullptr && !has_outlived_table(event, table->id)) {
    event.pin = table->id;
    event.hold = get_hold(*table, detection.detected_at);
  }
  return event;
}

Duration EventStamper::get_hold(const HeldTable& table, TimePoint detected_at) const {
  const auto settlement = settled_at_.find(table.id);
  if (settlement == settled_at_.end() || table.is_disputed() ||
      detected_at >= table.header.activation_time + timing::table_period) {
    return timing::arrival_bound;
  }
  const TimePoint unanimous_since = std::max(table.header.activation_time, settlement->second);
  return std::clamp(unanimous_since + timing::arrival_bound - detected_at, Duration{},
                    timing::arrival_bound);
}

}  // namespace ras
