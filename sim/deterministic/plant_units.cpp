// The part of Plant that is the units' breakers.

#include "grid/trippable_units.hpp"
#include "sim/deterministic/world.hpp"
#include "sim/equipment/unit_commands.hpp"

namespace ras::sim::deterministic {

void Plant::execute_unit_command(const BreakerCommand& command) {
  const UnitId unit = command.actuator.get_unit();
  const GridModel& model = world_.model;
  const std::uint32_t index = get_generator_index(unit);
  const Duration response_time = get_unit_response_time(model, unit);
  HandledUnitCommand handled{.substation = model.buses[model.generators[index].bus].substation,
                             .command = command,
                             .received_at = world_.get_time(),
                             .moved_at = world_.get_time() + response_time,
                             .is_test = command.event && command.event->is_test};
  world_.scheduler.schedule_after(response_time, [this, handled, unit, index]() mutable {
    grid_.advance_to(world_.get_time());
    handled.output_mw = grid_.get_flows().generator_output_mw[index];
    handled.has_operated = handled.command.action == BreakerAction::trip && !handled.is_test &&
                           grid_.is_unit_closed(unit) && !jammed_units_.contains(unit);
    if (handled.has_operated) {
      open_unit(unit);
      publish_points({Role::substation, handled.substation},
                     std::array{PointId{PointKind::generator, index}});
    }
    world_.add_record("actuators", describe_unit_command(handled));
  });
}

// The relays of a monitored unit see its trip as they see any other loss.
void Plant::open_unit(UnitId unit) {
  if (const auto contingency = find_monitoring_contingency(world_.model, unit)) {
    trip_element(*contingency, TripMode::both_ends, {});
  }
  // trip_element has no effect on a unit that is running down.
  grid_.trip_unit(unit);
}

}  // namespace ras::sim::deterministic
