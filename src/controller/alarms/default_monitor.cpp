#include "controller/alarms/default_monitor.hpp"

#include "controller/alarms/alarm_conditions.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {

void DefaultMonitor::add_alarms(const StateContext& context, const FieldHealth& health,
                                Duration monotonic, std::vector<Alarm>& alarms) {
  const auto previous = std::exchange(differences_, {});
  std::vector<ElementId> outdated;
  for (const NodeHealth& node : health.substations) {
    const TableId& held = node.heartbeat.default_table;
    if (node.is_retired || node.is_silent || node.heartbeat.sent_at == TimePoint{} ||
        held == context.get_history().default_table->image.id) {
      continue;
    }
    // A substation that follows a series of changes is behind, but not outdated.
    const auto known = previous.find(node.node.index);
    const Duration since =
        known != previous.end() && known->second.held == held ? known->second.since : monotonic;
    differences_[node.node.index] = {held, since};
    if (monotonic >= since + timing::table_life) {
      outdated.push_back(to_element(node.node));
    }
  }
  if (!outdated.empty()) {
    add_alarm(alarms, alarm_names::default_outdated, "",
              list_first_names(context.get_model(), outdated), outdated);
  }
}

}  // namespace ras
