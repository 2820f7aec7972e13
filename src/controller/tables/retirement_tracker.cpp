#include "controller/tables/retirement_tracker.hpp"

#include <ranges>

#include "scheme/protocol/episode.hpp"
#include "scheme/protocol/lease.hpp"

namespace ras {

std::vector<const TableImage*> RetirementTracker::list_live_tables(TimePoint time) const {
  std::vector<const TableImage*> tables;
  for (const auto& [id, table] : context_.get_history().tables | std::views::reverse) {
    if (id.version == default_version || time > id.snapshot_time + timing::table_life) {
      break;
    }
    // A table from before a step of the time can have any date.
    if (id.snapshot_time < time + get_max_lease_duration()) {
      tables.push_back(&table->image);
    }
  }
  return tables;
}

std::optional<TimePoint> RetirementTracker::find_unanimous_time(const TableId& id,
                                                                TimePoint now) const {
  const std::optional<TimePoint> settled_at = field_monitor_.find_settlement_time(id, now);
  const TimePoint unlisted_expiry = field_monitor_.get_unlisted_expiry(id);
  if (!settled_at || now < unlisted_expiry) {
    return std::nullopt;
  }
  TimePoint time = std::max(*settled_at, unlisted_expiry);
  bool is_any_passed_over = false;
  for (const NodeHealth& detector : field_monitor_.get_health().detectors) {
    const TableId& held = detector.heartbeat.newest_table;
    is_any_passed_over |= !detector.is_retired && held < id;
    // One that holds a later table can lack this one, and names an earlier one until that is
    // active.
    if (!detector.is_retired && held > id) {
      const TablePointer later = context_.get_history().find_table(held);
      if (!later) {
        return std::nullopt;
      }
      time = std::max(time, later->image.header.activation_time);
    }
  }
  // A detector that a table lists as unheard names it until its successor is due.
  for (const TableImage* const table : list_live_tables(now)) {
    if (is_any_passed_over && table->id < id) {
      time = std::max(time, get_successor_time(table->id, table->header));
    }
  }
  return time;
}

void RetirementTracker::advance(TimePoint now) {
  const History& history = context_.get_history();
  std::erase_if(unanimous_since_, [&](const auto& item) {
    return std::chrono::abs(now - item.first.snapshot_time) > timing::table_retention;
  });
  for (const NodeHealth& detector : field_monitor_.get_health().detectors) {
    if (const TableId& held = detector.heartbeat.newest_table;
        context_.consensus.is_ready_leader && is_within_life(held, now) &&
        !history.tables.contains(held) &&
        (!is_within_life(unknown_table_, now) ||
         held.snapshot_time > unknown_table_.snapshot_time)) {
      unknown_table_ = held;
    }
  }
  // The newest table that all hold retires every earlier one.
  for (const TableImage* const table : list_live_tables(now)) {
    if (unanimous_since_.contains(table->id)) {
      break;
    }
    if (const auto time =
            is_within_life(table->id, now) ? find_unanimous_time(table->id, now) : std::nullopt) {
      unanimous_since_.emplace(table->id, *time);
      break;
    }
  }
}

bool RetirementTracker::list_versions(TimePoint now, Lease& lease) const {
  // A report that is older trips nothing.
  const TimePoint listed_from = now - timing::event_life - timing::arrival_bound;
  lease.versions.clear();
  TimePoint replaced_at = no_deadline;
  for (const TableImage* const table : list_live_tables(listed_from)) {
    const TimePoint activation_time = table->header.activation_time;
    const TimePoint retired_at =
        std::min(replaced_at, table->id.snapshot_time + timing::table_life);
    if (retired_at >= listed_from && activation_time < retired_at) {
      lease.versions.push_back({table->id.version, activation_time, retired_at});
    }
    if (const auto since = unanimous_since_.find(table->id); since != unanimous_since_.end()) {
      replaced_at = std::min(replaced_at, std::max(activation_time, since->second));
    }
  }
  if (!unanimous_since_.empty()) {
    std::tie(lease.settled_table, lease.settled_at) = *unanimous_since_.rbegin();
  }
  const bool is_complete = lease.versions.size() <= Lease::max_version_count;
  lease.versions.resize(std::min(lease.versions.size(), Lease::max_version_count));
  std::ranges::reverse(lease.versions);
  return is_complete && !is_within_life(unknown_table_, now) &&
         !is_within_life(unknown_table_, listed_from);
}

}  // namespace ras
