#include "scheme/protocol/handover.hpp"

#include <map>
#include <ranges>

#include "scheme/protocol/balance_step.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

struct FeederLoad {
  /// In the balance units of the newest table that lists the feeder.
  std::int64_t load = 0;
  ZoneId zone = 0;
};

using FeederLoads = std::map<FeederId, FeederLoad>;
using BalanceList = std::vector<std::pair<FeederId, FeederLoad>>;

/// The balance list of the table's zones, in its order.
BalanceList list_balance_loads(const ArmingTable& table) {
  const bool has_loads = std::ranges::all_of(table.zones, [](const ZoneSection& zone) {
    return zone.balance_loads.size() == zone.balance_feeders.size();
  });
  const auto derived_loads =
      has_loads ? std::vector<std::vector<std::uint32_t>>() : compute_balance_loads(table);
  std::vector<std::pair<std::uint32_t, BalanceList::value_type>> items;
  for (std::size_t zone_index = 0; zone_index < table.zones.size(); ++zone_index) {
    const ZoneSection& zone = table.zones[zone_index];
    const std::vector<std::uint32_t>& loads =
        has_loads ? zone.balance_loads : derived_loads[zone_index];
    for (std::size_t index = 0; index < loads.size(); ++index) {
      const auto [feeder_index, threshold] = zone.balance_feeders[index];
      items.push_back({threshold, {zone.feeders[feeder_index], {loads[index], zone.zone}}});
    }
  }
  std::ranges::stable_sort(items, {}, [](const auto& item) { return item.first; });
  const auto list = items | std::views::values;
  return {list.begin(), list.end()};
}

FeederLoads subtract_loads(FeederLoads loads, const FeederLoads& removed) {
  std::erase_if(loads, [&](const auto& item) { return removed.contains(item.first); });
  return loads;
}

