#include "controller/tables/table_in_use.hpp"

#include <ranges>

#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

bool has_zone_priorities(const StoredTable& table, const Settings& settings) {
  const std::vector<float> costs = decode_stored_details(table).zone_costs;
  const auto& priorities = settings.zone_priorities;
  for (ZoneId zone = 0; zone < std::min(costs.size(), priorities.size()); ++zone) {
    for (ZoneId other = 0; other < zone && settings.priority_weight_percent > 0; ++other) {
      if ((costs[zone] <=> costs[other]) != (priorities[zone] <=> priorities[other])) {
        return false;
      }
    }
  }
  return true;
}

}  // namespace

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

bool is_revision_fully_used(const ControllerView& view, std::uint64_t revision) {
  const auto uses_revision = [&](const TablePointer& table) {
    const auto stored = view.history->find_settings(revision);
    return table && stored && table->settings_revision == revision &&
           has_zone_priorities(*table, stored->settings);
  };
  return uses_revision(find_table_in_use(view)) && uses_revision(find_oldest_usable_table(view));
}

}  // namespace ras
