#include "controller/alarms/unit_alarms.hpp"

#include "controller/alarms/alarm_conditions.hpp"
#include "controller/estimation/state_estimator.hpp"

namespace ras {

void add_tripped_unit_alarm(const EstimateContext& context, std::vector<Alarm>& alarms) {
  std::vector<ElementId> units;
  double output_mw = 0;
  for (const auto& [unit, trip] : context.estimator.openings.list_tripped_units()) {
    units.push_back(to_actuator_element(unit));
    output_mw += trip.load_mw;
  }
  if (!units.empty()) {
    add_alarm(alarms, alarm_names::unit_tripped, "",
              fmt::format("{:.1f} MW: {}", output_mw, list_first_names(context.get_model(), units)),
              units);
  }
}

void add_untripped_unit_alarm(const GridModel& model, const EventId& event, double tripped_mw,
                              double entry_mw, const UnitSet& missing_units,
                              std::vector<Alarm>& alarms) {
  std::vector<ElementId> units;
  units.reserve(missing_units.size());
  for (const UnitId unit : missing_units) {
    units.push_back(to_actuator_element(unit));
  }
  add_alarm(alarms, alarm_names::unit_not_tripped, to_string(event),
            fmt::format("{:.1f} of {:.1f} MW is known to be tripped; no trip of {}", tripped_mw,
                        entry_mw, list_first_names(model, units)),
            units);
}

}  // namespace ras
