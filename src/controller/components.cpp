#include "controller/components.hpp"

namespace ras {
namespace {

raft::Config enable_snapshot_checks(raft::Config config) {
  config.checks_snapshots = true;
  return config;
}

}  // namespace

ControllerComponents::ControllerComponents(ControllerSetup& setup, raft::StoredState stored,
                                           Duration monotonic, TimePoint wall)
    : provisioned_model(std::move(setup.model)),
      index(setup.consensus.self),
      controller_count(setup.consensus.peer_count),
      started_at(monotonic),
      clock(Role::controller, controller_count, {monotonic, wall}),
      raft_node(enable_snapshot_checks(setup.consensus), std::move(stored), TimePoint(monotonic),
                is_log_command),
      state(*provisioned_model, std::move(setup.initial_settings),
            std::move(setup.provisioned_default), setup.retention),
      telemetry(get_model()),
      field_monitor(context, wall),
      restorations(context, registry, field_monitor, opening_reports, details_cache),
      endorser(context, controller_count, std::move(setup.sign_statement)),
      scheduler(context, registry, field_monitor.get_health(), restorations, details_cache,
                table_monitor, leases, !setup.unicast_rate_mbit_s),
      distributor(context, registry, field_monitor.get_health(), endorser,
                  std::move(setup.sign_fragments), setup.unicast_rate_mbit_s),
      computation_failures(setup.catches_step_errors),
      rollout(context, !setup.unicast_rate_mbit_s),
      model_recovery(context, std::move(setup.deployed_model)) {
  status.controller = index;
  status.is_starting = true;
  if (setup.has_first_model_changed) {
    scheduler.request_default_check();
  }
}

void ControllerComponents::count_drops(DropCause cause, std::uint32_t count) {
  status.drop_counts.at(static_cast<std::size_t>(cause)) += count;
}

bool ControllerComponents::is_armed(TimePoint now) const {
  const TablePointer active = state.get_history().find_active_table(now);
  return consensus.is_caught_up && active &&
         now <= active->image.id.snapshot_time + timing::table_life;
}

}  // namespace ras
