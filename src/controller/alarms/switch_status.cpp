#include "controller/alarms/switch_status.hpp"

#include "controller/alarms/alarm_conditions.hpp"

namespace ras {

std::vector<SubstationId> list_unconfirmed_substations(const History& history,
                                                       const FieldHealth& field) {
  const OutputSwitch committed = history.get_output_switch();
  std::vector<SubstationId> substations;
  for (const NodeHealth& node : field.substations) {
    if (!node.is_retired && node.heartbeat.output_switch != committed) {
      substations.push_back(node.node.index);
    }
  }
  return substations;
}

void add_switch_alarm(const GridModel& model, const History& history, const FieldHealth& field,
                      TimePoint now, std::vector<Alarm>& alarms) {
  const auto elements =
      make_elements(ElementKind::substation, list_unconfirmed_substations(history, field));
  if (elements.empty()) {
    return;
  }
  add_alarm(
      alarms, alarm_names::monitor_only_unconfirmed, "",
      fmt::format("{}: {}", history.is_monitor_only() ? "may still trip" : "may still be blocked",
                  list_first_names(model, elements)),
      elements);
  // The next table carries the position, and the next heartbeat confirms it.
  alarms.back().is_notice =
      !history.switch_changes.empty() &&
      std::chrono::abs(now - history.switch_changes.back().attribution.time) < timing::table_life;
}

}  // namespace ras
