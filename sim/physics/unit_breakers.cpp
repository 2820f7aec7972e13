// The part of GridSimulation in which a unit's breaker is commanded.

#include "grid/trippable_units.hpp"
#include "sim/physics/grid_simulation.hpp"

namespace ras::sim {

bool GridSimulation::trip_unit(UnitId unit) {
  if (!is_unit_closed(unit)) {
    return false;
  }
  const std::optional<ContingencyId> contingency = find_monitoring_contingency(*model_, unit);
  restored_at_ = TimePoint::min();
  apply_opening([&] {
    if (contingency) {
      set_element_in_service(*contingency, false);
    } else {
      set_unit_closed(unit, false);
      tripped_units_.insert(unit);
    }
  });
  if (contingency) {
    cancel_ramp(*contingency);
  }
  return true;
}

bool GridSimulation::restore_unit(UnitId unit) {
  if (tripped_units_.erase(unit) == 0) {
    return false;
  }
  set_unit_closed(unit, true);
  reset_if_intact();
  return true;
}

void GridSimulation::set_unit_closed(UnitId unit, bool is_closed) {
  Topology topology = power_flow_.get_topology();
  topology.generators[get_generator_index(unit)] = is_closed;
  set_topology(std::move(topology));
}

}  // namespace ras::sim
