#include "controller/tables/table_in_use.hpp"

#include <ranges>

#include "scheme/protocol/timing.hpp"

namespace ras {

TablePointer find_table_in_use(const ControllerView& view) {
  const History& history = *view.history;
  const TimePoint now = view.status.time;
  TablePointer active = history.find_active_table(now);
  if (!active) {
    return nullptr;
  }
  EventLog log = history.make_event_log();
  for (const auto& [id, event] : view.tracked_events) {
    if (!id.is_test) {
      log.replace_report(event->record);
    }
  }
  for (const EventPointer& event : history.events | std::views::reverse) {
    if (event->get_comparable_time() < now - timing::table_life) {
      break;
    }
    if (!event->record.id.is_test) {
      log.replace_report(event->record);
    }
  }
  const TableId chosen = log.choose_table({.detected_at = now, .table = active->image.id});
  TablePointer table = chosen.version == default_version ? nullptr : history.find_table(chosen);
  return table && chosen < active->image.id ? table : active;
}

TablePointer find_oldest_usable_table(const ControllerView& view) {
  TablePointer in_use = find_table_in_use(view);
  if (!in_use) {
    return nullptr;
  }
  TableId oldest = in_use->image.id;
  for (const NodeHealth& detector : view.field->detectors) {
    oldest = detector.is_retired ? oldest : std::min(oldest, detector.heartbeat.newest_table);
  }
  // A detector may have received any table since its last heartbeat.
  const auto& tables = view.history->tables;
  for (auto table = tables.lower_bound(oldest); table->first < in_use->image.id; ++table) {
    if (is_within_life(table->first, view.status.time)) {
      return table->second;
    }
  }
  return in_use;
}

}  // namespace ras
