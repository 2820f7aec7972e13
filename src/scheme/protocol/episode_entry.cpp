#include "scheme/protocol/episode_entry.hpp"

#include "scheme/protocol/balance_step.hpp"

namespace ras {
namespace {

/// removed is in ascending order.
void remove_feeders(std::vector<FeederId>& feeders, const std::vector<FeederId>& removed) {
  std::erase_if(feeders,
                [&](FeederId feeder) { return std::ranges::binary_search(removed, feeder); });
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

void TargetSelector::reserve_buffers(std::size_t event_count, std::size_t feeder_count) {
  balance_.reserve_events(event_count);
  for (auto* const buffer : {&zone_entry_, &earlier_entry_, &earlier_targets_, &targets_}) {
    buffer->reserve(feeder_count);
  }
}

void TargetSelector::select_entry(const ArmingTable& table, std::span<const EventRecord> events,
                                  std::vector<FeederId>& entry) {
  collect_entry(table, events, balance_.evaluate_events(table.common, events), entry);
}

void TargetSelector::collect_entry(const ArmingTable& table, std::span<const EventRecord> events,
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
  const EventId& id = events.back().id;
  if (id.is_test || get_contingency_state(common, id.contingency) != ContingencyState::armed ||
      common.contingencies[id.contingency].loss > 0) {
    return false;
  }
  const EntryExtent extent = balance_.evaluate_events(common, events);
  return is_near_budget(common, balance_.get_members(), extent, balance_.compute_balance(common));
}

void TargetSelector::select_added_feeders(const ArmingTable& table,
                                          std::span<const EventRecord> events, std::size_t count,
                                          std::vector<FeederId>& added) {
  const std::size_t earlier_count = std::max(events.size(), count) - count;
  select_entry(table, events.first(earlier_count), earlier_entry_);
  collect_entry(table, events, balance_.append_events(table.common, events.subspan(earlier_count)),
                added);
  remove_feeders(added, earlier_entry_);
}

const std::vector<FeederId>& TargetSelector::select_targets(const EventLog& log,
                                                            const EventPrefix& prefix,
                                                            const ArmingTable& table,
                                                            const TableFinder& find_table) {
  targets_.clear();
  if (const EventRecord& last = prefix.events.back();
      (last.is_disarmed && !last.id.is_test) || is_surplus_step(last)) {
    return targets_;
  }
  select_added_feeders(table, prefix.events, 1, targets_);
  if (targets_.empty()) {
    return targets_;
  }
  visit_earlier_versions(log, prefix, [&](const EventPrefix& earlier, std::size_t count) {
    if (const ArmingTable* const earlier_table = find_table(earlier.table)) {
      select_added_feeders(*earlier_table, earlier.events, count, earlier_targets_);
      remove_feeders(targets_, earlier_targets_);
    }
  });
  return targets_;
}

}  // namespace ras
