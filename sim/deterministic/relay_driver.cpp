#include "sim/deterministic/relay_driver.hpp"

#include "sim/deterministic/field_process.hpp"
#include "sim/deterministic/world.hpp"

namespace ras::sim::deterministic {

RelayDriver::RelayDriver(World& world, MeterModel& meters) : world_(world), meters_(meters) {
  for (ContingencyId id = 0; id < world.model.contingencies.size(); ++id) {
    elements_.push_back({VirtualRelays(world.model, id, world.scenario.seed, world.get_time())});
    schedule_cycle(id, world.get_time());
  }
}

ElementCondition& RelayDriver::edit_condition(ContingencyId contingency) {
  // The relays read the flow from before the change.
  run_cycle(contingency);
  schedule_cycle(contingency, world_.get_time());
  return elements_[contingency].condition;
}

void RelayDriver::heal_relays() {
  for (ContingencyId id = 0; id < elements_.size(); ++id) {
    edit_condition(id).failures = {};
  }
}

void RelayDriver::schedule_cycle(ContingencyId contingency, TimePoint time) {
  elements_[contingency].due_at = time;
  world_.scheduler.schedule_at(time, [this, contingency] {
    if (elements_[contingency].due_at <= world_.get_time()) {
      run_cycle(contingency);
    }
  });
}

void RelayDriver::run_cycle(ContingencyId contingency) {
  const auto deliver = [this](std::uint32_t site, const RelayMessage& message) {
    for (const std::uint32_t detector : {2 * site, 2 * site + 1}) {
      static_cast<FieldProcess&>(world_.get_process({Role::detector, detector}))
          .receive_relay_message(message);
    }
  };
  Element& element = elements_[contingency];
  const double flow_mw = meters_.measure_point({PointKind::contingency, contingency}).value;
  schedule_cycle(contingency,
                 element.relays.run_cycle(element.condition, flow_mw, world_.get_time(), deliver));
}

}  // namespace ras::sim::deterministic
