#include "controller/model/switch_recovery.hpp"

#include <fmt/core.h>

namespace ras {

std::optional<OperatorRequest> SwitchRecovery::take_request(const FieldHealth& health,
                                                            TimePoint now) {
  if (!context_.consensus.is_ready_leader ||
      context_.get_history().format_level < FormatLevel::level_2 || !reviews_.try_acquire(now)) {
    return std::nullopt;
  }
  const OutputSwitch committed = context_.get_history().get_output_switch();
  const auto node_count = std::ranges::count(health.substations, false, &NodeHealth::is_retired);
  std::map<OutputSwitch, std::ptrdiff_t> holder_counts;
  for (const NodeHealth& node : health.substations) {
    const OutputSwitch& held = node.heartbeat.output_switch;
    if (!node.is_retired && held > committed && 2 * ++holder_counts[held] > node_count) {
      return OperatorRequest{
          fmt::format("switch-recovery-{}", now.time_since_epoch().count()),
          {.user = to_string(NodeId{Role::controller, context_.index}),
           .comment = "the history lacked the position that most substations hold"},
          SetMonitorOnly{held.is_monitor_only, held.changed_at}};
    }
  }
  return std::nullopt;
}

}  // namespace ras
