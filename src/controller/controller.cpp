#include "controller/controller.hpp"

#include <fmt/core.h>

#include <set>

#include "base/reconstruct.hpp"
#include "controller/alarms/ems_alarms.hpp"
#include "controller/alarms/protection_state.hpp"
#include "controller/alarms/underfrequency_sheds.hpp"
#include "controller/alarms/unit_alarms.hpp"
#include "controller/estimation/state_estimator.hpp"
#include "controller/ticks.hpp"
#include "grid/retirement.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// A controller that has just started has not heard everyone yet, which is no alarm.
constexpr Duration alarm_grace = 10s;
/// A tick that is this late follows a pause, in which the controller has heard nothing.
constexpr Duration min_pause = 1s;
/// An election that succeeds within this time is no alarm.
constexpr Duration election_grace = 3s;
constexpr Duration rate_window = 1s;
constexpr std::size_t field_time_request_count = 16;
/// Prime, so that one round of time requests spans the zones and the rounds reach every node.
constexpr std::uint64_t node_stride = 104'729;

raft::Config enable_snapshot_checks(raft::Config config) {
  config.checks_snapshots = true;
  return config;
}

/// Sets view.openings, view.shed_feeders and view.unconfirmed_feeders.
void publish_openings(const ControllerContext& context, std::vector<Opening> openings,
                      ControllerView& view) {
  std::vector<FeederId> shed_feeders;
  view.unconfirmed_feeders.clear();
  for (const Opening& opening : openings) {
    if (opening.state == OpeningState::open) {
      shed_feeders.push_back(opening.feeder);
    } else if (!opening.has_opened() && !opening.has_failed() &&
               context.estimator.nodes.is_silent(
                   context.model.get_feeder_substation(opening.feeder), view.status.time)) {
      view.unconfirmed_feeders.push_back(opening.feeder);
    }
  }
  view.shed_feeders = std::make_shared<const std::vector<FeederId>>(std::move(shed_feeders));
  view.openings = std::make_shared<const std::vector<Opening>>(std::move(openings));
}

}  // namespace

Controller::Controller(ControllerSetup setup, raft::StoredState stored, Duration monotonic,
                       TimePoint wall)
    : provisioned_model_(std::move(setup.model)),
      controller_count_(setup.consensus.peer_count),
      proposed_history_id_(std::max(setup.consensus.seed, raft::released_history_id + 1)),
      started_at_(monotonic),
      clock_(Role::controller, controller_count_, {monotonic, wall}),
      raft_(enable_snapshot_checks(setup.consensus), std::move(stored), TimePoint(monotonic),
            is_log_command),
      does_replay_depend_on_files_(setup.may_provisioning_change),
      state_(*model_, std::move(setup.initial_settings), std::move(setup.provisioned_default),
             setup.retention),
      telemetry_(*model_),
      context_{setup.consensus.self, *model_, state_,  telemetry_,
               consensus_,           clock_,  outbox_, estimator_},
      field_monitor_(context_, wall),
      restorations_(context_, registry_, field_monitor_, opening_reports_, details_cache_),
      endorser_(context_, controller_count_, std::move(setup.sign_statement)),
      distributor_(context_, registry_, field_monitor_.get_health(), endorser_,
                   std::move(setup.sign_fragments), setup.unicast_rate_mbit_s),
      rollout_(context_, !setup.unicast_rate_mbit_s),
      model_recovery_(context_, std::move(setup.deployed_model)),
      leader_known_at_(monotonic),
      rate_measured_at_(monotonic) {
  view_.status.controller = context_.index;
  view_.status.is_starting = true;
  if (setup.has_first_model_changed) {
    scheduler_.request_default_check();
  }
}

void Controller::count_drops(DropCause cause, std::uint32_t count) {
  view_.status.drop_counts.at(static_cast<std::size_t>(cause)) += count;
}

