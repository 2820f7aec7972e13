#include "field/detector/event_stamper.hpp"

#include <algorithm>
#include <utility>

#include "scheme/protocol/timing.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

constexpr std::size_t max_settlement_count = 4;
/// A relay's scan of 250 ms, and the time that the substations take to agree on an instant.
constexpr Duration max_analogue_lag = 350ms;

/// The snapshot time of the table that is due to be active at the time.
TimePoint get_scheduled_snapshot(TimePoint time) {
  return time - time.time_since_epoch() % timing::table_period - timing::snapshot_lead;
}

bool is_successor_due(const TableHeader& header, TimePoint time) {
  return time >= header.activation_time + timing::table_period;
}

}  // namespace

void EventStamper::add_settlement(const Settlement& settlement) {
  settled_at_.try_emplace(settlement.table, settlement.settled_at);
  if (settled_at_.size() > max_settlement_count) {
    settled_at_.erase(settled_at_.begin());
  }
}

EventRecord EventStamper::stamp(const Detection& detection, const TableStore& tables,
                                TimePoint started_at, TimePoint sent_at,
                                bool may_name_table) const {
  const TimePoint scheduled_snapshot = get_scheduled_snapshot(detection.detected_at);
  EventRecord event{.id = detection.id,
                    .detected_at = detection.detected_at,
                    .hold = sent_at - detection.detected_at + timing::arrival_bound,
                    .power_kw = detection.power_kw,
                    .remaining_kw = detection.remaining_kw,
                    .witness_kw = detection.witness_kw};
  event.origin = {static_cast<std::uint16_t>(detector_index_)};
  if (detection.is_power_disputed) {
    event.hold += disputed_report_delay;
  }
  const CachedTable* const table = tables.find_usable(detection.detected_at);
  // An earlier run of this process may have acknowledged the table that is due, or the leader may
  // have settled it without this detector. Other sites then send their events with no hold, so an
  // older table must not become their version.
  if (table == nullptr || !may_name_table ||
      (is_successor_due(table->header, detection.detected_at) &&
       (started_at > scheduled_snapshot ||
        std::ranges::binary_search(table->header.unheard_detectors, detector_index_)))) {
    // The history needs the local default that the field holds, which may since have been replaced.
    if (const CachedTable* const newest = tables.find_newest()) {
      event.table = newest->header.default_table;
    }
    // The default sizes a line's relief by this value, and no make-up measures the overload. So a
    // recent fall of the flow is taken for a fault.
    if (detection.pre_fault_kw) {
      event.power_kw = detection.pre_fault_kw;
    }
    return event;
  }
  event.table = table->id;
  if (const auto settlement = settled_at_.find(table->id);
      settlement != settled_at_.end() && !is_successor_due(table->header, sent_at) &&
      !detection.is_power_disputed) {
    const TimePoint unanimous_since = std::max(table->header.activation_time, settlement->second);
    event.hold = std::clamp(unanimous_since + timing::arrival_bound - event.detected_at, Duration{},
                            timing::arrival_bound);
  }
  // Relays that disagree on the value can still agree that the loss is smaller than the table's.
  if (const auto& rules = table->content->common.contingencies;
      detection.max_power_kw && event.id.contingency < rules.size() &&
      std::cmp_less(std::max(*detection.max_power_kw, 0),
                    rules[event.id.contingency].min_power_kw)) {
    event.power_kw = detection.max_power_kw;
  }
  // The table has predicted the supplies after its reclose, and the relays' values lag behind them.
  if (table->header.recloses_feeders && !event.remaining_kw &&
      event.detected_at < table->header.activation_time + timing::breaker_time + max_analogue_lag) {
    event.power_kw.reset();
    event.witness_kw.reset();
  }
  event.is_disarmed = get_contingency_state(table->content->common, event.id.contingency) !=
                      ContingencyState::armed;
  return event;
}

}  // namespace ras
