#include "sim/audit/expected_shed.hpp"

#include <ranges>

namespace ras::sim::audit {
namespace {

std::vector<RuleEvent> list_rule_events(std::span<const Loss* const> losses) {
  std::vector<RuleEvent> events;
  for (const Loss* const loss : losses) {
    events.push_back(
        {loss->contingency, loss->history_power_kw.value_or(loss->power_kw), loss->history_step});
  }
  return events;
}

bool is_fresh(const RunRecords& run, const Table& table, TimePoint time) {
  return table.committed_at <= time + run.trip_deadline &&
         time <= table.snapshot.to + run.table_life;
}

/// The version that most of the loss's table trips name.
std::optional<Version> find_commanded_version(const RunRecords& run, const Loss& loss) {
  std::map<Version, int> counts;
  for (const Command* const trip : run.trips[loss.index]) {
    if (trip->cause == "table") {
      ++counts[trip->version];
      std::ranges::for_each(trip->alternative_versions, [&](Version other) { ++counts[other]; });
    }
  }
  for (const UnitCommand& trip : run.unit_commands) {
    if (trip.loss == &loss && trip.cause == "table" && !trip.is_test) {
      ++counts[trip.version];
    }
  }
  const auto most = std::ranges::max_element(counts, {}, [](auto item) { return item.second; });
  return counts.empty() ? std::nullopt : std::optional(most->first);
}

/// With no trip to show it, the version is the history's, and otherwise the newest.
const Table* choose_table(const RunRecords& run, const Loss& loss) {
  const std::optional<Version> commanded = find_commanded_version(run, loss);
  const std::optional<Version> version = commanded ? commanded : loss.history_version;
  for (const auto& [number, table] : run.tables | std::views::reverse) {
    if ((version ? number == *version : table.snapshot.to <= loss.time) &&
        (commanded || is_fresh(run, table, loss.time))) {
      return &table;
    }
  }
  return nullptr;
}

/// Whether no record names the loss's version, and it can be one whose table was not archived.
bool is_version_unknown(const RunRecords& run, const Loss& loss) {
  const Interval life{loss.time - run.table_life, loss.time};
  return loss.history == nullptr && run.trips[loss.index].empty() &&
         std::ranges::any_of(run.commits, [&](const auto& commit) {
           return !run.tables.contains(commit.first) &&
                  life.contains(commit.second.begin()->second);
         });
}

FeederSet compute_added_feeders(const Table& table, const Losses& losses, FeederSet entry) {
  for (const FeederId feeder : compute_entry(table, std::span(losses).first(losses.size() - 1))) {
    entry.erase(feeder);
  }
  return entry;
}

/// Appends the losses that a node can hear of before the last one's deadline.
Losses append_overlapping_losses(const RunRecords& run, Losses losses) {
  const Loss& last = *losses.back();
  for (const Loss& later : std::span(run.losses).subspan(last.index + 1)) {
    if (later.time <= last.time + run.trip_deadline) {
      losses.push_back(&later);
    }
  }
  return losses;
}

/// A substation can have heard other reports than the history has. This puts the losses, other than
/// the last one, in their true order.
Losses apply_time_order(Losses losses) {
  std::ranges::stable_sort(losses.begin(), losses.end() - 1, {}, &Loss::time);
  return losses;
}

/// The targets that stayed closed, and the trips that neither the open losses nor the overlapping
/// later ones select: a command can name any of those.
std::ptrdiff_t count_mismatches(const RunRecords& run, const Table& table, const Losses& open) {
  const Loss& loss = *open.back();
  const FeederSet entry = compute_entry(table, open);
  const FeederSet selected = compute_full_entry(table, append_overlapping_losses(run, open));
  return std::ranges::count_if(run.trips[loss.index],
                               [&](const Command* trip) {
                                 return trip->cause == "table" && !selected.contains(trip->feeder);
                               }) +
         std::ranges::count_if(compute_added_feeders(table, open, entry), [&](FeederId feeder) {
           return !run.is_open(feeder, loss.time + run.trip_deadline) &&
                  !run.faults.is_jammed(feeder, {loss.time, loss.time + run.trip_deadline}) &&
                  run.find_delivery_fault(loss, run.get_substation(feeder), run.trip_deadline) ==
                      nullptr;
         });
}

/// The relays cannot order losses that are closer than their own delays, and the storm budget
/// depends on the order. What the other order withholds is not due.
std::vector<Losses> list_possible_orders(const RunRecords& run, const ExpectedShed& shed) {
  std::vector<Losses> orders{shed.open_losses};
  for (const Loss& other : run.losses) {
    if (&other == shed.loss || std::chrono::abs(other.time - shed.loss->time) > max_relay_delay) {
      continue;
    }
    Losses swapped = shed.open_losses;
    const bool is_earlier = std::erase(swapped, &other) > 0;
    swapped.insert(swapped.end() - (is_earlier ? 0 : 1), &other);
    orders.push_back(std::move(swapped));
    if (!is_earlier) {
      orders.front().insert(orders.front().end() - 1, &other);
    }
  }
  return orders;
}

void remove_order_dependent_targets(const RunRecords& run, ExpectedShed& shed) {
  for (const Losses& order : list_possible_orders(run, shed)) {
    const FeederSet entry = compute_entry(*shed.table, order);
    for (const FeederId feeder : FeederSet(shed.targets)) {
      if (!entry.contains(feeder)) {
        shed.order_dependent_feeders.insert(feeder);
        shed.alternative_feeders.insert(shed.targets.extract(feeder));
      }
    }
  }
}

void add_unit_targets(const RunRecords& run, ExpectedShed& shed,
                      std::span<const ExpectedShed> earlier) {
  const std::set<UnitId> selected = compute_unit_entry(*shed.table, shed.open_losses);
  std::set<UnitId> added = selected;
  const auto earlier_losses = std::span(shed.open_losses).first(shed.open_losses.size() - 1);
  for (const UnitId unit : compute_unit_entry(*shed.table, earlier_losses)) {
    added.erase(unit);
  }
  std::erase_if(added, [&](UnitId unit) {
    return run.is_open(unit, shed.loss->time) ||
           std::ranges::any_of(earlier_losses, [&](const Loss* loss) {
             return earlier[loss->index].unit_targets.contains(unit);
           });
  });
  for (const Losses& order : list_possible_orders(run, shed)) {
    const std::set<UnitId> entry = compute_unit_entry(*shed.table, order);
    for (const UnitId unit : compute_unit_entry(*shed.table, std::array{shed.loss})) {
      if (entry.contains(unit) != selected.contains(unit)) {
        shed.alternative_units.insert(unit);
      }
    }
  }
  std::ranges::set_difference(added, shed.alternative_units,
                              std::inserter(shed.unit_targets, shed.unit_targets.end()));
}

/// A new version can select other feeders for losses that an older one has shed for. No promise
/// says that the next loss must open those too. Only their load is due.
void remove_unused_corrections(const RunRecords& run, ExpectedShed& shed,
                               std::span<const ExpectedShed> earlier) {
  const FeederSet added = compute_added_feeders(*shed.table, shed.open_losses, shed.targets);
  if (std::all_of(shed.open_losses.begin(), shed.open_losses.end() - 1, [&](const Loss* loss) {
        const Table* const table = earlier[loss->index].table;
        return table == nullptr || table == shed.table;
      })) {
    return;
  }
  shed.targets = added;
  const FeederSet entry = compute_entry(*shed.table, shed.open_losses);
  double missing_mw = shed.table->sum_load_mw(entry) - shed.table->sum_load_mw(added);
  for (const Loss* const loss : std::span(shed.open_losses).first(shed.open_losses.size() - 1)) {
    const ExpectedShed& other = earlier[loss->index];
    missing_mw -= other.table == nullptr ? 0
                                         : other.table->sum_load_mw(other.targets) +
                                               other.correction_mw + other.reused_mw;
  }
  FeederSet reused = compute_added_feeders(*shed.table, shed.open_losses, entry);
  std::erase_if(reused, [&](FeederId feeder) {
    return added.contains(feeder) || !run.is_open(feeder, shed.loss->time);
  });
  shed.reused_mw = std::max(std::min(missing_mw, shed.table->sum_load_mw(reused)), 0.0);
  shed.correction_mw = std::max(missing_mw - shed.reused_mw, 0.0);
}

/// earlier has the sheds of the losses before this one.
ExpectedShed compute_expected_shed(const RunRecords& run, const Loss& loss,
                                   std::span<const ExpectedShed> earlier) {
  ExpectedShed shed{&loss, choose_table(run, loss), {&loss}};
  if (shed.table == nullptr || (loss.is_unloaded && !loss.is_reported)) {
    return shed;
  }
  shed.open_losses = std::ranges::min(
      list_open_losses(run, *shed.table, loss) | std::views::reverse, {},
      [&](const Losses& open) { return count_mismatches(run, *shed.table, open); });
  shed.targets = compute_entry(*shed.table, shed.open_losses);
  std::ranges::set_difference(compute_full_entry(*shed.table, shed.open_losses), shed.targets,
                              std::inserter(shed.withheld_feeders, shed.withheld_feeders.end()));
  for (std::size_t count = 1; count < shed.open_losses.size(); ++count) {
    const ExpectedShed& other = earlier[shed.open_losses[count - 1]->index];
    const FeederSet entry =
        other.table != nullptr && other.table != shed.table
            ? compute_entry(*other.table, other.open_losses)
            : compute_entry(*shed.table, std::span(shed.open_losses).first(count));
    std::erase_if(shed.targets, [&](FeederId feeder) { return entry.contains(feeder); });
  }
  remove_unused_corrections(run, shed, earlier);
  if (const Losses losses = append_overlapping_losses(run, shed.open_losses);
      losses.size() > 1 && !shed.table->rule.is_assured(list_rule_events(losses))) {
    const Duration flight_time = run.max_delay + max_relay_delay;
    shed.alternative_feeders = compute_alternative_feeders(
        *shed.table, losses, {loss.time - flight_time, loss.time + max_relay_delay});
  }
  remove_order_dependent_targets(run, shed);
  if (!run.grid.trippable_units.empty()) {
    add_unit_targets(run, shed, earlier);
  }
  shed.certain_targets = is_version_unknown(run, loss) ? FeederSet() : shed.targets;
  for (const Table& table : run.tables | std::views::values) {
    if (is_fresh(run, table, loss.time)) {
      const Losses open =
          append_overlapping_losses(run, list_open_losses(run, table, loss).front());
      const FeederSet entry = table.rule.is_assured(list_rule_events(open))
                                  ? compute_entry(table, std::array{&loss})
                                  : FeederSet();
      std::erase_if(shed.certain_targets, [&](FeederId feeder) { return !entry.contains(feeder); });
    }
  }
  return shed;
}

}  // namespace

std::vector<ExpectedShed> compute_expected_sheds(const RunRecords& run) {
  std::vector<ExpectedShed> sheds;
  sheds.reserve(run.losses.size());
  for (const Loss& loss : run.losses) {
    sheds.push_back(compute_expected_shed(run, loss, sheds));
  }
  return sheds;
}

FeederSet compute_entry(const Table& table, std::span<const Loss* const> losses) {
  return table.rule.compute_entry(list_rule_events(losses));
}

std::set<UnitId> compute_unit_entry(const Table& table, std::span<const Loss* const> losses) {
  return table.rule.compute_unit_entry(list_rule_events(losses));
}

FeederSet compute_full_entry(const Table& table, std::span<const Loss* const> losses) {
  return table.rule.compute_full_entry(list_rule_events(losses));
}

FeederSet compute_smaller_loss_relief(const Table& table, std::span<const Loss* const> losses) {
  std::vector<RuleEvent> events;
  for (const Loss* const loss : losses) {
    events.push_back({loss->contingency});
  }
  FeederSet relief;
  std::ranges::set_difference(table.rule.compute_full_entry(events),
                              compute_full_entry(table, losses),
                              std::inserter(relief, relief.end()));
  return relief;
}

FeederSet compute_alternative_feeders(const Table& table, const Losses& losses, Interval interval) {
  FeederSet feeders;
  Losses known = losses;
  if (std::erase_if(known, [&](const Loss* loss) { return interval.contains(loss->time); }) < 2) {
    return feeders;
  }
  for (const Loss* const loss : losses) {
    if (interval.contains(loss->time)) {
      Losses others = losses;
      std::erase(others, loss);
      feeders.merge(compute_entry(table, others));
      for (Losses variant : {others, known}) {
        variant.push_back(loss);
        feeders.merge(compute_entry(table, variant));
      }
    }
  }
  feeders.merge(compute_full_entry(table, losses));
  return feeders;
}

std::vector<Losses> list_open_losses(const RunRecords& run, const Table& table, const Loss& last) {
  Losses open;
  for (const Loss& loss : std::span(run.losses).first(last.index)) {
    const bool is_covered = loss.time <= table.snapshot.to &&
                            (table.lost_elements.contains(loss.contingency) || loss.remaining_kw ||
                             loss.returned_at < table.snapshot.to);
    if (loss.is_reported && !is_covered) {
      open.push_back(&loss);
    }
  }
  open.push_back(&last);
  std::vector<Losses> candidates{open};
  while (open.size() > 1 && open.front()->time <= table.snapshot.to + max_relay_delay) {
    open.erase(open.begin());
    candidates.push_back(open);
  }
  for (const Losses& candidate : std::vector(candidates)) {
    if (Losses reordered = apply_time_order(candidate); reordered != candidate) {
      candidates.push_back(std::move(reordered));
    }
  }
  return candidates;
}

bool is_repeated_shed(const RunRecords& run, const Table& table, const Command& trip) {
  const Command* const close = run.find_last_operation(trip.feeder, trip.time - 1us);
  const Command* const earlier =
      close == nullptr ? nullptr : run.find_last_operation(trip.feeder, close->time - 1us);
  // The earlier loss's command can have found the breaker opening for another cause.
  const auto is_for_same_element = [&](const Command& command) {
    return Interval{earlier->time, close->time}.contains(command.time) && command.loss != nullptr &&
           command.loss->contingency == trip.loss->contingency;
  };
  return earlier != nullptr && !close->is_trip &&
         (close->time >= table.snapshot.from ||
          !run.faults.is_connected(run.get_substation(trip.feeder), table.snapshot)) &&
         (std::ranges::any_of(run.commands[trip.feeder], is_for_same_element) ||
          compute_entry(table, std::array{trip.loss}).contains(trip.feeder));
}

}  // namespace ras::sim::audit
