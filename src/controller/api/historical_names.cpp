#include "controller/api/historical_names.hpp"

#include "grid/element_names.hpp"

namespace ras::api {
namespace {

/// The latest stored model from before the time, or else the first that has the element.
const GridModel& find_naming_model(const History& history, ElementId element, TimePoint time) {
  const GridModel* found = history.models.front()->grid.get();
  for (const ModelPointer& model : history.models) {
    if (model->attribution.time <= time || element.index >= count_elements(*found, element.kind)) {
      found = model->grid.get();
    }
  }
  return *found;
}

}  // namespace

FeederNames get_feeder_names(const History& history, FeederId feeder, TimePoint time) {
  const GridModel& grid = find_naming_model(history, {ElementKind::feeder, feeder}, time);
  return {grid.feeders.at(feeder).name, grid.substations[grid.get_feeder_substation(feeder)].name,
          grid.zones[grid.get_feeder_zone(feeder)].name};
}

std::string get_contingency_name(const History& history, ContingencyId contingency,
                                 TimePoint time) {
  const GridModel& grid = find_naming_model(history, {ElementKind::contingency, contingency}, time);
  return contingency < grid.contingencies.size() ? grid.contingencies[contingency].name : "";
}

}  // namespace ras::api
