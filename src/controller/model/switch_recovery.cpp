#include "controller/model/switch_recovery.hpp"

#include <fmt/core.h>

namespace ras {

std::optional<OperatorRequest> SwitchRecovery::take_request(const FieldHealth& health,
                                                            TimePoint now) {
  if (!context_.consensus.is_ready_leader || !reviews_.try_acquire(now)) {
    return std::nullopt;
  }
  const OutputSwitch committed = context_.get_history().get_output_switch();
  const auto node_count = std::ranges::count(health.substations, false, &NodeHealth::is_retired);
  std::map<OutputSwitch, std::ptrdiff_t> holder_counts;
  for (const NodeHealth& node : health.substations) {
    const OutputSwitch& held = node.heartbeat.output_switch;
    if (!node.is_retired && held > committed && 2 * ++holder_counts[held] > node_count) {
      OperatorCommand command = SetMonitorOnly{held.is_monitor_only, held.changed_at};
      // The switch needs level_2, so the history has lost the end of the upgrade too.
      if (context_.get_history().format_level < FormatLevel::level_2) {
        const UpgradeStatus& upgrade = *context_.upgrade;
        if (upgrade.is_scheme_busy ||
            !std::ranges::includes(upgrade.silent_nodes, upgrade.outdated_nodes)) {
          return std::nullopt;
        }
        command = FinishUpgrade{.level = newest_format_level, .ignores_silent_nodes = true};
      }
      return OperatorRequest{
          fmt::format("switch-recovery-{}", now.time_since_epoch().count()),
          {.user = to_string(NodeId{Role::controller, context_.index}),
           .comment = "the history lacked the position that most substations hold"},
          std::move(command)};
    }
  }
  return std::nullopt;
}

}  // namespace ras
