#include "controller/api/historical_names.hpp"

#include <ranges>

#include "grid/element_names.hpp"

namespace ras::api {
namespace {

/// The first of expired_models that has the element's name gives it, and otherwise grid does.
struct NameSources {
  const GridModel* grid = nullptr;
  std::span<const std::shared_ptr<const ExpiredModel>> expired_models;
};

/// For the latest model from before the time, or else the first that has the element.
NameSources find_name_sources(const History& history, ElementId element, TimePoint time) {
  NameSources found{history.models.front()->grid.get()};
  std::size_t element_count = count_elements(*found.grid, element.kind);
  for (std::span rest = history.expired_models; !rest.empty(); rest = rest.subspan(1)) {
    const ExpiredModel& model = *rest.front();
    if (model.committed_at <= time || element.index >= element_count) {
      found = {history.models.at(1)->grid.get(), rest};
      element_count =
          element.kind == ElementKind::feeder ? model.feeder_count : model.contingency_count;
    }
  }
  for (const ModelPointer& model : history.models | std::views::drop(1)) {
    if (model->attribution.time <= time || element.index >= element_count) {
      found = {model->grid.get()};
      element_count = count_elements(*found.grid, element.kind);
    }
  }
  return found;
}

}  // namespace

const GridModel& get_model_at(const History& history, ElementId element, TimePoint time) {
  const GridModel* grid = history.models.front()->grid.get();
  for (const ModelPointer& model : history.models) {
    if (model->attribution.time <= time || element.index >= count_elements(*grid, element.kind)) {
      grid = model->grid.get();
    }
  }
  return *grid;
}

FeederNames get_feeder_names(const History& history, FeederId feeder, TimePoint time) {
  const NameSources sources = find_name_sources(history, {ElementKind::feeder, feeder}, time);
  for (const auto& model : sources.expired_models) {
    if (const auto names = model->feeder_names.find(feeder); names != model->feeder_names.end()) {
      return {names->second[0], names->second[1], names->second[2]};
    }
  }
  return ras::get_feeder_names(*sources.grid, feeder);
}

ActuatorNames get_actuator_names(const History& history, ActuatorId actuator, TimePoint time) {
  if (actuator.is_feeder()) {
    const FeederNames names = get_feeder_names(history, actuator.get_feeder(), time);
    return {names.feeder, names.substation, names.zone};
  }
  const GridModel& grid = get_model_at(history, to_actuator_element(actuator), time);
  const Substation& substation = grid.substations[get_actuator_substation(grid, actuator)];
  return {get_element_name(grid, to_actuator_element(actuator)), substation.name,
          grid.zones[substation.zone].name};
}

std::string get_contingency_name(const History& history, ContingencyId contingency,
                                 TimePoint time) {
  const NameSources sources =
      find_name_sources(history, {ElementKind::contingency, contingency}, time);
  for (const auto& model : sources.expired_models) {
    if (const auto name = model->contingency_names.find(contingency);
        name != model->contingency_names.end()) {
      return name->second;
    }
  }
  const auto& contingencies = sources.grid->contingencies;
  return contingency < contingencies.size() ? contingencies[contingency].name : "";
}

}  // namespace ras::api
