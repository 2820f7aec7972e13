#include "scheme/protocol/episode_entry.hpp"

#include "scheme/protocol/balance_step.hpp"
#include "scheme/table/entry_cache.hpp"
#include "scheme/table/unit_rule.hpp"

namespace ras {
namespace {

/// removed is in ascending order.
template <typename Id>
void remove_ids(std::vector<Id>& ids, const std::vector<Id>& removed) {
  std::erase_if(ids, [&](Id id) { return std::ranges::binary_search(removed, id); });
}

}  // namespace

void list_contingencies(std::span<const EventRecord> events,
                        std::vector<ContingencyId>& contingencies) {
  contingencies.clear();
  for (const EventRecord& event : events) {
    if (const StepKind kind = get_step_kind(event); kind == StepKind::opening) {
      contingencies.push_back(event.id.contingency);
    } else if (kind == StepKind::recovery) {
      std::erase(contingencies, event.id.contingency);
    }
  }
}

double estimate_lost_supply_kw(const ContingencyRule& rule, const EventRecord& event,
                               double full_kw) {
  const std::int64_t step_kw = get_step_kw(event).value_or(0);
  if (get_step_kind(event) != StepKind::opening) {
    return static_cast<double>(step_kw);
  }
  if (step_kw != 0 && std::max<std::int64_t>(step_kw, 0) < rule.min_power_kw) {
    return std::max(0.0, static_cast<double>(step_kw));
  }
  const std::int64_t witnessed_kw = std::min<std::int64_t>(step_kw, event.witness_kw.value_or(0));
  return witnessed_kw > rule.max_power_kw ? std::max(full_kw, static_cast<double>(witnessed_kw))
                                          : full_kw;
}

std::vector<FeederId> list_entry_feeders(const ArmingTable& table,
                                         std::span<const EventRecord> events) {
  std::vector<FeederId> entry;
  TargetSelector().select_entry(table, events, entry);
  return entry;
}

UnitSet list_entry_units(const ArmingTable& table, std::span<const EventRecord> events) {
  UnitSet entry;
  TargetSelector().select_entry(table, events, entry);
  return entry;
}

template <typename Id>
void TargetSelector::Buffers<Id>::reserve(std::size_t count) {
  for (auto* const buffer : {&earlier_entry, &earlier_targets, &targets}) {
    buffer->reserve(count);
  }
}

void TargetSelector::reserve_buffers(std::size_t event_count, std::size_t feeder_count,
                                     std::size_t unit_count) {
  balance_.reserve_events(event_count);
  zone_entry_.reserve(feeder_count);
  feeders_.reserve(feeder_count);
  units_.reserve(unit_count);
}

void TargetSelector::select_entry(const ArmingTable& table, std::span<const EventRecord> events,
                                  UnitSet& entry) {
  collect_entry(table, events, balance_.evaluate_events(table.common, events), entry);
}

void TargetSelector::collect_entry(const ArmingTable& table, std::span<const EventRecord> events,
                                   const EntryExtent& extent, UnitSet& entry) const {
  if (!events.empty() && events.back().id.is_test) {
    select_test_units(table.common, events.back().id.contingency, entry);
  } else {
    select_units(table.common, balance_.get_members(), extent, entry);
  }
}

void TargetSelector::select_entry(const ArmingTable& table, std::span<const EventRecord> events,
                                  std::vector<FeederId>& entry) {
  collect_entry(table, events, balance_.evaluate_events(table.common, events), entry);
}

void TargetSelector::collect_entry(const ArmingTable& table, std::span<const EventRecord> events,
                                   const EntryExtent& extent, std::vector<FeederId>& entry) {
  EntryCache* const cache = table.common.entries.get_cache();
  if (cache == nullptr || events.empty() || events.back().id.is_test) {
    return collect_zone_entries(table, events, extent, entry);
  }
  cache->assign_feeders(balance_.get_members(), {extent}, entry,
                        [&] { collect_zone_entries(table, events, extent, entry); });
}

void TargetSelector::collect_zone_entries(const ArmingTable& table,
                                          std::span<const EventRecord> events,
                                          const EntryExtent& extent, std::vector<FeederId>& entry) {
  entry.clear();
  if (events.empty()) {
    return;
  }
  for (const ZoneSection& zone : table.zones) {
    if (events.back().id.is_test) {
      select_test_feeders(table.common, zone, events.back().id.contingency, zone_entry_);
    } else {
      select_feeders(table.common, zone, balance_.get_members(), extent, zone_entry_);
    }
    entry.insert(entry.end(), zone_entry_.begin(), zone_entry_.end());
  }
  if (table.zones.size() > 1) {
    std::ranges::sort(entry);
  }
}

bool TargetSelector::is_relief_in_doubt(const CommonSection& common,
                                        std::span<const EventRecord> events) {
  const ContingencyId id = events.back().id.contingency;
  return id < common.contingencies.size() && common.contingencies[id].loss == 0 &&
         may_lose_relief(common, events);
}

bool TargetSelector::may_lose_relief(const CommonSection& common,
                                     std::span<const EventRecord> events) {
  const EventId& id = events.back().id;
  if (id.is_test || get_contingency_state(common, id.contingency) != ContingencyState::armed ||
      is_on_other_island(common, id.contingency)) {
    return false;
  }
  const EntryExtent extent = balance_.evaluate_events(common, events);
  return is_near_cap(common, balance_.get_members()) ||
         is_near_budget(common, balance_.get_members(), extent, balance_.compute_balance(common));
}

template <typename Id>
void TargetSelector::select_additions(const ArmingTable& table, std::span<const EventRecord> events,
                                      std::size_t count, std::vector<Id>& earlier_entry,
                                      std::vector<Id>& added) {
  const std::size_t earlier_count = std::max(events.size(), count) - count;
  select_entry(table, events.first(earlier_count), earlier_entry);
  collect_entry(table, events, balance_.append_events(table.common, events.subspan(earlier_count)),
                added);
  remove_ids(added, earlier_entry);
}

template <typename Id>
const std::vector<Id>& TargetSelector::select_targets(const EventLog& log,
                                                      const EventPrefix& prefix,
                                                      const ArmingTable& table,
                                                      const TableFinder& find_table,
                                                      Buffers<Id>& buffers) {
  buffers.targets.clear();
  if (const EventRecord& last = prefix.events.back();
      (last.is_disarmed && !last.id.is_test) || adds_no_deficit(last)) {
    return buffers.targets;
  }
  select_additions(table, prefix.events, 1, buffers.earlier_entry, buffers.targets);
  if (buffers.targets.empty()) {
    return buffers.targets;
  }
  visit_earlier_versions(log, prefix, [&](const EventPrefix& earlier, std::size_t count) {
    if (const ArmingTable* const earlier_table = find_table(earlier.table)) {
      select_additions(*earlier_table, earlier.events, count, buffers.earlier_entry,
                       buffers.earlier_targets);
      remove_ids(buffers.targets, buffers.earlier_targets);
    }
  });
  return buffers.targets;
}

const std::vector<FeederId>& TargetSelector::select_targets(const EventLog& log,
                                                            const EventPrefix& prefix,
                                                            const ArmingTable& table,
                                                            const TableFinder& find_table) {
  return select_targets(log, prefix, table, find_table, feeders_);
}

const UnitSet& TargetSelector::select_unit_targets(const EventLog& log, const EventPrefix& prefix,
                                                   const ArmingTable& table,
                                                   const TableFinder& find_table) {
  if (table.common.units.empty()) {
    units_.targets.clear();
    return units_.targets;
  }
  return select_targets(log, prefix, table, find_table, units_);
}

}  // namespace ras