void Controller::handle_computation_result(ComputationResult result, Duration monotonic) {
  --outstanding_computation_count_;
  computation_failures_.record_result(result, monotonic);
  switch (result.kind) {
    case ComputationKind::makeup:
      return makeup_planner_.handle_result(result, get_time(monotonic));
    case ComputationKind::entry_review:
      alarm_updates_.reset();
      return episode_alarms_.handle_review(std::move(result.alarms));
    case ComputationKind::snapshot_encoding:
      is_encoding_snapshot_ = false;
      return raft_.save_snapshot(result.snapshot_index, std::move(result.encoded_snapshot));
    case ComputationKind::snapshot_decoding:
      return handle_decoded_snapshot(std::move(result), get_time(monotonic));
    case ComputationKind::snapshot_check:
      return raft_.handle_snapshot_check(result.is_snapshot_valid);
    default:
      return scheduler_.handle_result(std::move(result), get_time(monotonic));
  }
}

void Controller::observe_wall_clock(Duration monotonic, TimePoint wall) {
  clock_.observe_wall_clock(monotonic, wall);
}

void Controller::set_provisioning(KeyRing keys, std::uint64_t model_revision) {
  keys_ = std::move(keys);
  provisioned_revision_ = model_revision;
  view_.status.key_epochs = list_key_epochs(keys_);
  endorser_.set_keys(keys_);
  dispatcher_.discard_signatures();
  distributor_.discard_signatures();
  review_provisioning({Role::controller, context_.index});
}

void Controller::adopt_model() {
  const auto& current = state_.get_history().models.back()->grid;
  if (current == model_) {
    return;
  }
  replaced_models_.push_back(std::exchange(model_, current));
  reconstruct_object(context_, {context_.index, *model_, state_, telemetry_, consensus_, clock_,
                                outbox_, estimator_, context_.accounts, context_.upgrade});
  state_.get_decoded_tables() = {};
  details_cache_ = {};
  telemetry_.adopt_model(*model_);
  field_monitor_.adopt_model();
  makeup_planner_.adopt_model();
  restorations_.adopt_model();
  scheduler_.adopt_model(*replaced_models_.back());
  rollout_.adopt_model();
  review_provisioning({Role::controller, context_.index});
  for (const NodeId node : list_active_field_nodes(*model_)) {
    review_provisioning(node);
  }
  field_views_.reset();
  alarm_updates_.reset();
}

void Controller::review_provisioning(NodeId node) {
  if (node.role == Role::controller) {
    view_.status.pending_step = rollout_.get_pending_step(node, {provisioned_revision_});
    scheduler_.set_event_sources(make_event_sources(state_.get_history(), keys_));
    return;
  }
  NodeHealth& health = field_monitor_.get_node(node);
  const ProvisionedModel& provisioned = health.heartbeat.provisioned_model;
  health.pending_step = rollout_.get_pending_step(node, provisioned);
  if (node.role == Role::substation) {
    telemetry_.set_equipment_state(node.index,
                                   rollout_.get_equipment_state(node.index, provisioned));
    scheduler_.set_substation_zone(node.index, rollout_.find_new_zone(node.index, provisioned));
  }
}

ControllerOutput Controller::take_output(Duration monotonic) {
  const TimePoint now = get_time(monotonic);
  ControllerOutput output;
  // Consensus goes first, so that a leader that wakes from a pause knows that it is deposed.
  exchange_with_consensus(monotonic, output);
  const bool is_slow_tick = monotonic >= slow_tick_at_;
  if (is_slow_tick) {
    if (monotonic >= std::max(slow_tick_at_, started_at_) + min_pause) {
      resumed_at_ = monotonic;
      alarm_updates_.reset();
    }
    slow_tick_at_ = monotonic + ticks::slow - now.time_since_epoch() % ticks::slow;
    run_slow_tick(monotonic, output);
  }
  if (monotonic >= fast_tick_at_ && (is_slow_tick || is_busy())) {
    fast_tick_at_ = monotonic + ticks::fast - now.time_since_epoch() % ticks::fast;
    run_fast_tick(now, output);
  } else if (monotonic >= report_tick_at_ && tracker_.is_urgent()) {
    run_report_tick(monotonic);
  }
  if (!outbox_.proposals.empty() || !outbox_.peer_messages.empty()) {
    exchange_with_consensus(monotonic, output);
  }
  output.feed = std::exchange(outbox_.feed, {});
  output.messages = std::exchange(outbox_.messages, {});
  output.computations = std::exchange(outbox_.computations, {});
  std::ranges::for_each(output.computations, catch_computation_errors);
  outstanding_computation_count_ += output.computations.size();
  if (outstanding_computation_count_ == 0) {
    replaced_models_.clear();
  }
  output.archive = archive_queue_.take_request(state_.get_history(), monotonic);
  output.answers = forwarder_.take_answers();
  return output;
}

