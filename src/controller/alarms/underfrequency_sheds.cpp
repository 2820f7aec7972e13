#include "controller/alarms/underfrequency_sheds.hpp"

#include "controller/alarms/alarm_conditions.hpp"

namespace ras {
namespace {

constexpr Duration max_trip_gap = 10s;

bool is_underfrequency_trip(const TripRecord& trip) {
  return trip.cause == TripCause::underfrequency && trip.outcome == TripOutcome::tripped;
}

}  // namespace

std::vector<UnderfrequencyShed> list_underfrequency_sheds(const History& history) {
  std::vector<TripRecord> trips;
  std::ranges::copy_if(*history.other_trips, std::back_inserter(trips), is_underfrequency_trip);
  std::ranges::stable_sort(trips, {}, &TripRecord::commanded_at);
  std::vector<UnderfrequencyShed> sheds;
  for (const TripRecord& trip : trips) {
    if (sheds.empty() || trip.commanded_at - sheds.back().ended_at > max_trip_gap) {
      sheds.push_back({trip.commanded_at});
    }
    sheds.back().ended_at = trip.commanded_at;
    sheds.back().feeders.push_back(trip.feeder);
    sheds.back().load_mw += trip.load_mw;
  }
  return sheds;
}

void add_underfrequency_alarm(const ControllerContext& context, std::vector<Alarm>& alarms) {
  const auto& ledger = context.state.get_ledger().get_entries();
  std::vector<ElementId> feeders;
  double load_mw = 0;
  for (const TripRecord& trip : *context.get_history().other_trips) {
    const auto entry = is_underfrequency_trip(trip) ? ledger.find(trip.feeder) : ledger.end();
    if (entry != ledger.end() && entry->second.is_shed() &&
        entry->second.closed_at < trip.commanded_at) {
      feeders.push_back({ElementKind::feeder, trip.feeder});
      load_mw += trip.load_mw;
    }
  }
  if (!feeders.empty()) {
    add_alarm(alarms, alarm_names::underfrequency_shed, "",
              fmt::format("{:.1f} MW: {}", load_mw, list_first_names(context.model, feeders)),
              feeders);
  }
}

}  // namespace ras
