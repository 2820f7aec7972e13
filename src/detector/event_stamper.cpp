#include "detector/event_stamper.hpp"

#include <algorithm>

#include "protocol/record_correction.hpp"
#include "protocol/timing.hpp"

namespace ras {
namespace {

constexpr std::size_t max_settlement_count = 4;
/// The snapshot time of the table that is due to be active at the time.
TimePoint get_scheduled_snapshot(TimePoint time) {
  return time - time.time_since_epoch() % timing::table_period - timing::snapshot_lead;
}

}  // namespace

void EventStamper::add_settlement(const Settlement& settlement) {
  settled_at_.try_emplace(settlement.table, settlement.settled_at);
  if (settled_at_.size() > max_settlement_count) {
    settled_at_.erase(settled_at_.begin());
  }
}

EventRecord EventStamper::stamp(const Detection& detection, const TableStore& tables,
                                TimePoint started_at) const {
  const TimePoint scheduled_snapshot = get_scheduled_snapshot(detection.detected_at);
  EventRecord event{.id = detection.id,
                    .detected_at = detection.detected_at,
                    .open_since = scheduled_snapshot - timing::settling_time,
                    .hold = timing::arrival_bound};
  const HeldTable* const table = tables.find_active(detection.detected_at);
  // An earlier run of this process may have acknowledged the table that is due. Other sites then
  // send their events with no hold, so an older pin must not become the episode's version.
  if (table == nullptr ||
      (is_overdue(table->header, detection.detected_at) && started_at > scheduled_snapshot)) {
    return event;
  }
  event.open_since = table->open_since;
  if (!has_outlived_table(event, table->id)) {
    event.pin = table->id;
    event.hold = get_hold(*table, detection.detected_at);
  } else {
    event.standing_contingencies = table->header.standing_contingencies;
  }
  return event;
}

Duration EventStamper::get_hold(const HeldTable& table, TimePoint detected_at) const {
  const auto settlement = settled_at_.find(table.id);
  if (settlement == settled_at_.end() || table.is_disputed() ||
      is_overdue(table.header, detected_at)) {
    return timing::arrival_bound;
  }
  const TimePoint unanimous_since = std::max(table.header.activation_time, settlement->second);
  return std::clamp(unanimous_since + timing::arrival_bound - detected_at, Duration{},
                    timing::arrival_bound);
}

}  // namespace ras