bool Controller::is_busy() const {
  return is_tick_requested_ || tracker_.is_busy() || trip_recorder_.is_busy() ||
         dispatcher_.is_busy() || distributor_.is_busy();
}

Duration Controller::get_deadline() const {
  if (!unapplied_entries_.empty() && !uninstalled_snapshot_) {
    return started_at_;
  }
  return std::min({raft_.get_deadline().time_since_epoch(), slow_tick_at_,
                   is_busy() ? fast_tick_at_ : slow_tick_at_,
                   tracker_.is_urgent() ? report_tick_at_ : slow_tick_at_});
}

void Controller::run_report_tick(Duration monotonic) {
  report_tick_at_ = monotonic + ticks::report;
  for (const TripRelay& relay : tracker_.advance(get_time(monotonic))) {
    for (raft::PeerId peer = 0; peer < controller_count_; ++peer) {
      if (peer != context_.index && (consensus_.reachable_mask >> peer & 1U) != 0) {
        outbox_.peer_messages.emplace_back(peer, relay);
      }
    }
  }
}

void Controller::run_fast_tick(TimePoint now, ControllerOutput& output) {
  is_tick_requested_ = false;
  run_report_tick(clock_.get_monotonic(now));
  trip_recorder_.advance(now);
  forwarder_.advance(now);
  dispatcher_.advance(now);
  if (const auto pushed = distributor_.advance(now)) {
    output.milestones.emplace_back(*pushed);
  }
}

void Controller::run_slow_tick(Duration monotonic, ControllerOutput& output) {
  const TimePoint now = get_time(monotonic);
  if (time_requests_.try_acquire(now) || !clock_.is_confirmed()) {
    request_time(monotonic);
  }
  tracker_.scan_log(raft_);
  registry_.advance(now);
  coverage_.advance(monotonic - telemetry_complete_until_.value_or(monotonic), now);
  account_exchange_.advance(now);
  endorser_.advance(now);
  if (coverage_.should_resign_leadership(now) ||
      (controller_count_ > 1 && scheduler_.is_computation_stalled(now))) {
    raft_.resign_leadership();
  }
  telemetry_.infer_open_branches(now);
  // Each expects the current revision of the settings, so they take turns.
  std::optional<OperatorRequest> recovery = model_recovery_.take_request(now);
  if (!recovery && !model_recovery_.is_commit_pending(now)) {
    recovery = exemption_recovery_.take_request(field_monitor_.get_health(), now);
  }
  if (recovery) {
    submit_request(std::move(*recovery), monotonic);
  }
  if (auto request = upgrade_.advance(monotonic)) {
    submit_request(std::move(*request), monotonic);
  }
  const bool has_deviation_changed = consensus_.is_caught_up && table_monitor_.advance(now);
  scheduler_.advance(coverage_.is_sufficient() && clock_.is_confirmed() &&
                         !model_recovery_.is_commit_pending(now) &&
                         !exemption_recovery_.is_commit_pending(now) &&
                         !upgrade_.is_first_level_pending(),
                     now);
  field_monitor_.advance(now);
  leases_.advance(scheduler_.needs_early_activation(), now);
  scheduler_.set_unheard_detectors(field_monitor_.list_unheard_detectors());
  makeup_planner_.advance(now);
  command_tracker_.advance(makeup_planner_.has_pending_order(now), now);
  reconciler_.advance(now);
  if (alarm_updates_.try_acquire(now) || has_deviation_changed) {
    update_alarms(monotonic);
  }
  if (!was_armed_ && is_armed(now)) {
    was_armed_ = true;
    output.milestones.emplace_back(BecameArmed{});
  }
  if (const Duration elapsed = monotonic - rate_measured_at_; elapsed >= rate_window) {
    const std::uint64_t total = view_.status.telemetry_datagram_count;
    view_.status.telemetry_received_per_s =
        static_cast<double>(total - std::exchange(rate_datagram_count_, total)) /
        std::chrono::duration<double>(elapsed).count();
    rate_measured_at_ = monotonic;
  }
}

