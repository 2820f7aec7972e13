#include "scheme/protocol/episode_entry.hpp"

#include "scheme/table/entry.hpp"
#include "scheme/table/radial_chain.hpp"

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
    contingencies.push_back(event.id.contingency);
  }
}

std::optional<std::uint32_t> find_smaller_loss_kw(const ContingencyRule& rule,
                                                  const EventRecord& event) {
  // Only an element that carried power has an event, so a report of exactly 0 is no measurement.
  const std::int32_t reported_kw = event.power_kw.value_or(0);
  const std::uint32_t lost_kw = std::max(reported_kw, 0);
  return reported_kw != 0 && lost_kw < rule.min_power_kw ? std::optional(lost_kw) : std::nullopt;
}

std::uint64_t list_rule_inputs(const CommonSection& common, std::span<const EventRecord> events,
                               std::vector<ContingencyId>& contingencies) {
  contingencies.clear();
  std::uint64_t other_supply = 0;
  for (const EventRecord& event : events) {
    const ContingencyId id = event.id.contingency;
    const bool is_armed = get_contingency_state(common, id) == ContingencyState::armed;
    if (const auto lost_kw =
            is_armed ? find_smaller_loss_kw(common.contingencies[id], event) : std::nullopt) {
      const ContingencyRule& rule = common.contingencies[id];
      std::uint64_t supply = std::uint64_t{rule.supply} * *lost_kw / rule.power_kw;
      for (const EventRecord& other : events) {
        if (const ContingencyId line = other.id.contingency;
            is_behind(common.contingencies, id, line) &&
            get_contingency_state(common, line) == ContingencyState::armed) {
          supply -= std::min<std::uint64_t>(supply, common.contingencies[line].supply);
        }
      }
      other_supply += supply;
    } else {
      contingencies.push_back(id);
    }
  }
  return other_supply;
}

std::vector<FeederId> list_entry_feeders(const ArmingTable& table,
                                         std::span<const EventRecord> events) {
  std::vector<FeederId> entry;
  TargetSelector().select_entry(table, events, entry);
  return entry;
}

void TargetSelector::reserve_buffers(std::size_t event_count, std::size_t feeder_count) {
  contingencies_.reserve(event_count);
  for (auto* const buffer : {&zone_entry_, &earlier_entry_, &earlier_targets_, &targets_}) {
    buffer->reserve(feeder_count);
  }
}

void TargetSelector::select_entry(const ArmingTable& table, std::span<const EventRecord> events,
                                  std::vector<FeederId>& entry) {
  entry.clear();
  if (events.empty()) {
    return;
  }
  EntryExtent extent;
  for (std::size_t count = table.common.uses_running_maximum ? 1 : events.size();
       count <= events.size(); ++count) {
    const std::uint64_t other_supply =
        list_rule_inputs(table.common, events.first(count), contingencies_);
    extent = extend_entry(table.common, extent, contingencies_, other_supply);
  }
  for (const ZoneSection& zone : table.zones) {
    if (events.back().id.is_test) {
      select_test_feeders(table.common, zone, events.back().id.contingency, zone_entry_);
    } else {
      select_feeders(table.common, zone, contingencies_, extent, zone_entry_);
    }
    entry.insert(entry.end(), zone_entry_.begin(), zone_entry_.end());
  }
  if (table.zones.size() > 1) {
    std::ranges::sort(entry);
  }
}

void TargetSelector::select_added_feeders(const ArmingTable& table,
                                          std::span<const EventRecord> events, std::size_t count,
                                          std::vector<FeederId>& added) {
  select_entry(table, events, added);
  select_entry(table, events.first(std::max(events.size(), count) - count), earlier_entry_);
  remove_feeders(added, earlier_entry_);
}

const std::vector<FeederId>& TargetSelector::select_targets(const EventLog& log,
                                                            const EventPrefix& prefix,
                                                            const ArmingTable& table,
                                                            const TableFinder& find_table) {
  targets_.clear();
  if (const EventRecord& last = prefix.events.back(); last.is_disarmed && !last.id.is_test) {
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
