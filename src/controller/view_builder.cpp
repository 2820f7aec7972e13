#include "controller/view_builder.hpp"

#include "controller/controller_parameters.hpp"

namespace ras {
namespace {

/// Sets view.openings, view.shed_feeders and view.unconfirmed_feeders.
void publish_openings(const EstimateContext& context, std::vector<Opening> openings, TimePoint now,
                      ControllerView& view) {
  std::vector<FeederId> shed_feeders;
  view.unconfirmed_feeders.clear();
  for (const Opening& opening : openings) {
    if (opening.state == OpeningState::open) {
      shed_feeders.push_back(opening.feeder);
    } else if (!opening.has_opened() && !opening.has_failed() &&
               context.estimator.nodes.is_silent(
                   context.get_model().get_feeder_substation(opening.feeder), now)) {
      view.unconfirmed_feeders.push_back(opening.feeder);
    }
  }
  view.shed_feeders = std::make_shared<const std::vector<FeederId>>(std::move(shed_feeders));
  view.openings = std::make_shared<const std::vector<Opening>>(std::move(openings));
}

/// Without the record of a trip, the estimator has only the feeder's nominal load.
void apply_reported_loads(const ShedLedger& ledger, const OpeningReports& reports,
                          std::span<Opening> openings) {
  for (Opening& opening : openings) {
    const auto entry = ledger.get_entries().find(opening.feeder);
    if (opening.cause || opening.state != OpeningState::open ||
        entry == ledger.get_entries().end()) {
      continue;
    }
    if (const double load_mw = reports.get_tripped_load_mw(opening.feeder, entry->second);
        load_mw > 0) {
      opening.removed = {load_mw, load_mw};
    }
  }
}

std::shared_ptr<const std::vector<ActuatorId>> list_unclosed_actuators(
    const ReplicatedState& state) {
  const std::vector<FeederId> feeders = state.get_ledger().get_shed_feeders();
  std::vector<ActuatorId> actuators(feeders.begin(), feeders.end());
  for (const auto& [unit, trip] : state.get_orders().tripped_units) {
    actuators.emplace_back(unit);
  }
  return std::make_shared<const std::vector<ActuatorId>>(std::move(actuators));
}

}  // namespace

void ViewBuilder::measure_telemetry_rate(Duration monotonic) {
  if (const Duration elapsed = monotonic - rate_measured_at_;
      elapsed >= ControllerParameters::telemetry_rate_window) {
    const std::uint64_t total = components_.status.telemetry_datagram_count;
    components_.status.telemetry_received_per_s =
        static_cast<double>(total - std::exchange(rate_datagram_count_, total)) /
        std::chrono::duration<double>(elapsed).count();
    rate_measured_at_ = monotonic;
  }
}

std::shared_ptr<const ControllerView> ViewBuilder::take_view(Duration monotonic) {
  const TimePoint now = components_.clock.get_time(monotonic);
  ControllerStatus& status = components_.status;
  status.time = now;
  status.started_at = components_.clock.get_start_time();
  status.consensus = components_.consensus;
  status.has_account_lease = components_.account_exchange.has_lease(monotonic);
  status.is_stale = !components_.consensus.leader || status.is_commit_blocked;
  // The first table can be active before the view of the field has any heartbeat.
  if (const bool was_armed = std::exchange(status.is_armed, components_.is_armed(now));
      status.is_armed != was_armed) {
    field_views_.reset();
  }
  status.is_episode_open = components_.registry.is_episode_open(now);
  status.table_computation_time = components_.scheduler.get_computation_time();
  const bool has_state_changed = std::exchange(view_revision_, components_.state.get_revision()) !=
                                 components_.state.get_revision();
  if (has_state_changed) {
    auto history = std::make_shared<History>(components_.state.get_history());
    history->ended_sessions = components_.override_journal.get_ended_sessions();
    view_.history = std::move(history);
    view_.shed_revision = components_.state.get_orders().shed_revision;
    view_.unclosed_actuators = list_unclosed_actuators(components_.state);
  }
  const auto previous_events = std::exchange(view_.tracked_events, components_.tracker.get_views());
  const bool is_field_due =
      field_views_.try_acquire(now) || status.is_field_unknown ||
      view_.field->breaker_failures != components_.field_monitor.get_health().breaker_failures;
  if (has_state_changed || is_field_due || previous_events != view_.tracked_events) {
    std::vector<Opening> openings = view_.openings ? *view_.openings : std::vector<Opening>{};
    components_.computation_failures.run_step("openings", monotonic, [&] {
      openings = components_.estimator.openings.list_openings(
          now, components_.tracker.list_uncommitted_trips());
    });
    apply_reported_loads(components_.state.get_ledger(), components_.opening_reports, openings);
    publish_openings(components_.context, std::move(openings), now, view_);
    view_.tripped_units = components_.estimator.openings.list_tripped_units();
    view_.unproven_openings = components_.opening_reports.list_unproven_openings(
        components_.state.get_ledger(), *view_.shed_feeders);
  }
  if (is_field_due) {
    view_.field = std::make_shared<const FieldHealth>(components_.field_monitor.get_health());
  }
  status.is_field_unknown =
      alarms_.is_awaiting_heartbeats(monotonic) && view_.field->has_silent_node();
  view_.accounts = components_.accounts;
  view_.upgrade = components_.upgrade_status;
  view_.relief_proposal = components_.makeup_planner.get_proposal();
  view_.alarms = components_.alarm_manager.get_alarms();
  view_.grid_snapshot = components_.scheduler.get_latest_snapshot();
  view_.pickup_bounds_mw = components_.restorations.get_pickup_bounds_mw();
  view_.measurements = components_.trace_recorder.get_live_measurements();
  view_.status = status;
  return std::make_shared<const ControllerView>(view_);
}

}  // namespace ras
