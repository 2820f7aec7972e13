#include "controller/state/shed_ledger.hpp"

#include "scheme/protocol/timing.hpp"

namespace ras {

void ShedLedger::record_target(const TripRecord& trip) {
  Entry& entry = entries_[trip.feeder];
  const bool is_confirmed_open = entry.is_shed() && !entry.expected_trip;
  if (!is_confirmed_open && trip.commanded_at > std::max(entry.opened_at, entry.closed_at)) {
    entry.opened_at = trip.commanded_at;
    entry.expected_trip = trip;
  }
}

void ShedLedger::record_trip(const TripRecord& trip) {
  Entry& entry = entries_[trip.feeder];
  // The command can precede the event that selects the feeder, if it names an earlier event.
  // Any opening since the last close also means that the expected trip found the breaker open.
  if (trip.outcome == TripOutcome::tripped &&
      (trip.commanded_at + timing::event_life >= entry.opened_at ||
       trip.commanded_at > entry.closed_at)) {
    entry.expected_trip.reset();
    entry.opened_at = std::max(entry.opened_at, trip.commanded_at);
  }
}

void ShedLedger::record_closed(FeederId feeder, TimePoint time) {
  Entry& entry = entries_[feeder];
  entry.closed_at = std::max(entry.closed_at, time);
  if (!entry.is_shed()) {
    entry.expected_trip.reset();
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
