#pragma once

#include "base/element_id.hpp"
#include "controller/state/history.hpp"

namespace ras::api {

// A record shows the names that its elements had at its time, whatever has been renamed since.

/// The latest stored model from before the time, or else the first that has the element.
const GridModel& get_model_at(const History& history, ElementId element, TimePoint time);
FeederNames get_feeder_names(const History& history, FeederId feeder, TimePoint time);
struct ActuatorNames {
  std::string actuator;
  const std::string& substation;
  const std::string& zone;
};

ActuatorNames get_actuator_names(const History& history, ActuatorId actuator, TimePoint time);
/// Empty for an unknown contingency.
std::string get_contingency_name(const History& history, ContingencyId contingency, TimePoint time);

}  // namespace ras::api
