#include "controller/state/shed_ledger.hpp"

#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

void confirm_opening(ShedLedger::Entry& entry, TimePoint time) {
  // No restoration has named an opening that is later than the one in the ledger.
  if (!entry.expected_trip && time > entry.opened_at + timing::event_life) {
    entry.restoration_at.reset();
  }
  entry.expected_trip.reset();
  entry.opened_at = std::max(entry.opened_at, time);
}

}  // namespace

void ShedLedger::record_target(const TripRecord& trip) {
  Entry& entry = entries_[trip.actuator.get_feeder()];
  const bool is_confirmed_open = entry.is_shed() && !entry.expected_trip;
  if (!is_confirmed_open && trip.commanded_at > std::max(entry.opened_at, entry.closed_at)) {
    entry.opened_at = trip.commanded_at;
    entry.expected_trip = trip;
    entry.restoration_at.reset();
  }
}

void ShedLedger::record_trip(const TripRecord& trip) {
  Entry& entry = entries_[trip.actuator.get_feeder()];
  // The command can precede the event that selects the feeder, if it names an earlier event.
  // Any opening since the last close also means that the expected trip found the breaker open.
  if (trip.outcome == TripOutcome::tripped &&
      (trip.commanded_at + timing::event_life >= entry.opened_at ||
       trip.commanded_at > entry.closed_at)) {
    confirm_opening(entry, trip.commanded_at);
  }
}

void ShedLedger::record_closed(FeederId feeder, TimePoint time) {
  Entry& entry = entries_[feeder];
  entry.closed_at = std::max(entry.closed_at, time);
  if (!entry.is_shed()) {
    entry = {entry.opened_at, entry.closed_at};
  }
}

void ShedLedger::record_opened(FeederId feeder, TimePoint time) {
  Entry& entry = entries_[feeder];
  confirm_opening(entry, std::max(time, entry.closed_at + 1us));
  entry.is_unproven = false;
}

void ShedLedger::record_unproven(FeederId feeder) {
  Entry& entry = entries_[feeder];
  entry.is_unproven = entry.is_shed();
}

void ShedLedger::record_restoration(std::span<const FeederId> feeders, TimePoint decided_at) {
  for (const FeederId feeder : feeders) {
    if (const auto entry = entries_.find(feeder);
        entry != entries_.end() && entry->second.is_shed()) {
      entry->second.restoration_at = decided_at;
    }
  }
}

void ShedLedger::cancel_restorations() {
  for (auto& [feeder, entry] : entries_) {
    entry.restoration_at.reset();
  }
}

void ShedLedger::erase_retired_feeders(const GridModel& model) {
  std::erase_if(entries_,
                [&](const auto& entry) { return model.feeders.at(entry.first).is_retired; });
}

void ShedLedger::limit_times(TimePoint limit) {
  for (auto& [feeder, entry] : entries_) {
    entry.closed_at = std::min(entry.closed_at, entry.is_shed() ? limit - 1us : limit);
    entry.opened_at = std::min(entry.opened_at, limit);
    entry.is_unproven |= entry.expected_trip.has_value();
    entry.expected_trip.reset();
  }
}

std::vector<FeederId> ShedLedger::get_shed_feeders() const {
  std::vector<FeederId> feeders;
  for (const auto& [feeder, entry] : entries_) {
    if (entry.is_shed()) {
      feeders.push_back(feeder);
    }
  }
  return feeders;
}

}  // namespace ras
