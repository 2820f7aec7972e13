#include "controller/controller.hpp"

#include "controller/controller_parameters.hpp"
#include "controller/request_submission.hpp"
#include "controller/types/ticks.hpp"
#include "grid/retirement.hpp"

namespace ras {
namespace {

constexpr std::size_t field_time_request_count = 16;
/// Prime, so that one round of time requests spans the zones and the rounds reach every node.
constexpr std::uint64_t node_stride = 104'729;

}  // namespace

Controller::Controller(ControllerSetup setup, raft::StoredState stored, Duration monotonic,
                       TimePoint wall)
    : components_(setup, std::move(stored), monotonic, wall),
      driver_(components_, model_scope_, alarms_, router_, setup.may_provisioning_change,
              setup.consensus.seed) {}

void Controller::submit_request(OperatorRequest request, Duration monotonic) {
  run_step("requests", monotonic,
           [&] { ras::submit_request(components_, std::move(request), monotonic); });
}

void Controller::handle_write_result(bool is_durable, Duration monotonic) {
  components_.raft_node.handle_write_result(is_durable, TimePoint(monotonic));
}

void Controller::handle_computation_result(ComputationResult result, Duration monotonic) {
  --outstanding_computation_count_;
  components_.computation_failures.record_result(result, monotonic);
  switch (result.kind) {
    case ComputationKind::makeup:
      return run_step("backup_shed", monotonic, [&] {
        components_.makeup_planner.handle_result(result, components_.clock.get_time(monotonic));
      });
    case ComputationKind::entry_review:
      alarms_.request_update();
      return components_.episode_alarms.handle_review(std::move(result.alarms));
    case ComputationKind::snapshot_encoding:
      return driver_.handle_encoded_snapshot(std::move(result));
    case ComputationKind::snapshot_decoding:
      return driver_.handle_decoded_snapshot(std::move(result),
                                             components_.clock.get_time(monotonic));
    case ComputationKind::snapshot_check:
      return components_.raft_node.handle_snapshot_check(result.is_snapshot_valid);
    default:
      return run_step("schedule", monotonic, [&] {
        components_.scheduler.handle_result(std::move(result),
                                            components_.clock.get_time(monotonic));
      });
  }
}

void Controller::observe_wall_clock(Duration monotonic, TimePoint wall) {
  components_.clock.observe_wall_clock(monotonic, wall);
}

ControllerOutput Controller::take_output(Duration monotonic) {
  const TimePoint now = components_.clock.get_time(monotonic);
  ControllerOutput output;
  // Consensus goes first, so that a leader that wakes from a pause knows that it is deposed.
  driver_.exchange_with_consensus(monotonic, output);
  const bool is_slow_tick = monotonic >= slow_tick_at_;
  if (is_slow_tick) {
    if (monotonic >=
        std::max(slow_tick_at_, components_.started_at) + ControllerParameters::min_pause) {
      alarms_.record_resumption(monotonic);
    }
    slow_tick_at_ = monotonic + ticks::slow - now.time_since_epoch() % ticks::slow;
    run_slow_tick(monotonic, output);
  }
  if (monotonic >= fast_tick_at_ && (is_slow_tick || is_busy())) {
    fast_tick_at_ = monotonic + ticks::fast - now.time_since_epoch() % ticks::fast;
    run_fast_tick(monotonic, output);
  } else if (monotonic >= report_tick_at_ && components_.tracker.is_urgent()) {
    run_step("reports", monotonic, [&] { run_report_tick(monotonic); });
  }
  if (!components_.outbox.proposals.empty() || !components_.outbox.peer_messages.empty()) {
    driver_.exchange_with_consensus(monotonic, output);
  }
  output.feed = std::exchange(components_.outbox.feed, {});
  output.messages = std::exchange(components_.outbox.messages, {});
  output.computations = std::exchange(components_.outbox.computations, {});
  std::ranges::for_each(output.computations, catch_computation_errors);
  outstanding_computation_count_ += output.computations.size();
  if (outstanding_computation_count_ == 0) {
    model_scope_.release_replaced_models();
  }
  output.archive =
      components_.archive_queue.take_request(components_.state.get_history(), monotonic);
  output.answers = components_.forwarder.take_answers();
  return output;
}

bool Controller::is_busy() const {
  return components_.is_tick_requested || components_.tracker.is_busy() ||
         components_.trip_recorder.is_busy() || components_.dispatcher.is_busy() ||
         components_.distributor.is_busy();
}

Duration Controller::get_deadline() const {
  if (driver_.is_replaying()) {
    return components_.started_at;
  }
  return std::min({components_.raft_node.get_deadline().time_since_epoch(), slow_tick_at_,
                   is_busy() ? fast_tick_at_ : slow_tick_at_,
                   components_.tracker.is_urgent() ? report_tick_at_ : slow_tick_at_});
}

void Controller::run_report_tick(Duration monotonic) {
  report_tick_at_ = monotonic + ticks::report;
  for (const TripRelay& relay :
       components_.tracker.advance(components_.clock.get_time(monotonic))) {
    for (raft::PeerId peer = 0; peer < components_.controller_count; ++peer) {
      if (peer != components_.index && (components_.consensus.reachable_mask >> peer & 1U) != 0) {
        components_.outbox.peer_messages.emplace_back(peer, relay);
      }
    }
  }
}

void Controller::run_fast_tick(Duration monotonic, ControllerOutput& output) {
  const TimePoint now = components_.clock.get_time(monotonic);
  components_.is_tick_requested = false;
  run_step("reports", monotonic, [&] { run_report_tick(components_.clock.get_monotonic(now)); });
  run_step("records", monotonic, [&] { components_.trip_recorder.advance(now); });
  run_step("requests", monotonic, [&] { components_.forwarder.advance(now); });
  run_step("orders", monotonic, [&] { components_.dispatcher.advance(now); });
  run_step("distribution", monotonic, [&] {
    if (const auto pushed = components_.distributor.advance(now)) {
      output.milestones.emplace_back(*pushed);
    }
  });
}

void Controller::run_slow_tick(Duration monotonic, ControllerOutput& output) {
  const TimePoint now = components_.clock.get_time(monotonic);
  if (time_requests_.try_acquire(now) || !components_.clock.is_confirmed()) {
    request_time(monotonic);
  }
  run_step("reports", monotonic, [&] { components_.tracker.scan_log(components_.raft_node); });
  run_step("records", monotonic, [&] { components_.registry.advance(now); });
  components_.coverage.advance(monotonic - telemetry_complete_until_.value_or(monotonic), now);
  components_.account_exchange.advance(now);
  components_.endorser.advance(now);
  if (components_.coverage.should_resign_leadership(now) ||
      (components_.controller_count > 1 && components_.scheduler.is_computation_stalled(now))) {
    components_.raft_node.resign_leadership();
  }
  run_step("telemetry", monotonic, [&] { components_.telemetry.infer_open_branches(now); });
  run_step("requests", monotonic, [&] { submit_own_requests(monotonic); });
  bool has_deviation_changed = false;
  run_step("schedule", monotonic, [&] {
    has_deviation_changed =
        components_.consensus.is_caught_up && components_.table_monitor.advance(now);
  });
  run_step("schedule", monotonic,
           [&] { components_.scheduler.advance(has_good_inputs(now), now); });
  run_step("distribution", monotonic, [&] {
    components_.field_monitor.advance(now);
    components_.leases.advance(components_.scheduler.needs_early_activation(), now);
    components_.scheduler.set_unheard_detectors(components_.field_monitor.list_unheard_detectors());
  });
  run_step("backup_shed", monotonic, [&] { components_.makeup_planner.advance(now); });
  run_step("orders", monotonic, [&] {
    components_.command_tracker.advance(components_.makeup_planner.has_pending_order(now), now);
  });
  run_step("records", monotonic, [&] { components_.reconciler.advance(now); });
  run_step("records", monotonic, [&] { components_.trace_recorder.advance(now); });
  run_step("alarms", monotonic, [&] { alarms_.advance(has_deviation_changed, monotonic); });
  if (!was_armed_ && components_.is_armed(now)) {
    was_armed_ = true;
    output.milestones.emplace_back(BecameArmed{});
  }
  views_.measure_telemetry_rate(monotonic);
}

void Controller::submit_own_requests(Duration monotonic) {
  const TimePoint now = components_.clock.get_time(monotonic);
  // Each expects the current revision of the settings, so they take turns.
  std::optional<OperatorRequest> recovery = components_.model_recovery.take_request(now);
  if (!recovery && !components_.model_recovery.is_commit_pending(now)) {
    recovery =
        components_.exemption_recovery.take_request(components_.field_monitor.get_health(), now);
  }
  if (recovery) {
    submit_request(std::move(*recovery), monotonic);
  }
  if (auto request =
          components_.switch_recovery.take_request(components_.field_monitor.get_health(), now)) {
    submit_request(std::move(*request), monotonic);
  }
  if (auto request = components_.upgrade.advance(monotonic)) {
    submit_request(std::move(*request), monotonic);
  }
}

bool Controller::has_good_inputs(TimePoint now) const {
  return components_.coverage.is_sufficient() && components_.clock.is_confirmed() &&
         !components_.model_recovery.is_commit_pending(now) &&
         !components_.exemption_recovery.is_commit_pending(now) &&
         !components_.upgrade.is_first_level_pending();
}

void Controller::request_time(Duration monotonic) {
  const TimePoint now = components_.clock.get_time(monotonic);
  const Heartbeat request{now, monotonic, {.version = components_.scheduler.get_highest_version()}};
  const std::size_t detector_count = 2 * components_.get_model().detector_sites.size();
  const std::size_t node_count = detector_count + components_.get_model().substations.size();
  for (std::size_t count = 0; count < std::min(node_count, field_time_request_count); ++count) {
    const std::size_t index = time_request_count_++ * node_stride % node_count;
    const bool is_detector = index < detector_count;
    const NodeId node{is_detector ? Role::detector : Role::substation,
                      static_cast<std::uint32_t>(is_detector ? index : index - detector_count)};
    if (!is_retired(components_.get_model(), node)) {
      components_.outbox.messages.push_back({Destination::to_node(node), request});
    }
  }
  if (components_.controller_count > 1) {
    components_.outbox.messages.push_back({Destination::to_controllers(), request});
  }
}

}  // namespace ras
