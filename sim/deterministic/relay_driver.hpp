#pragma once

#include "sim/physics/meter_model.hpp"
#include "sim/relays/virtual_relays.hpp"

namespace ras::sim::deterministic {

class World;

/// Runs the relays of every element on the scheduler, and delivers their messages to the detectors.
class RelayDriver {
 public:
  RelayDriver(World& world, MeterModel& meters);

  /// Returns the element's condition, to be changed before the scheduler's next action.
  ElementCondition& edit_condition(ContingencyId contingency);
  void heal_relays();

  const VirtualRelays& get_relays(ContingencyId contingency) const {
    return elements_[contingency].relays;
  }

 private:
  struct Element {
    VirtualRelays relays;
    ElementCondition condition;
    TimePoint due_at = no_deadline;
  };

  void schedule_cycle(ContingencyId contingency, TimePoint time);
  void run_cycle(ContingencyId contingency);

  World& world_;
  MeterModel& meters_;
  std::vector<Element> elements_;
};

}  // namespace ras::sim::deterministic
