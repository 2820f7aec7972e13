#include "field/detector/event_stamper.hpp"

#include <algorithm>
#include <utility>

#include "field/detector/detector_parameters.hpp"
#include "scheme/protocol/lease.hpp"
#include "scheme/protocol/timing.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

/// The held tables, as in EventRecord::candidate_mask, if the event's power changes no entry of
/// any. That holds for a line that separates no supply. Otherwise 0.
std::uint16_t find_versions_that_ignore_power(const EventRecord& event, const TableStore& tables) {
  std::uint16_t mask = 0;
  for (const auto& [id, table] : tables.get_tables()) {
    const auto& rules = table.content->common.contingencies;
    const ContingencyId line = event.id.contingency;
    if (line >= rules.size() || event.remaining_kw || rules[line].loss > 0 ||
        rules[line].min_power_kw > 0 || rules[line].max_power_kw > 0) {
      return 0;
    }
    mask |= get_candidate_bit(event.table.version, id.version);
  }
  return mask;
}

}  // namespace

bool EventStamper::may_be_retired(const CachedTable& table, TimePoint started_at,
                                  TimePoint time) const {
  const bool is_successor_due = time >= get_successor_time(table.id, table.header);
  if (is_successor_due &&
      std::ranges::binary_search(table.header.unheard_detectors, detector_index_)) {
    return true;
  }
  // An earlier run may have acknowledged a later table. At level 0 none activates before it is due.
  return table.id.snapshot_time < started_at &&
         (is_successor_due || table.header.format_level != FormatLevel::level_0) &&
         !lease_holder_.is_latest_version(table.id.version, time);
}

const CachedTable* EventStamper::find_table_at_sending(const EventRecord& event,
                                                       const TableStore& tables,
                                                       TimePoint started_at,
                                                       TimePoint sent_at) const {
  if (sent_at + timing::get_settings().max_delay <= event.detected_at + timing::arrival_bound) {
    return nullptr;
  }
  // An expired report trips nothing, and its replacement is sized by the table that was in force.
  const bool is_live = sent_at < event.detected_at + timing::event_life;
  const CachedTable* const table = tables.find_usable(is_live ? sent_at : event.detected_at);
  return table != nullptr && table->header.format_level >= FormatLevel::level_2 &&
                 !is_covered(table->id, event) && !may_be_retired(*table, started_at, sent_at)
             ? table
             : nullptr;
}

EventRecord EventStamper::stamp(const Detection& detection, const TableStore& tables,
                                TimePoint started_at, TimePoint sent_at,
                                bool may_name_table) const {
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
  const CachedTable* table = tables.find_usable(detection.detected_at);
  // Other sites do not wait for a retired table, so it must not become their version.
  if (table == nullptr || !may_name_table ||
      may_be_retired(*table, started_at, detection.detected_at)) {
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
  if (const CachedTable* const current =
          find_table_at_sending(event, tables, started_at, sent_at)) {
    table = current;
    event.send_delay = sent_at - event.detected_at;
  }
  event.table = table->id;
  if (!detection.is_power_disputed) {
    event.candidate_mask = lease_holder_.shorten_hold(event, sent_at);
  } else if (const std::uint16_t mask = lease_holder_.find_candidate_mask(event, sent_at);
             (mask & ~find_versions_that_ignore_power(event, tables)) == 0) {
    // The report still yields to its partner's, but both have the same targets.
    event.candidate_mask = mask;
  }
  if (table->header.format_level == FormatLevel::level_0) {
    event.candidate_mask = 0;
  }
  // Only a change of table justifies a hold past a deadline that the report can still meet.
  if (event.hold > timing::arrival_bound && event.send_delay < timing::trip_deadline &&
      table == tables.find_usable(event.detected_at)) {
    event.send_delay = {};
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
      event.detected_at < table->header.activation_time + timing::breaker_time +
                              DetectorParameters::max_analogue_lag) {
    event.power_kw.reset();
    event.witness_kw.reset();
  }
  event.is_disarmed = get_contingency_state(table->content->common, event.id.contingency) !=
                      ContingencyState::armed;
  return event;
}

}  // namespace ras
