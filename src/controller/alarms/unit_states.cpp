#include "controller/alarms/unit_states.hpp"

#include "arming/units/unit_availability.hpp"

namespace ras {

UnitState get_unit_state(const GridModel& model, const ControllerView& view, UnitId unit) {
  if (view.tripped_units.contains(unit)) {
    return UnitState::tripped;
  }
  if (view.field->breaker_failures.contains(unit)) {
    return UnitState::breaker_failed;
  }
  if (std::ranges::binary_search(view.history->settings.back()->settings.inhibited_units, unit)) {
    return UnitState::inhibited;
  }
  const NodeHealth& node = view.field->substations.at(get_actuator_substation(model, unit));
  if (node.is_silent || node.is_retired || node.has_alarm(FieldAlarm::degraded)) {
    return UnitState::unreachable;
  }
  const std::uint32_t index = get_generator_index(unit);
  if (!view.grid_snapshot || index >= view.grid_snapshot->generators.size()) {
    return UnitState::unmeasured;
  }
  const PointState& state = view.grid_snapshot->generators[index];
  if (!state.is_sheddable || state.is_bay_silent) {
    return UnitState::unreachable;
  }
  if (!state.is_measured()) {
    return UnitState::unmeasured;
  }
  return state.is_closed && state.mw >= min_unit_output_mw ? UnitState::available
                                                           : UnitState::not_generating;
}

}  // namespace ras