/// A bound on the load that the last count events add to their entry in all zones, in W.
std::int64_t bound_added_load_w(const CommonSection& common, std::span<const EventRecord> events,
                                std::size_t count) {
  EpisodeBalance balance;
  const auto bound_load = [&](std::span<const EventRecord> appended) {
    const EntryExtent extent = balance.append_events(common, appended);
    return bound_entry_load(common, balance.get_members(), extent);
  };
  const std::size_t earlier_count = std::max(events.size(), count) - count;
  const std::int64_t earlier_load = bound_load(events.first(earlier_count));
  const std::int64_t load = bound_load(events.subspan(earlier_count)) - earlier_load;
  return std::clamp<std::int64_t>(load, 0, INT32_MAX) * common.unit_w;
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
  void add_carried_events(const EventLog& log, const TableFinder& find_table,
                          const auto& find_opened, const auto& find_carried) {
    visit_earlier_versions(log, prefix_, [&](const EventPrefix& earlier, std::size_t count) {
      if (carried_count_ == 0) {
        max_growth_ = bound_growth(find_table(earlier.table), earlier, count);
      }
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
    const FeederLoads added = subtract_loads(entry, carried_entry);
    opened.insert(added.begin(), added.end());
    // The feeders beyond the balance level relieve a branch, so they go first.
    auto candidates = balance_list_;
    std::ranges::rotate(candidates, std::ranges::find_if_not(candidates, [&](const auto& item) {
                          return carried_entry.contains(item.first);
                        }));
    std::map<ZoneId, std::int64_t> missing_loads = sum_by_zone(entry);
    const auto opened_loads = sum_by_zone(opened);
    const auto reused_loads = sum_by_zone(subtract_loads(added, subtract_loads(added, carried_)));
    const auto rounding_loads = bound_rounding();
    for (auto& [zone, missing] : missing_loads) {
      missing -= opened_loads.contains(zone) ? opened_loads.at(zone) : 0;
      if (max_growth_) {
        missing = std::min(
            missing, *max_growth_ + (rounding_loads.contains(zone) ? rounding_loads.at(zone) : 0) +
                         (reused_loads.contains(zone) ? reused_loads.at(zone) : 0));
      }
    }
    for (const auto& [feeder, item] : candidates) {
      if (carried_entry.contains(feeder) && !opened.contains(feeder)) {
        std::int64_t& missing = missing_loads[get_balance_zone(item)];
        if (2 * missing >= item.load) {
          opened.emplace(feeder, item);
        }
        missing -= item.load;
      }
    }
    if (table_.common.uses_running_maximum && table_.zones.size() == table_.common.zone_count) {
      add_remainder(entry, carried_entry, candidates, opened);
    }
    return opened;
  }

 private:
  /// What the zones cannot replace within themselves comes from any zone.
  static void add_remainder(const FeederLoads& entry, const FeederLoads& carried_entry,
                            const BalanceList& candidates, FeederLoads& opened) {
    std::int64_t missing = 0;
    for (const auto& [feeder, item] : entry) {
      missing += item.load;
    }
    for (const auto& [feeder, item] : opened) {
      missing -= item.load;
    }
    for (const auto& [feeder, item] : candidates) {
      if (carried_entry.contains(feeder) && !opened.contains(feeder)) {
        if (2 * missing >= item.load) {
          opened.emplace(feeder, item);
        }
        missing -= item.load;
      }
    }
  }

  ZoneId get_balance_zone(const FeederLoad& item) const {
    return table_.common.uses_running_maximum ? item.zone : 0;
  }

  std::map<ZoneId, std::int64_t> sum_by_zone(const FeederLoads& loads) const {
    std::map<ZoneId, std::int64_t> sums;
    for (const FeederLoad& item : loads | std::views::values) {
      sums[get_balance_zone(item)] += item.load;
    }
    return sums;
  }

  /// By zone: its largest feeder, if the carried events shed for lost supply. The bounds on their
  /// load do not show where in a feeder that shed ends.
  std::map<ZoneId, std::int64_t> bound_rounding() const {
    std::map<ZoneId, std::int64_t> loads;
    const auto carried = prefix_.events.first(carried_count_);
    const auto has_own_shed = [&](const EventRecord& event) {
      const auto& rules = table_.common.contingencies;
      return event.id.contingency < rules.size() && rules[event.id.contingency].loss > 0 &&
             !rules[event.id.contingency].credits.empty();
    };
    if (max_growth_ &&
        (std::ranges::any_of(carried, has_own_shed) ||
         EpisodeBalance().evaluate_events(table_.common, carried).balance_level > 0)) {
      for (const auto& [feeder, item] : balance_list_) {
        loads[item.zone] = std::max(loads[item.zone], item.load);
      }
    }
    return loads;
  }

  /// What this table's entry for the first count events exceeds their shed by, in all zones. The
  /// last of them has the prefix earlier. nullopt unless both tables are held and state their unit.
  std::optional<std::int64_t> bound_growth(const ArmingTable* earlier_table,
                                           const EventPrefix& earlier, std::size_t count) const {
    const CommonSection& common = table_.common;
    if (earlier_table == nullptr || earlier_table->common.unit_w == 0 || common.unit_w == 0) {
      return std::nullopt;
    }
    const std::int64_t growth_w = bound_added_load_w(common, prefix_.events.first(count), count) -
                                  bound_added_load_w(earlier_table->common, earlier.events, count);
    return std::max<std::int64_t>(0, growth_w) / common.unit_w;
  }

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
  BalanceList balance_list_;
  FeederLoads carried_;
  std::size_t carried_count_ = 0;
  std::optional<std::int64_t> max_growth_;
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
    opened.add_carried_events(log, find_table, find_entry, find_entry);
    return opened.list_loads(earlier.events.size());
  };
  OpenedFeeders opened(prefix, table);
  opened.add_carried_events(log, find_table, find_opened, find_entry);
  const std::size_t count = prefix.events.size();
  const FeederLoads loads = subtract_loads(opened.list_loads(count), opened.list_loads(count - 1));
  const auto feeders = loads | std::views::keys;
  return {feeders.begin(), feeders.end()};
}

}  // namespace

TopUpSource find_top_up_source(const EventLog& log, const EventPrefix& prefix,
                               const ArmingTable& table, const TableFinder& find_table) {
  TopUpSource source = TopUpSource::none;
  visit_earlier_versions(log, prefix, [&](const EventPrefix& earlier, std::size_t /*count*/) {
    if (earlier.table.version != default_version) {
      const ArmingTable* const content = find_table(earlier.table);
      const bool is_local = content != nullptr && content->common.uses_running_maximum &&
                            table.common.uses_running_maximum;
      source = std::max(source, is_local ? TopUpSource::own_zone : TopUpSource::detector);
    }
  });
  return source;
}

EventTargets list_targets(const EventLog& log, const EventPrefix& prefix, const ArmingTable& table,
                          const TableFinder& find_table) {
  TargetSelector selector;
  const std::vector<FeederId>& added = selector.select_targets(log, prefix, table, find_table);
  const UnitSet& units = selector.select_unit_targets(log, prefix, table, find_table);
  bool has_handover = false;
  visit_earlier_versions(log, prefix, [&](const EventPrefix& earlier, std::size_t /*count*/) {
    has_handover |= find_table(earlier.table) != nullptr;
  });
  const EventRecord& last = prefix.events.back();
  if (!has_handover || last.is_disarmed || adds_no_deficit(last) ||
      get_contingency_state(table.common, last.id.contingency) != ContingencyState::armed) {
    return {added, false, units};
  }
  std::vector<FeederId> feeders = list_handover_targets(log, prefix, table, find_table);
  const bool has_top_up = !std::ranges::includes(added, feeders);
  return {std::move(feeders), has_top_up, units};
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
