#include "controller/alarms/underfrequency_sheds.hpp"

#include "controller/alarms/alarm_conditions.hpp"
#include "controller/alarms/alarm_parameters.hpp"
#include "controller/estimation/state_estimator.hpp"

namespace ras {
namespace {

bool is_underfrequency_trip(const TripRecord& trip) {
  return is_frequency_cause(trip.cause) && trip.outcome == TripOutcome::tripped;
}

}  // namespace

std::vector<UnderfrequencyShed> list_underfrequency_sheds(const History& history) {
  std::vector<TripRecord> trips;
  std::ranges::copy_if(*history.other_trips, std::back_inserter(trips), is_underfrequency_trip);
  std::ranges::stable_sort(trips, {}, &TripRecord::commanded_at);
  std::vector<UnderfrequencyShed> sheds;
  std::map<TripCause, std::size_t> latest_indices;
  for (const TripRecord& trip : trips) {
    const auto [latest, is_first] = latest_indices.try_emplace(trip.cause);
    if (is_first ||
        trip.commanded_at - sheds[latest->second].ended_at > AlarmParameters::max_trip_gap) {
      latest->second = sheds.size();
      sheds.push_back({trip.cause, trip.commanded_at});
    }
    UnderfrequencyShed& shed = sheds[latest->second];
    shed.ended_at = trip.commanded_at;
    shed.feeders.push_back(trip.actuator.get_feeder());
    shed.load_mw += trip.load_mw;
  }
  return sheds;
}

void add_underfrequency_alarm(const EstimateContext& context, TimePoint now,
                              std::vector<Alarm>& alarms) {
  const std::vector<Opening> openings = context.estimator.openings.list_openings(now);
  for (const auto& [cause, name] :
       {std::pair(TripCause::underfrequency, alarm_names::underfrequency_shed),
        std::pair(TripCause::frequency_loop, alarm_names::frequency_loop_shed)}) {
    std::vector<ElementId> feeders;
    double load_mw = 0;
    for (const Opening& opening : openings) {
      if (opening.state == OpeningState::open && opening.cause == cause) {
        feeders.push_back({ElementKind::feeder, opening.feeder});
        load_mw += opening.removed.lower_mw;
      }
    }
    if (!feeders.empty()) {
      add_alarm(
          alarms, name, "",
          fmt::format("{:.1f} MW: {}", load_mw, list_first_names(context.get_model(), feeders)),
          feeders);
    }
  }
}

}  // namespace ras
