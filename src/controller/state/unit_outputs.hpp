#pragma once

#include <map>
#include <ranges>

#include "base/actuator.hpp"
#include "grid/element_names.hpp"
#include "grid/grid_model.hpp"

namespace ras {

/// Units, each with its output in MW.
using UnitOutputs = std::map<UnitId, double>;

inline double sum_outputs_mw(const UnitOutputs& units) {
  double total_mw = 0;
  for (const double output_mw : std::views::values(units)) {
    total_mw += output_mw;
  }
  return total_mw;
}

inline UnitSet list_unit_ids(const UnitOutputs& units) {
  const auto ids = std::views::keys(units);
  return {ids.begin(), ids.end()};
}

/// In ascending order, if both lists are.
inline std::vector<ActuatorId> list_actuators(const std::vector<FeederId>& feeders,
                                              const UnitSet& units) {
  std::vector<ActuatorId> actuators(feeders.begin(), feeders.end());
  actuators.insert(actuators.end(), units.begin(), units.end());
  return actuators;
}

inline ElementId to_actuator_element(ActuatorId actuator) {
  return {actuator.is_unit() ? ElementKind::generator : ElementKind::feeder, actuator.index};
}

/// The actuator must be in the model.
inline SubstationId get_actuator_substation(const GridModel& model, ActuatorId actuator) {
  return actuator.is_unit() ? model.buses[model.generators[actuator.index].bus].substation
                            : model.get_feeder_substation(actuator.get_feeder());
}

}  // namespace ras
