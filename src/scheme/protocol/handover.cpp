#include "scheme/protocol/handover.hpp"

#include <map>
#include <numeric>
#include <ranges>

#include "scheme/protocol/balance_step.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

/// Loads are in the balance units of the newest table that lists the feeder.
using FeederLoads = std::map<FeederId, std::int64_t>;

/// The balance list of all zones in its order, with each feeder's load.
std::vector<std::pair<FeederId, std::int64_t>> list_balance_loads(const ArmingTable& table) {
  std::vector<std::pair<FeederId, std::int64_t>> list;
  for (const ZoneSection& zone : table.zones) {
    for (const ArmedFeeder& armed : zone.balance_feeders) {
      list.emplace_back(zone.feeders[armed.feeder_index], armed.threshold);
    }
  }
  std::ranges::stable_sort(list, {}, [](const auto& item) { return item.second; });
  const auto& sizes = table.common.segment_sizes;
  std::int64_t end = std::accumulate(sizes.begin(), sizes.end(), std::int64_t{0});
  for (auto& [feeder, value] : list | std::views::reverse) {
    const std::int64_t threshold = value;
    value = std::max(std::exchange(end, threshold), threshold) - threshold;
  }
  return list;
}

std::int64_t sum_loads(const FeederLoads& loads) {
  const auto values = loads | std::views::values;
  return std::accumulate(values.begin(), values.end(), std::int64_t{0});
}

FeederLoads subtract_loads(FeederLoads loads, const FeederLoads& removed) {
  std::erase_if(loads, [&](const auto& item) { return removed.contains(item.first); });
  return loads;
}

/// The prefix of the event that precedes the last count events of prefix.
EventPrefix find_prefix_before(const EventLog& log, const EventPrefix& prefix, std::size_t count) {
  return log.find_prefix(prefix.events[prefix.events.size() - count - 1]);
}

/// What the events of one prefix have opened.
class OpenedFeeders {
 public:
  /// Takes every event to have used this table, until add_carried_events is called.
  OpenedFeeders(const EventPrefix& prefix, const ArmingTable& table)
      : prefix_(prefix), table_(table), balance_list_(list_balance_loads(table)) {}

  /// find_opened returns what an earlier prefix has opened, or nullopt if its table is not held.
  /// find_carried returns what find_opened assumes of the events on still earlier versions.
  void add_carried_events(const EventLog& log, const auto& find_opened, const auto& find_carried) {
    visit_earlier_versions(log, prefix_, [&](const EventPrefix& earlier, std::size_t count) {
      std::optional<FeederLoads> opened = find_opened(earlier);
      // For the events that it covers, the table has measured what is open.
      if (opened && earlier.events.size() > count) {
        const std::size_t covered_count = earlier.events.size() - count;
        const EventPrefix last = find_prefix_before(log, earlier, count);
        auto covered = last.table == earlier.table ? find_opened(last) : find_carried(last);
        // earlier.table can have selected a feeder of the events that it covers again.
        if (covered && last.events.size() > covered_count) {
          covered = subtract_loads(
              *covered,
              find_carried(find_prefix_before(log, last, covered_count)).value_or(FeederLoads{}));
        }
        opened = covered ? std::optional(subtract_loads(*opened, *covered)) : std::nullopt;
      }
      carried_.merge(opened ? *opened : list_entry_loads(count));
      carried_count_ = std::max(carried_count_, count);
    });
    for (const auto& [feeder, load] : balance_list_) {
      if (const auto carried = carried_.find(feeder); carried != carried_.end()) {
        carried->second = load;
      }
    }
  }

