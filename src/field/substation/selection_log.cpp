#include "field/substation/selection_log.hpp"

#include <algorithm>

#include "scheme/protocol/episode.hpp"
#include "scheme/protocol/event_time.hpp"

namespace ras {

SelectionLog::SelectionLog(const BreakerBank& breakers, std::size_t reserved_event_count)
    : breakers_(breakers), entries_(reserved_event_count) {
  for (Entry& entry : entries_) {
    entry.selection.feeders.reserve(breakers.get_feeders().size());
  }
}

void SelectionLog::record_selection(const EventRecord& report, Version version,
                                    std::span<const FeederId> feeders, TimePoint now) {
  const bool is_version_evident =
      report.hold == Duration{} && (version == report.table.version || version == default_version);
  if (report.id.is_test || (feeders.empty() && is_version_evident)) {
    return;
  }
  auto entry = std::ranges::find_if(entries_, [&](const Entry& other) {
    return other.due_at != no_deadline && is_same_loss(other.selection.report, report) &&
           (other.selection.version == version || other.selection.feeders.empty());
  });
  if (entry == entries_.end()) {
    entry = std::ranges::find(entries_, no_deadline, &Entry::due_at);
    entry = entry != entries_.end() ? entry : entries_.emplace(entry);
    entry->due_at = now + timing::event_life;
  }
  Selection& selection = entry->selection;
  selection.report = report;
  selection.version = version;
  selection.default_table = version == default_version ? default_table_ : TableId{};
  for (const FeederId feeder : feeders) {
    if (std::ranges::count(selection.feeders, feeder, &SelectedFeeder::feeder) == 0) {
      selection.feeders.push_back({feeder, breakers_.get_position(feeder)});
    }
  }
}

bool SelectionLog::queue_statements(ConfirmationQueue& confirmations, TimePoint now) {
  bool has_queued = false;
  for (auto& [selection, due_at] : entries_) {
    if (now < due_at) {
      continue;
    }
    std::span<const SelectedFeeder> remaining = selection.feeders;
    do {
      const auto part = remaining.first(std::min(remaining.size(), Selection::max_feeder_count));
      remaining = remaining.subspan(part.size());
      confirmations.add_statement(Selection{selection.report,
                                            selection.version,
                                            selection.default_table,
                                            {part.begin(), part.end()}},
                                  now);
    } while (!remaining.empty());
    selection.feeders.clear();
    due_at = no_deadline;
    has_queued = true;
  }
  return has_queued;
}

TimePoint SelectionLog::get_deadline() const {
  return std::ranges::min_element(entries_, {}, &Entry::due_at)->due_at;
}

void SelectionLog::shift_times(Duration step) {
  for (auto& [selection, due_at] : entries_) {
    if (due_at != no_deadline) {
      shift_event_time(selection.report, step);
      due_at += step;
    }
  }
}

}  // namespace ras
