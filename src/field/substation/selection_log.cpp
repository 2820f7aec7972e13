#include "field/substation/selection_log.hpp"

#include <algorithm>

#include "scheme/protocol/episode.hpp"
#include "scheme/protocol/event_time.hpp"

namespace ras {
namespace {

/// Removes up to count items from the front of remaining, and returns them.
template <typename T>
std::vector<T> take_first_items(std::span<const T>& remaining, std::size_t count) {
  const auto part = remaining.first(std::min(remaining.size(), count));
  remaining = remaining.subspan(part.size());
  return {part.begin(), part.end()};
}

/// Each part fits a datagram.
std::vector<Selection> split_selection(const Selection& selection) {
  std::vector<Selection> parts;
  std::span<const SelectedFeeder> feeders = selection.feeders;
  std::span<const SelectedUnit> units = selection.units;
  do {
    parts.push_back({selection.report, selection.version, selection.default_table,
                     take_first_items(feeders, Selection::max_feeder_count),
                     take_first_items(units, Selection::max_unit_count)});
  } while (!feeders.empty() || !units.empty());
  return parts;
}

bool has_target(const Selection& selection) {
  return !selection.feeders.empty() || !selection.units.empty();
}

}  // namespace

SelectionLog::SelectionLog(const BreakerBank& breakers, const UnitBank& units,
                           std::size_t reserved_event_count)
    : breakers_(breakers), units_(units), entries_(reserved_event_count) {
  for (Entry& entry : entries_) {
    entry.selection.feeders.reserve(breakers.get_feeders().size());
    entry.selection.units.reserve(units.get_units().size());
  }
}

void SelectionLog::record_selection(const EventRecord& report, Version version,
                                    std::span<const FeederId> feeders, TimePoint now) {
  const bool is_version_evident =
      report.hold == Duration{} && (version == report.table.version || version == default_version);
  if (report.id.is_test || (feeders.empty() && is_version_evident)) {
    return;
  }
  Selection& selection = find_or_add_selection(report, version, now);
  for (const FeederId feeder : feeders) {
    if (std::ranges::count(selection.feeders, feeder, &SelectedFeeder::feeder) == 0) {
      selection.feeders.push_back({feeder, breakers_.get_position(feeder)});
      has_changed_ = true;
    }
  }
}

void SelectionLog::record_units(const EventRecord& report, Version version, const UnitSet& units,
                                TimePoint now) {
  if (report.id.is_test || units.empty()) {
    return;
  }
  Selection& selection = find_or_add_selection(report, version, now);
  for (const UnitId unit : units) {
    if (std::ranges::count(selection.units, unit, &SelectedUnit::unit) == 0) {
      selection.units.push_back({unit, units_.get_position(unit)});
      has_changed_ = true;
    }
  }
}

Selection& SelectionLog::find_or_add_selection(const EventRecord& report, Version version,
                                               TimePoint now) {
  auto entry = std::ranges::find_if(entries_, [&](const Entry& other) {
    return other.due_at != no_deadline && is_same_loss(other.selection.report, report) &&
           (other.selection.version == version || !has_target(other.selection));
  });
  if (entry == entries_.end()) {
    entry = std::ranges::find(entries_, no_deadline, &Entry::due_at);
    entry = entry != entries_.end() ? entry : entries_.emplace(entry);
    entry->due_at = now + timing::event_life;
    deadline_ = std::min(deadline_, entry->due_at);
  }
  Selection& selection = entry->selection;
  selection.report = report;
  selection.version = version;
  selection.default_table = version == default_version ? default_table_ : TableId{};
  return selection;
}

void SelectionLog::mark_provisional(const EventRecord& report, Version version) {
  for (Entry& entry : entries_) {
    entry.is_provisional |= entry.due_at != no_deadline && entry.selection.version == version &&
                            is_same_loss(entry.selection.report, report);
  }
}

void SelectionLog::move_provisional_selection(const EventRecord& report, Version version) {
  for (Entry& entry : entries_) {
    if (entry.is_provisional && version != default_version &&
        is_same_loss(entry.selection.report, report)) {
      entry.selection.report = report;
      entry.selection.version = version;
      entry.is_provisional = false;
      has_changed_ |= has_target(entry.selection);
    }
  }
}

std::vector<Selection> SelectionLog::list_pending_statements() const {
  std::vector<Selection> statements;
  for (const Entry& entry : entries_) {
    if (has_target(entry.selection) && !entry.is_provisional) {
      std::ranges::move(split_selection(entry.selection), std::back_inserter(statements));
    }
  }
  return statements;
}

bool SelectionLog::queue_statements(ConfirmationQueue& confirmations, TimePoint now) {
  if (now < deadline_) {
    return false;
  }
  deadline_ = no_deadline;
  for (auto& [selection, due_at, is_provisional] : entries_) {
    if (now < due_at) {
      deadline_ = std::min(deadline_, due_at);
      continue;
    }
    for (Selection& part : split_selection(selection)) {
      confirmations.add_statement(std::move(part), now);
    }
    has_changed_ |= is_provisional && has_target(selection);
    selection.units.clear();
    selection.feeders.clear();
    due_at = no_deadline;
    is_provisional = false;
  }
  return true;
}

void SelectionLog::shift_times(Duration step) {
  deadline_ += deadline_ == no_deadline ? 0us : step;
  for (auto& [selection, due_at, is_provisional] : entries_) {
    if (due_at != no_deadline) {
      shift_event_time(selection.report, step);
      due_at += step;
    }
  }
}

}  // namespace ras
