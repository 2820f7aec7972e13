#include "controller/controller.hpp"

#include <fmt/core.h>

#include "controller/ticks.hpp"
#include "protocol/timing.hpp"

namespace ras {
namespace {

/// A controller that has just started has not heard everyone yet, which is no alarm.
constexpr Duration alarm_grace = 10s;
/// An election that succeeds within this time is no alarm.
constexpr Duration election_grace = 3s;
constexpr Duration rate_window = 1s;

}  // namespace

Controller::Controller(ControllerSetup setup, raft::StoredState stored, Duration monotonic,
                       TimePoint wall)
    : model_(std::move(setup.model)),
      controller_count_(setup.consensus.peer_count),
      started_at_(monotonic),
      clock_(controller_count_, monotonic, wall),
      time_check_(2 * model_->detector_sites.size(), model_->substations.size()),
      raft_(setup.consensus, std::move(stored), TimePoint(monotonic)),
      state_(*model_, std::move(setup.initial_settings), std::move(setup.provisioned_default),
             setup.retention),
      telemetry_(*model_),
      context_{setup.consensus.self, *model_, state_, telemetry_, consensus_, clock_, outbox_},
      distributor_(context_, registry_, std::move(setup.sign_fragments)),
      field_monitor_(context_, wall),
      leader_known_at_(monotonic),
      rate_measured_at_(monotonic) {
  view_.status.controller = context_.index;
}

void Controller::count_drops(DropCause cause, std::uint32_t count) {
  view_.status.drop_counts.at(static_cast<std::size_t>(cause)) += count;
}

void Controller::handle_computation_result(ComputationResult result, Duration monotonic) {
  switch (result.kind) {
    case ComputationKind::makeup:
      return makeup_planner_.handle_result(std::move(result), get_time(monotonic));
    case ComputationKind::entry_review:
      alarm_updates_.reset();
      return episode_alarms_.handle_review(std::move(result.alarms));
    case ComputationKind::snapshot_encoding:
      is_encoding_snapshot_ = false;
      return raft_.save_snapshot(result.snapshot_index, std::move(result.encoded_snapshot));
    case ComputationKind::snapshot_decoding:
      return handle_decoded_snapshot(std::move(result), get_time(monotonic));
    default:
      return scheduler_.handle_result(std::move(result), get_time(monotonic));
  }
}

void Controller::observe_wall_clock(Duration monotonic, TimePoint wall) {
  clock_.observe_wall_clock(monotonic, wall);
}

void Controller::set_key_epochs(Bytes key_epochs) {
  view_.status.key_epochs = std::move(key_epochs);
  distributor_.discard_signatures();
}

ControllerOutput Controller::take_output(Duration monotonic) {
  const TimePoint now = get_time(monotonic);
  ControllerOutput output;
  // Consensus goes first, so that a leader that wakes from a pause knows that it is deposed.
  exchange_with_consensus(monotonic, output);
  const bool is_slow_tick = monotonic >= slow_tick_at_;
  if (is_slow_tick) {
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
  output.answers = broker_.take_answers();
  return output;
}

bool Controller::is_busy() const {
  return is_tick_requested_ || tracker_.is_busy() || intake_.is_busy() || dispatcher_.is_busy() ||
         distributor_.is_busy();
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
  intake_.advance(now);
  broker_.advance(now);
  dispatcher_.advance(now);
  if (const auto pushed = distributor_.advance(now)) {
    output.milestones.emplace_back(*pushed);
  }
}

void Controller::run_slow_tick(Duration monotonic, ControllerOutput& output) {
  advance_time_check(monotonic);
  const TimePoint now = get_time(monotonic);
  if (time_requests_.try_acquire(now) || !clock_.is_confirmed()) {
    request_time(monotonic);
  }
  registry_.advance(now);
  coverage_.advance(now);
  if (coverage_.should_resign_leadership(now) ||
      (controller_count_ > 1 && scheduler_.is_computation_stalled(now))) {
    raft_.resign_leadership();
  }
  scheduler_.advance(coverage_.is_sufficient() && clock_.is_confirmed(), now);
  field_monitor_.advance(now);
  makeup_planner_.advance(now);
  reconciler_.advance(now);
  const bool has_deviation_changed = consensus_.is_caught_up && table_monitor_.advance(now);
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

void Controller::advance_time_check(Duration monotonic) {
  const TimePoint before = get_time(monotonic);
  time_check_.advance(monotonic, clock_, outbox_.messages);
  handle_time_step(get_time(monotonic) - before);
}

void Controller::request_time(Duration monotonic) {
  const TimePoint now = get_time(monotonic);
  // A controller's own clock is one of those whose majority decides.
  if (time_check_.has_ended()) {
    handle_time_reply(context_.index, clock_.make_reply(monotonic, monotonic), monotonic);
  }
  if (controller_count_ > 1) {
    outbox_.messages.push_back({Destination::to_controllers(), Heartbeat{now, monotonic}});
  }
}

bool Controller::is_armed(TimePoint now) const {
  const TablePointer active = state_.get_history().find_active_table(now);
  return consensus_.is_caught_up && active &&
         now <= active->image.id.snapshot_time + timing::table_life;
}

void Controller::update_alarms(Duration monotonic) {
  const TimePoint now = get_time(monotonic);
  std::vector<Alarm> alarms;
  if (consensus_.leader) {
    leader_known_at_ = monotonic;
  }
  if (monotonic >= started_at_ + alarm_grace) {
    add_consensus_alarms(consensus_, controller_count_,
                         monotonic >= leader_known_at_ + election_grace, alarms);
    add_field_alarms(*model_, field_monitor_.get_health(), now, alarms);
    if (!is_armed(now)) {
      add_alarm(alarms, alarm_names::table_stale, "", "no committed version is within its life");
    }
  }
  if (consensus_.has_disk_fault) {
    add_alarm(alarms, alarm_names::disk_failure, "", "a write of the log failed or is overdue");
  }
  if (clock_.is_suspect()) {
    add_alarm(alarms, alarm_names::clock_suspect, "",
              "the wall clock differs from the scheme's time");
  }
  if (auto difference = scheduler_.get_disagreement()) {
    add_alarm(alarms, alarm_names::table_disagreement, "", std::move(*difference));
  }
  if (const auto& deviation = table_monitor_.get_deviation()) {
    add_alarm(alarms, alarm_names::table_outdated, "", *deviation);
  }
  if (coverage_.is_mostly_silent()) {
    add_alarm(alarms, arming_alarm_names[static_cast<std::size_t>(ArmingAlarmKind::shortfall)], "",
              fmt::format("only {} of {} substations are heard, so no table is computed",
                          coverage_.get_heard_substation_count(), model_->substations.size()));
  }
  if (const TableDetails* const details = scheduler_.get_newest_details()) {
    for (const ArmingAlarm& alarm : details->alarms) {
      add_alarm(alarms, arming_alarm_names.at(static_cast<std::size_t>(alarm.kind)), "",
                fmt::format("{} in all: {}", alarm.count, alarm.detail));
    }
  }
  if (consensus_.is_caught_up) {
    episode_alarms_.add_alarms(context_, registry_, now, alarms);
  }
  alarm_board_.update(alarms, now);
}

std::shared_ptr<const ControllerView> Controller::take_view(Duration monotonic) {
  const TimePoint now = get_time(monotonic);
  ControllerStatus& status = view_.status;
  status.time = now;
  status.consensus = consensus_;
  status.is_armed = is_armed(now);
  status.is_episode_open = registry_.is_episode_open(now);
  status.table_computation_time = scheduler_.get_computation_time();
  if (std::exchange(view_revision_, state_.get_revision()) != state_.get_revision()) {
    view_.history = std::make_shared<const History>(state_.get_history());
    view_.shed_feeders =
        std::make_shared<const std::vector<FeederId>>(state_.get_ledger().get_shed_feeders());
  }
  if (field_views_.try_acquire(now)) {
    view_.field = std::make_shared<const FieldHealth>(field_monitor_.get_health());
  }
  view_.alarms = alarm_board_.get_alarms();
  view_.tracked_events = tracker_.get_views();
  return std::make_shared<const ControllerView>(view_);
}

}  // namespace ras
