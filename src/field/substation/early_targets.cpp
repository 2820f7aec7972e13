#include "field/substation/early_targets.hpp"

#include <algorithm>
#include <ranges>

#include "scheme/protocol/lease.hpp"

namespace ras {
namespace {

template <typename Id>
void keep_listed_ids(const std::vector<Id>& listed, std::vector<Id>& ids) {
  std::erase_if(ids, [&](Id id) { return !std::ranges::binary_search(listed, id); });
}

/// Whether a report that is no longer in flight names the table, which outlives the holds. The
/// choice of such a table at the first held event is also that at any report which can still
/// arrive.
bool is_fixed_by_released_event(const EventLog& log, std::span<const EventRecord> held_events,
                                const TableId& table) {
  const TimePoint in_flight_from = held_events.front().detected_at - timing::arrival_bound;
  const std::span<const EventRecord> open_events = log.find_events_since(table.snapshot_time);
  // A report that names no table chooses one only until a pause.
  return is_within_life(table, get_version_time(held_events.back()) + timing::event_life) &&
         std::ranges::none_of(
             open_events,
             [](const EventRecord& event) { return event.table.version == default_version; }) &&
         std::ranges::any_of(open_events, [&](const EventRecord& event) {
           return event.table == table && !event.is_disarmed &&
                  get_version_time(event) < in_flight_from;
         });
}

}  // namespace

EarlyTargets::EarlyTargets(std::span<const FeederId> own_feeders, std::span<const UnitId> own_units)
    : own_feeders_(own_feeders), own_units_(own_units) {
  possible_tables_.reserve(Lease::max_version_count);
  feeders_.reserve(own_feeders.size());
  units_.reserve(own_units.size());
}

bool EarlyTargets::add_table(const TableId& id, const TableStore& tables) {
  const CachedTable* const table = tables.find(id);
  if (std::ranges::count(possible_tables_, table) > 0) {
    return true;
  }
  if (table == nullptr || possible_tables_.size() == Lease::max_version_count) {
    return false;
  }
  possible_tables_.push_back(table);
  return true;
}

// A report that names the table can precede the held events, or replace one of them. The released
// events then decide whether that table or one of theirs is used.
bool EarlyTargets::add_named_table(const EventLog& log, std::span<const EventRecord> held_events,
                                   const TableId& named, const TableStore& tables) {
  const EventRecord& first_held = held_events.front();
  bool may_be_used = false;
  for (const Duration lead : {Duration{}, timing::arrival_bound}) {
    const TableId chosen = log.choose_table(
        {.id = first_held.id, .detected_at = first_held.detected_at - lead, .table = named});
    if (chosen.version != default_version && !add_table(chosen, tables)) {
      return false;
    }
    may_be_used |= !is_fixed_by_released_event(log, held_events, chosen);
  }
  return !may_be_used || add_table(named, tables);
}

bool EarlyTargets::list_possible_tables(const EventLog& log,
                                        std::span<const EventRecord> held_events,
                                        const TableStore& tables) {
  for (const EventRecord& event : held_events) {
    // A report with no hold has one candidate.
    const std::uint16_t mask =
        event.hold > Duration{} ? event.candidate_mask : std::uint16_t{1} << named_candidate_bit;
    std::uint16_t found_mask = 0;
    for (const TableId& id : std::views::keys(tables.get_tables())) {
      const std::uint16_t bit = get_candidate_bit(event.table.version, id.version) & mask;
      if (bit != 0 && !add_named_table(log, held_events, id, tables)) {
        return false;
      }
      found_mask |= bit;
    }
    if (found_mask != mask) {
      return false;
    }
  }
  return true;
}

bool EarlyTargets::keep_common_targets(const EventLog& log, const EventRecord& event,
                                       const CachedTable& table, const TableStore& tables,
                                       TargetSelector& selector) {
  if (feeders_.empty() && units_.empty()) {
    return false;
  }
  const EventPrefix prefix{table.id,
                           {log.find_events_since(table.id.snapshot_time).data(), &event + 1}};
  const TableFinder find_table = tables.make_table_finder();
  const ArmingTable& content = *table.content;
  if (!feeders_.empty()) {
    keep_listed_ids(selector.select_targets(log, prefix, content, find_table), feeders_);
  }
  if (!units_.empty()) {
    keep_listed_ids(selector.select_unit_targets(log, prefix, content, find_table), units_);
  }
  return !(feeders_.empty() && units_.empty()) &&
         selector.may_lose_relief(content.common, prefix.events);
}

std::uint16_t EarlyTargets::get_version_mask(Version named_version) const {
  std::uint16_t mask = 0;
  for (const CachedTable* const table : possible_tables_) {
    mask |= get_candidate_bit(named_version, table->id.version);
  }
  return mask;
}

WaitCause EarlyTargets::select_targets(const EventLog& log, const EventPrefix& prefix,
                                       std::span<const EventRecord> held_events,
                                       const TableStore& tables, TargetSelector& selector) {
  feeders_.assign(own_feeders_.begin(), own_feeders_.end());
  units_.assign(own_units_.begin(), own_units_.end());
  possible_tables_.clear();
  const auto hold_all_targets = [&](WaitCause cause) {
    feeders_.clear();
    units_.clear();
    return cause;
  };
  const EventRecord& event = prefix.events.back();
  if (event.id.is_test || std::ranges::any_of(held_events, [](const EventRecord& held) {
        return held.hold > Duration{} && held.candidate_mask == 0;
      })) {
    return hold_all_targets(WaitCause::unknown_candidates);
  }
  if (!add_table(prefix.table, tables) || !list_possible_tables(log, held_events, tables)) {
    return hold_all_targets(WaitCause::missing_candidate);
  }
  for (const CachedTable* const table : possible_tables_) {
    if (is_covered(table->id, held_events.front())) {
      return hold_all_targets(WaitCause::covering_candidate);
    }
    if (keep_common_targets(log, event, *table, tables, selector)) {
      return hold_all_targets(WaitCause::storm_budget);
    }
  }
  return WaitCause::differing_candidates;
}

}  // namespace ras