  /// After the first count events, which include the carried ones.
  FeederLoads list_loads(std::size_t count) const {
    FeederLoads opened = carried_;
    if (count == carried_count_) {
      return opened;
    }
    const FeederLoads entry = list_entry_loads(count);
    const FeederLoads carried_entry = list_entry_loads(carried_count_);
    opened.merge(subtract_loads(entry, carried_entry));
    // The feeders beyond the balance level relieve a branch, so they go first.
    auto candidates = balance_list_;
    std::ranges::rotate(candidates, std::ranges::find_if_not(candidates, [&](const auto& item) {
                          return carried_entry.contains(item.first);
                        }));
    std::int64_t missing = sum_loads(entry) - sum_loads(opened);
    for (const auto& [feeder, load] : candidates) {
      if (carried_entry.contains(feeder) && !opened.contains(feeder)) {
        if (2 * missing >= load) {
          opened.emplace(feeder, load);
        }
        missing -= load;
      }
    }
    return opened;
  }

 private:
  FeederLoads list_entry_loads(std::size_t count) const {
    const std::vector<FeederId> entry = list_entry_feeders(table_, prefix_.events.first(count));
    FeederLoads loads;
    std::ranges::copy_if(balance_list_, std::inserter(loads, loads.end()), [&](const auto& item) {
      return std::ranges::binary_search(entry, item.first);
    });
    return loads;
  }

  EventPrefix prefix_;
  const ArmingTable& table_;
  std::vector<std::pair<FeederId, std::int64_t>> balance_list_;
  FeederLoads carried_;
  std::size_t carried_count_ = 0;
};

std::vector<FeederId> list_handover_targets(const EventLog& log, const EventPrefix& prefix,
                                            const ArmingTable& table,
                                            const TableFinder& find_table) {
  // Only the two latest handovers are replayed, which bounds the work in a storm of any length.
  const auto find_entry = [&](const EventPrefix& earlier) -> std::optional<FeederLoads> {
    const ArmingTable* const content = find_table(earlier.table);
    if (content == nullptr) {
      return std::nullopt;
    }
    return OpenedFeeders(earlier, *content).list_loads(earlier.events.size());
  };
  const auto find_opened = [&](const EventPrefix& earlier) -> std::optional<FeederLoads> {
    const ArmingTable* const content = find_table(earlier.table);
    if (content == nullptr) {
      return std::nullopt;
    }
    OpenedFeeders opened(earlier, *content);
    opened.add_carried_events(log, find_entry, find_entry);
    return opened.list_loads(earlier.events.size());
  };
  OpenedFeeders opened(prefix, table);
  opened.add_carried_events(log, find_opened, find_entry);
  const std::size_t count = prefix.events.size();
  const FeederLoads loads = subtract_loads(opened.list_loads(count), opened.list_loads(count - 1));
  const auto feeders = loads | std::views::keys;
  return {feeders.begin(), feeders.end()};
}

}  // namespace

EventTargets list_targets(const EventLog& log, const EventPrefix& prefix, const ArmingTable& table,
                          const TableFinder& find_table) {
  const std::vector<FeederId> added =
      TargetSelector().select_targets(log, prefix, table, find_table);
  bool has_handover = false;
  visit_earlier_versions(log, prefix, [&](const EventPrefix& earlier, std::size_t /*count*/) {
    has_handover |= find_table(earlier.table) != nullptr;
  });
  const EventRecord& last = prefix.events.back();
  if (!has_handover || last.is_disarmed || is_surplus_step(last) ||
      get_contingency_state(table.common, last.id.contingency) != ContingencyState::armed) {
    return {added};
  }
  std::vector<FeederId> feeders = list_handover_targets(log, prefix, table, find_table);
  const bool has_top_up = !std::ranges::includes(added, feeders);
  return {std::move(feeders), has_top_up};
}

std::vector<FeederId> list_next_top_up(EventLog log, TimePoint time, const TableId& table,
                                       const TableFinder& find_table) {
  const ArmingTable* const content = find_table(table);
  if (content == nullptr || time < table.snapshot_time) {
    return {};
  }
  // The entry rule drops an unknown contingency, so this event adds nothing of its own.
  log.erase_events([&](const EventRecord& event) { return event.detected_at > time; });
  log.replace_report({.id = {std::numeric_limits<ContingencyId>::max()}, .detected_at = time});
  return list_handover_targets(log, {table, log.find_events_since(table.snapshot_time)}, *content,
                               find_table);
}

}  // namespace ras
