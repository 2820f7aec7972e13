#include "controller/alarms/underfrequency_sheds.hpp"

#include "controller/alarms/alarm_conditions.hpp"
#include "controller/estimation/state_estimator.hpp"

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

void add_underfrequency_alarm(const ControllerContext& context, TimePoint now,
                              std::vector<Alarm>& alarms) {
  std::vector<ElementId> feeders;
  double load_mw = 0;
  for (const Opening& opening : context.estimator.openings.list_openings(now)) {
    if (opening.state == OpeningState::open && opening.cause == TripCause::underfrequency) {
      feeders.push_back({ElementKind::feeder, opening.feeder});
      load_mw += opening.removed.lower_mw;
    }
  }
  if (!feeders.empty()) {
    add_alarm(alarms, alarm_names::underfrequency_shed, "",
              fmt::format("{:.1f} MW: {}", load_mw, list_first_names(context.model, feeders)),
              feeders);
  }
}

}  // namespace ras