void Controller::request_time(Duration monotonic) {
  const TimePoint now = get_time(monotonic);
  const Heartbeat request{now, monotonic, {.version = scheduler_.get_highest_version()}};
  const std::size_t detector_count = 2 * model_->detector_sites.size();
  const std::size_t node_count = detector_count + model_->substations.size();
  for (std::size_t count = 0; count < std::min(node_count, field_time_request_count); ++count) {
    const std::size_t index = time_request_count_++ * node_stride % node_count;
    const bool is_detector = index < detector_count;
    const NodeId node{is_detector ? Role::detector : Role::substation,
                      static_cast<std::uint32_t>(is_detector ? index : index - detector_count)};
    if (!is_retired(*model_, node)) {
      outbox_.messages.push_back({Destination::to_node(node), request});
    }
  }
  if (controller_count_ > 1) {
    outbox_.messages.push_back({Destination::to_controllers(), request});
  }
}

bool Controller::is_armed(TimePoint now) const {
  const TablePointer active = state_.get_history().find_active_table(now);
  return consensus_.is_caught_up && active &&
         now <= active->image.id.snapshot_time + timing::table_life;
}

void Controller::update_alarms(Duration monotonic) {
  const TimePoint now = get_time(monotonic);
  const bool is_resuming =
      resumed_at_ > started_at_ && monotonic < resumed_at_ + EstimatorParameters::heartbeat_timeout;
  view_.status.is_starting = monotonic < started_at_ + alarm_grace || is_resuming;
  std::vector<Alarm> alarms;
  // Slow disks count as faulty too, but the log still advances on them.
  const bool has_committed =
      std::exchange(checked_commit_index_, consensus_.commit_index) != consensus_.commit_index;
  if (consensus_.leader && (!consensus_.lacks_working_disks || has_committed)) {
    leader_known_at_ = monotonic;
  }
  const bool is_leader_overdue = monotonic >= leader_known_at_ + election_grace;
  view_.status.is_commit_blocked = consensus_.leader && is_leader_overdue;
  if (!view_.status.is_starting) {
    add_consensus_alarms(consensus_, controller_count_, is_leader_overdue, alarms);
    add_field_alarms(*model_, field_monitor_.get_health(), now, alarms);
    add_ems_alarms(*model_, view_.status.ems, alarms);
    meter_balance_.add_alarms(context_.model, telemetry_, now, alarms);
    if (!is_armed(now)) {
      add_alarm(alarms, alarm_names::table_stale, "", "no committed version is within its life");
    }
  } else if (monotonic >= resumed_at_ + EstimatorParameters::heartbeat_timeout) {
    // A lost site leaves its contingencies unprotected, so its alarm has no grace period.
    add_field_alarms(*model_, field_monitor_.get_health(), now, alarms);
    std::erase_if(alarms,
                  [](const Alarm& alarm) { return alarm.name != alarm_names::detector_site_lost; });
  }
  if (consensus_.has_disk_fault) {
    add_alarm(alarms, alarm_names::disk_failure, "", "a write of the log failed or is overdue");
  } else if (archive_queue_.has_failed()) {
    add_alarm(alarms, alarm_names::disk_failure, "", "a write of the archive failed");
  }
  if (!mistimed_nodes_.empty()) {
    std::vector<ElementId> nodes;
    std::ranges::transform(mistimed_nodes_, std::back_inserter(nodes), to_element);
    add_alarm(alarms, alarm_names::timing_mismatch, "", list_first_names(*model_, nodes), nodes);
  }
  if (clock_.is_suspect()) {
    add_alarm(alarms, alarm_names::clock_suspect, "",
              "the wall clock differs from the scheme's time");
  }
  computation_failures_.add_alarms(monotonic, alarms);
  tracker_.add_alarms(now, alarms);
  if (auto difference = scheduler_.get_disagreement()) {
    add_alarm(alarms, alarm_names::table_disagreement, "", std::move(*difference));
  }
  if (const auto& deviation = table_monitor_.get_deviation()) {
    add_alarm(alarms, alarm_names::table_outdated, "", *deviation);
    alarms.back().is_notice = !table_monitor_.is_deviation_persistent(now);
  }
  if (coverage_.is_mostly_silent() && !view_.status.is_starting) {
    add_alarm(
        alarms, arming_alarm_names[static_cast<std::size_t>(ArmingAlarmKind::shortfall)], "",
        fmt::format("only {} of {} substations are heard, so no table is computed",
                    coverage_.get_heard_substation_count(), count_active_substations(*model_)));
  }
  if (const TableDetails* const details = scheduler_.get_newest_details()) {
    if (!view_.status.is_starting) {
      add_import_alarm(*model_, field_monitor_.get_health(), state_, *details, alarms);
    }
    for (const ArmingAlarm& alarm : details->alarms) {
      add_alarm(alarms, arming_alarm_names.at(static_cast<std::size_t>(alarm.kind)), "",
                fmt::format("{} in all: {}", alarm.count, alarm.detail), alarm.elements);
    }
  }
  if (consensus_.is_caught_up) {
    episode_alarms_.add_alarms(context_, registry_, now, alarms);
    makeup_planner_.add_alarms(alarms);
    add_defective_breaker_alarm(context_.model, state_, alarms);
    add_tripped_unit_alarm(context_, alarms);
    add_underfrequency_alarm(context_, now, alarms);
    add_command_alarms(context_, alarms);
    default_monitor_.add_alarms(context_, field_monitor_.get_health(), monotonic, alarms);
    for (const std::string_view kind :
         list_full_record_kinds(state_.get_history(), state_.get_limits())) {
      add_alarm(alarms, alarm_names::history_full, std::string(kind),
                "at 90% of the limit, beyond which the oldest move to the archive");
      alarms.back().is_latched = true;
    }
    rollout_.add_alarms(field_monitor_.get_health(), view_.status.pending_step, alarms);
    upgrade_.add_alarms(monotonic, alarms);
  }
  if (is_resuming) {
    // An alarm that is only withheld must not clear, which would end its acknowledgement.
    std::ranges::copy(*alarm_manager_.get_alarms(), std::back_inserter(alarms));
  }
  alarm_manager_.update(std::move(alarms), now, monotonic);
}

