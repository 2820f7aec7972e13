#include "controller/state/prefix_entry.hpp"

#include "controller/state/default_targets.hpp"
#include "controller/state/feeder_set.hpp"
#include "controller/state/statements.hpp"
#include "scheme/protocol/default_layout.hpp"
#include "scheme/protocol/handover.hpp"
#include "scheme/table/entry_cache.hpp"

namespace ras {
namespace {

CarriedEvent make_carried_event(const EventRecord& event, std::vector<FeederId> feeders) {
  return {event.id,
          std::move(feeders),
          event.power_kw,
          event.remaining_kw,
          event.witness_kw,
          event.manual_shed_kw,
          {},
          event.commanded_by,
          names_roster(event),
          event.lost_supply_kw};
}

void assign_carried_part(StoredEvent& event, const EventPrefix& prefix, const History& history,
                         DecodedTableCache& decoded_tables) {
  event.carried_events.clear();
  event.carried_feeders.clear();
  event.carried_mw = 0;
  const TablePointer stored = history.find_table(prefix.table);
  if (!stored || prefix.table.version == default_version) {
    for (std::size_t index = 0;
         event.episode == event.record.id && index + 1 < prefix.events.size(); ++index) {
      event.carried_events.push_back(make_carried_event(prefix.events[index], {}));
    }
    return;
  }
  const auto table = decoded_tables.get_table(*stored);
  event.carried_feeders =
      subtract_feeders(list_entry_feeders(table->table, prefix.events), event.entry.feeders);
  event.carried_mw = get_total_mw(table->details, event.carried_feeders);
  std::vector<FeederId> earlier;
  UnitSet earlier_units;
  for (std::size_t count = 1; event.episode == event.record.id && count < prefix.events.size();
       ++count) {
    std::vector<FeederId> entry = list_entry_feeders(table->table, prefix.events.first(count));
    event.carried_events.push_back(
        make_carried_event(prefix.events[count - 1], subtract_feeders(entry, earlier)));
    earlier = std::move(entry);
    if (!table->table.common.units.empty()) {
      UnitSet units = list_entry_units(table->table, prefix.events.first(count));
      std::ranges::set_difference(units, earlier_units,
                                  std::back_inserter(event.carried_events.back().units));
      earlier_units = std::move(units);
    }
  }
}

/// What the storm budget keeps out of the entry. table is from a DecodedTableCache.
std::vector<FeederId> list_deferred_feeders(const ArmingTable& table, const EpisodeBalance& balance,
                                            const EntryExtent& extent) {
  const std::span<const ContingencyId> members = balance.get_members();
  EntryCache& cache = *table.common.entries.get_cache();
  return cache.get_feeders(members, {extent, {}, EntryCache::Selection::withheld}, [&] {
    return table.common.uses_running_maximum ? list_withheld_feeders(table, members, extent)
                                             : list_withheld_feeders(table, members);
  });
}

/// get_entry, for such a table.
std::vector<FeederId> list_full_loss_feeders(const ArmingTable& table,
                                             std::span<const ContingencyId> contingencies) {
  EntryCache& cache = *table.common.entries.get_cache();
  return cache.get_feeders(contingencies, {.selection = EntryCache::Selection::full_losses},
                           [&] { return get_entry(table, contingencies); });
}

}  // namespace

TableFinder make_table_finder(const History& history, DecodedTableCache& decoded_tables) {
  // The cache can evict a table during the computation.
  return [&, used_tables = std::vector<std::shared_ptr<const ComputedTable>>()](
             const TableId& id) mutable -> const ArmingTable* {
    const TablePointer stored = id.version == default_version ? nullptr : history.find_table(id);
    return stored ? &used_tables.emplace_back(decoded_tables.get_table(*stored))->table : nullptr;
  };
}

std::vector<ContingencyId> list_uncommanded_contingencies(std::span<const EventRecord> events) {
  std::vector<EventRecord> uncommanded_events(events.begin(), events.end());
  std::erase_if(uncommanded_events,
                [](const EventRecord& event) { return event.commanded_by.has_value(); });
  std::vector<ContingencyId> contingencies;
  list_contingencies(uncommanded_events, contingencies);
  return contingencies;
}

PrefixEntry compute_event_targets(const EventLog& log, const EventPrefix& prefix,
                                  const History& history, DecodedTableCache& decoded_tables) {
  const TablePointer stored = prefix.table.version == default_version
                                  ? history.find_default_table(prefix.events.back())
                                  : history.find_table(prefix.table);
  if (!stored) {
    return {prefix.table, false};
  }
  const auto table = decoded_tables.get_table(*stored);
  if (const std::optional<LocalDefault>& local_default = table->local_default) {
    PrefixEntry entry =
        predict_default_targets(*local_default, prefix.events, history, decoded_tables);
    entry.table = stored->image.id;
    return entry;
  }
  const EventTargets targets =
      list_targets(log, prefix, table->table, make_table_finder(history, decoded_tables));
  PrefixEntry entry{stored->image.id, true, targets.feeders,
                    get_total_mw(table->details, targets.feeders)};
  for (const UnitId unit : targets.units) {
    entry.units[unit] = table->details.generator_mw.at(get_generator_index(unit));
  }
  return entry;
}

double compute_deferred_mw(const EventPrefix& prefix, const History& history,
                           DecodedTableCache& decoded_tables) {
  const TablePointer stored =
      prefix.table.version == default_version ? nullptr : history.find_table(prefix.table);
  if (!stored) {
    return 0;
  }
  const auto table = decoded_tables.get_table(*stored);
  EpisodeBalance balance;
  const EntryExtent extent = balance.evaluate_events(table->table.common, prefix.events);
  return get_total_mw(table->details, list_deferred_feeders(table->table, balance, extent));
}

void assign_episode(StoredEvent& event, const StoredEvent* previous, const EventLog& log,
                    const EventPrefix& prefix, const History& history,
                    DecodedTableCache& decoded_tables) {
  event.episode = event.record.id;
  // The field can hold a local default that this history lacks, as after a restore from a backup.
  const bool is_default_unknown =
      history.format_level >= FormatLevel::level_1 && prefix.table.version == default_version &&
      event.record.table == TableId{} && !event.record.id.is_test && !find_stated_default(event);
  event.entry = is_default_unknown ? PrefixEntry{prefix.table, false}
                                   : compute_event_targets(log, prefix, history, decoded_tables);
  event.deferred_mw = 0;
  if (event.entry.is_known && prefix.table.version != default_version) {
    const auto table = decoded_tables.get_table(*history.find_table(prefix.table));
    const CommonSection& common = table->table.common;
    EpisodeBalance balance;
    const EntryExtent extent = balance.evaluate_events(common, prefix.events);
    event.entry.withheld_feeders = list_deferred_feeders(table->table, balance, extent);
    event.deferred_mw = get_total_mw(table->details, event.entry.withheld_feeders);
    // A smaller loss gets no relief from the rule. The make-up sheds what the measured flows need.
    if (balance.get_members().size() < prefix.events.size()) {
      const std::vector<ContingencyId> contingencies =
          list_uncommanded_contingencies(prefix.events);
      event.entry.withheld_feeders =
          unite_feeders(event.entry.withheld_feeders,
                        subtract_feeders(list_full_loss_feeders(table->table, contingencies),
                                         list_entry_feeders(table->table, prefix.events)));
    }
    event.entry.withheld_mw = get_total_mw(table->details, event.entry.withheld_feeders);
  }
  if (previous != nullptr && prefix.events.size() > 1 &&
      previous->entry.table == event.entry.table) {
    event.episode = previous->episode;
    event.entry.feeders = unite_feeders(previous->entry.feeders, event.entry.feeders);
    event.entry.load_mw += previous->entry.load_mw;
    event.entry.units.insert(previous->entry.units.begin(), previous->entry.units.end());
  }
  assign_carried_part(event, prefix, history, decoded_tables);
}

}  // namespace ras
