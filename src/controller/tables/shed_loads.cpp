#include "controller/tables/shed_loads.hpp"

#include <ranges>

#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// For each shed feeder that is open with no max_mw: the load of its trip, if that is stored.
std::map<FeederId, std::optional<float>> find_stored_loads_mw(const ReplicatedState& state,
                                                              const GridSnapshot& snapshot) {
  std::map<FeederId, std::optional<float>> loads_mw;
  std::map<FeederId, TimePoint> opening_times;
  TimePoint earliest_time = no_deadline;
  for (const auto& [feeder, entry] : state.get_ledger().get_entries()) {
    const PointState& point = snapshot.feeders[feeder];
    if (entry.is_shed() && !point.is_closed && point.max_mw == 0) {
      opening_times.emplace_hint(opening_times.end(), feeder, entry.opened_at);
      loads_mw.emplace_hint(loads_mw.end(), feeder, std::nullopt);
      earliest_time = std::min(earliest_time, entry.opened_at);
    }
  }
  const auto recall_load = [&](const TripRecord& trip) {
    const auto opening = opening_times.find(trip.feeder);
    if (opening != opening_times.end() &&
        trip.commanded_at >= opening->second - timing::table_life) {
      loads_mw[trip.feeder] = std::max(0.0F, trip.load_mw);
      if (trip.load_mw > 0) {
        opening_times.erase(opening);
      }
    }
  };
  const History& history = state.get_history();
  for (const TripRecord& trip : *history.other_trips | std::views::reverse) {
    if (opening_times.empty() || trip.commanded_at < earliest_time - timing::table_life) {
      break;
    }
    recall_load(trip);
  }
  // A make-up can follow its event by minutes.
  constexpr Duration max_makeup_delay = 10min;
  for (const EventPointer& event : history.events | std::views::reverse) {
    if (opening_times.empty() || event->record.detected_at < earliest_time - max_makeup_delay) {
      break;
    }
    if (!event->record.id.is_test) {
      std::ranges::for_each(event->trips, recall_load, &StoredTrip::trip);
    }
  }
  return loads_mw;
}

}  // namespace

void recall_shed_loads(const ReplicatedState& state, GridSnapshot& snapshot) {
  for (const auto& [feeder, load_mw] : find_stored_loads_mw(state, snapshot)) {
    snapshot.feeders[feeder].max_mw = load_mw.value_or(0);
  }
}

bool has_unstored_trip(const ReplicatedState& state, const GridSnapshot& snapshot) {
  return std::ranges::any_of(find_stored_loads_mw(state, snapshot), [&](const auto& item) {
    return !item.second && state.get_ledger().get_entries().at(item.first).is_proven();
  });
}

}  // namespace ras