std::shared_ptr<const ControllerView> Controller::take_view(Duration monotonic) {
  const TimePoint now = get_time(monotonic);
  ControllerStatus& status = view_.status;
  status.time = now;
  status.started_at = clock_.get_start_time();
  status.consensus = consensus_;
  status.has_account_lease = account_exchange_.has_lease(monotonic);
  status.is_stale = !consensus_.leader || status.is_commit_blocked;
  // The first table can be active before the view of the field has any heartbeat.
  if (const bool was_armed = std::exchange(status.is_armed, is_armed(now));
      status.is_armed != was_armed) {
    field_views_.reset();
  }
  status.is_episode_open = registry_.is_episode_open(now);
  status.table_computation_time = scheduler_.get_computation_time();
  const bool has_state_changed =
      std::exchange(view_revision_, state_.get_revision()) != state_.get_revision();
  if (has_state_changed) {
    auto history = std::make_shared<History>(state_.get_history());
    history->ended_sessions = override_journal_.get_ended_sessions();
    view_.history = std::move(history);
    view_.shed_revision = state_.get_orders().shed_revision;
  }
  const auto previous_events = std::exchange(view_.tracked_events, tracker_.get_views());
  const bool is_field_due =
      field_views_.try_acquire(now) || status.is_field_unknown ||
      view_.field->breaker_failures != field_monitor_.get_health().breaker_failures;
  if (has_state_changed || is_field_due || previous_events != view_.tracked_events) {
    publish_openings(
        context_, estimator_.openings.list_openings(now, tracker_.list_uncommitted_trips()), view_);
    view_.tripped_units = estimator_.openings.list_tripped_units();
    view_.unproven_openings =
        opening_reports_.list_unproven_openings(state_.get_ledger(), *view_.shed_feeders);
  }
  if (is_field_due) {
    view_.field = std::make_shared<const FieldHealth>(field_monitor_.get_health());
  }
  status.is_field_unknown = monotonic < resumed_at_ + EstimatorParameters::heartbeat_timeout &&
                            view_.field->has_silent_node();
  view_.accounts = context_.accounts;
  view_.upgrade = context_.upgrade;
  view_.relief_proposal = makeup_planner_.get_proposal();
  view_.alarms = alarm_manager_.get_alarms();
  view_.grid_snapshot = scheduler_.get_latest_snapshot();
  return std::make_shared<const ControllerView>(view_);
}

}  // namespace ras
