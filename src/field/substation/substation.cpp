#include "field/substation/substation.hpp"

#include <algorithm>
#include <utility>

#include "base/errors.hpp"
#include "field/substation/substation_parameters.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// An unacknowledged trip is repeated within this time of any closed position of its breaker.
constexpr Duration max_confirmation_lag = 500ms;

}  // namespace

SubstationNode::SubstationNode(NodeId self, SchemeLayout layout, ZoneId zone,
                               std::span<const FeederConfig> feeders,
                               const TableImage& provisioned_default, const StoredFiles& stored,
                               const ClockReading& clocks, std::span<const UnitConfig> units)
    : FieldNode(self, std::move(layout), zone, clocks),
      initial_switch_(provisioned_default.header.output_switch),
      breakers_(feeders),
      units_(units),
      underfrequency_relay_(feeders),
      local_default_(self.index, zone, breakers_),
      provisioned_default_id_(provisioned_default.id),
      fragment_received_at_(clocks.monotonic) {
  if (!adopt_default_table(provisioned_default)) {
    throw InputError("the local default has no valid section for zone {}", zone);
  }
  // Both files can be recovered from the controllers, so a damaged one does not stop protection.
  if (const auto refreshed_default = decode_table_image(stored.default_table)) {
    // Either can be the later one if the provisioned files have changed.
    if (refreshed_default->header.default_table != provisioned_default_id_) {
      local_default_.keep_protection();
      unconfirmed_default_ = refreshed_default;
    }
    adopt_default_table(*refreshed_default);
    initial_switch_ = std::max(initial_switch_, refreshed_default->header.output_switch);
  }
  assign_write_slot(journal_.get_file_state());
  set_alarm(FieldAlarm::disk_failure, !journal_.load_file(stored.journal, clocks.wall));
  outputs_.adopt_switch(journal_.get_durable_switch());
  // Another provisioning replaces the files that initial_switch_ was read from.
  if (outputs_.adopt_switch(initial_switch_)) {
    journal_.set_output_switch(initial_switch_, clocks.wall);
  }
  breakers_.restore_openings(journal_.get_stored_openings());
  exemption_reporter_.restore_dropped(journal_.get_dropped_exemptions());
  units_.restore_openings(journal_.get_stored_unit_openings());
  local_default_.restore_loss(journal_.get_default_loss_kw(), journal_.get_default_history());
  events_.reserve_events(TripEngine::reserved_event_count);
  // The first use of the local default can raise the degraded alarm.
  actions_.alarms.reserve(actions_.alarms.size() + 1);
}

void SubstationNode::reserve_for_table(const CachedTable& table) {
  trips_.reserve_for_table(table);
  notice_screen_.reserve_for_table(table);
  events_.reserve_events(TripEngine::reserved_event_count);
}

void SubstationNode::adopt_output_switch(const OutputSwitch& position, TimePoint now) {
  const bool was_blocking = outputs_.is_blocking();
  if (!outputs_.adopt_switch(position)) {
    return;
  }
  journal_.set_output_switch(position, now);
  if (was_blocking && !outputs_.is_blocking()) {
    unblocked_at_ = clock_.get_monotonic(now);
    discard_blocked_trips(now);
    // The delays of the blocked stages have expired, so all of them would trip at the next sample.
    underfrequency_relay_.reset_stages();
    frequency_loop_.discard_sheds();
  }
}

// A blocked trip must outlast its event, which would otherwise select the feeder again.
void SubstationNode::discard_blocked_trips(TimePoint now) {
  if (!trips_.has_live_event()) {
    breakers_.discard_blocked_trips(
        outputs_.is_blocking() ? now - SubstationParameters::blocked_trip_life : no_deadline);
  }
}

bool SubstationNode::adopt_default_table(const TableImage& image) {
  const bool is_valid = local_default_.adopt(image);
  if (is_valid) {
    set_default_table(image.id);
    selections_.set_default_table(image.id);
    if (exemption_reporter_.adopt_default(local_default_.list_exemptions())) {
      journal_.set_dropped_exemptions(exemption_reporter_.get_dropped());
    }
    overfrequency_relay_.set_default_time(image.id.snapshot_time);
    adopt_event_sources(image.header);
  }
  return is_valid;
}

void SubstationNode::store_default_table(TableImage image, TimePoint now) {
  unconfirmed_default_.reset();
  image.header.default_table = provisioned_default_id_;
  local_default_file_ = encode_table_image(image);
  default_state_.mark_changed(now);
}

void SubstationNode::process_table(const TableDecoding& decoding, TimePoint now) {
  const TableImage& image = *decoding.image;
  adopt_output_switch(image.header.output_switch, now);
  if (image.id.version == default_version && adopt_default_table(image)) {
    store_default_table(image, now);
  } else if (unconfirmed_default_ && unconfirmed_default_->id == image.header.default_table) {
    store_default_table(*unconfirmed_default_, now);
  }
  if (const CachedTable* const table = tables_.find(image.id)) {
    reserve_for_table(*table);
    local_default_.rebase(image.id, image.header);
    journal_.set_newest_table(image.id, image.header);
  }
  // The detectors store this layout too, and a restart must find the same one here.
  journal_default_state(now);
  trips_.invalidate_evaluations();
  evaluate_events(now);
  orders_.retry_close_order(now);
}

// The leader pushes a table in each period. If only the pushes fail, a time reply still arrives.
bool SubstationNode::is_controller_silent(Duration monotonic) const {
  return monotonic > controller_heard_at_ + timing::table_period * 5 / 4;
}

void SubstationNode::handle_message(const ReceivedMessage& received, Duration monotonic) {
  if (received.sender.role == Role::controller) {
    // The leader must learn what has opened during a silence before it plans a shed.
    if (is_controller_silent(monotonic)) {
      confirmations_.restart_timer(get_time(monotonic));
    }
    controller_heard_at_ = monotonic;
  }
  if (std::holds_alternative<TableFragment>(received.message)) {
    fragment_received_at_ = monotonic;
  }
  FieldNode::handle_message(received, monotonic);
  // An event's bitmap can be waiting for the proof that its table exists.
  if (const auto* const fragment = std::get_if<TableFragment>(&received.message);
      fragment != nullptr && (fragment->is_certificate() || !fragment->signer) &&
      trips_.has_live_event()) {
    evaluate_events(get_time(monotonic));
  }
}

void SubstationNode::process_notice(const EventNotice& notice, TimePoint now) {
  trips_.add_notice(notice, now);
  evaluate_events(now);
  frequency_loop_.observe_event(notice.event, now);
}

void SubstationNode::evaluate_events(TimePoint now) {
  if (trips_.trip_targets(is_degraded(now), now)) {
    declare_degraded();
  }
  journal_selections(now);
}

void SubstationNode::complete_request(TableRequest& request) const {
  LossCount count = local_default_.get_loss_count();
  // The journal restores the default's sum, but a table's entry needs the events themselves.
  if (tables_.find_usable(request.sent_at) != nullptr) {
    count.count =
        std::min<std::uint32_t>(count.count, events_.find_events_since(count.since).size());
  }
  request.loss_count = count;
}

void SubstationNode::report_unclosed_feeders(Heartbeat& heartbeat) {
  for (const FeederId feeder : breakers_.get_feeders()) {
    const OpeningTracker& tracker = breakers_.get_opening(feeder);
    const TimePoint issued_at = tracker.get_state().restoration_at;
    if (tracker.get_cause() == OpeningCause::none || tracker.has_close_commands_left() ||
        issued_at == TimePoint{} || issued_at < heartbeat.failed_restoration_at) {
      continue;
    }
    if (std::exchange(heartbeat.failed_restoration_at, issued_at) != issued_at) {
      heartbeat.unclosed_feeders.clear();
    }
    if (heartbeat.unclosed_feeders.size() < Heartbeat::max_unclosed_count) {
      heartbeat.unclosed_feeders.push_back(feeder);
    }
  }
}

void SubstationNode::complete_heartbeat(Heartbeat& heartbeat) {
  heartbeat.journal_version = journal_.get_newest_version();
  heartbeat.output_switch = std::max(initial_switch_, journal_.get_durable_switch());
  if (const auto interval = underfrequency_relay_.get_scan().get_interval()) {
    heartbeat.frequency_scan_ms = std::clamp<std::int64_t>(*interval / 1ms, 1, UINT16_MAX);
  }
  heartbeat.receives_no_tables =
      clock_.get_monotonic(heartbeat.sent_at) > fragment_received_at_ + 2 * timing::table_period;
  report_unclosed_feeders(heartbeat);
  exemption_reporter_.add_report(heartbeat);
  if (!clock_.is_confirmed()) {
    return;
  }
  std::vector<BreakerOpening> openings;
  for (const FeederId feeder : breakers_.get_feeders()) {
    OpeningTracker& tracker = breakers_.get_opening(feeder);
    tracker.discard_future_times(heartbeat.sent_at + opening_time_tolerance);
    // A trip reaches the ledger by its confirmation first, so that its event is known by then.
    if (tracker.get_cause() != OpeningCause::none && !tracker.is_proof_suspended() &&
        !confirmations_.has_trip(get_point(ActuatorId(feeder)))) {
      openings.push_back(tracker.get_state().opening);
    }
  }
  while (heartbeat.openings.size() < std::min(openings.size(), Heartbeat::max_opening_count)) {
    heartbeat.openings.push_back(openings[reported_opening_count_++ % openings.size()]);
  }
  const Duration monotonic = clock_.get_monotonic(heartbeat.sent_at);
  const bool needs_controller = !openings.empty() && is_controller_silent(monotonic);
  if (needs_controller) {
    heartbeat.time_request = monotonic;
  }
  heartbeat.is_close_blocked = needs_controller || journal_.get_file_state().has_failed();
}

// A substation that lacks the time would act on no event.
void SubstationNode::answer_poll(NodeId coordinator, const RosterPoll& poll, TimePoint now) {
  if (poll.recipient != self_ || !clock_.is_checked() ||
      std::chrono::abs(now - poll.sent_at) > timing::scale_to_network(roster_poll_life)) {
    return;
  }
  if (const auto reply = local_default_.answer_poll(coordinator, poll)) {
    actions_.messages.push_back({Destination::to_node(coordinator), *reply});
  }
}

bool SubstationNode::process_message(const ReceivedMessage& received, TimePoint now) {
  if (const auto* const history = std::get_if<LossHistory>(&received.message)) {
    for (const EventRecord& report : history->events) {
      trips_.record_missed_loss(report, now);
    }
    return true;
  }
  if (const auto* const poll = std::get_if<RosterPoll>(&received.message)) {
    answer_poll(received.sender, *poll, now);
    return true;
  }
  const auto* const order = std::get_if<BreakerOrder>(&received.message);
  const auto is_own = [&](FeederId feeder) { return breakers_.has_feeder(feeder); };
  const auto is_own_unit = [&](UnitId unit) { return units_.has_unit(unit); };
  if (order == nullptr || !std::ranges::all_of(order->feeders, is_own) ||
      !std::ranges::all_of(order->units, is_own_unit) ||
      (!order->units.empty() && order->action != BreakerAction::trip) ||
      (order->event && order->event->id.contingency >= layout_.contingency_sites.size())) {
    return false;
  }
  // An old close order could undo a later trip that a restart has erased.
  const bool may_close = clock_.is_confirmed() &&
                         now >= clock_.get_start_time() + SubstationParameters::min_reclose_uptime;
  // A trip order from before the start may have been executed, and its feeder closed by hand since.
  const bool may_execute = order->action == BreakerAction::trip
                               ? order->issued_at >= clock_.get_start_time()
                               : may_close;
  // An order is repeated until it expires, so one that was blocked can arrive again.
  const bool was_blocked = unblocked_at_ && clock_.get_monotonic(order->issued_at) < *unblocked_at_;
  if (may_execute && !was_blocked &&
      (order->action == BreakerAction::trip || !outputs_.is_blocking()) &&
      !orders_.execute_order(*order, now)) {
    count_drop(DropCause::expired);
  }
  trips_.invalidate_evaluations();
  journal_eventless_trips(now);
  return true;
}

void SubstationNode::process_samples(std::span<const PointSample> samples, TimePoint received_at,
                                     TimePoint now) {
  discard_blocked_trips(now);
  bool has_changed = false;
  telemetry_.assign(samples.begin(), samples.end());
  for (PointSample& sample : telemetry_) {
    const bool has_moved =
        breakers_.observe(sample, received_at, now) || units_.observe(sample, received_at, now);
    has_changed |= has_moved;
    // A controller that has missed the trip would take a closed breaker for one that has failed.
    const TimePoint confirm_by = has_moved ? now : now + max_confirmation_lag;
    if (sample.is_closed && confirm_by < confirmations_.get_deadline() &&
        confirmations_.has_trip(sample.point)) {
      confirmations_.restart_timer(confirm_by);
    }
    if (sample.point.kind != PointKind::frequency) {
      rearm_failed_stage(sample, received_at);
      continue;
    }
    PointSample frequency = sample;
    frequency.is_valid =
        sample.is_valid && now - received_at <= SubstationParameters::max_input_age;
    underfrequency_relay_.observe(frequency, clock_.get_monotonic(now));
    if (underfrequency_relay_.has_failed_transducer()) {
      sample.is_valid = frequency.is_valid = false;
    }
    process_frequency(frequency, received_at, now);
  }
  if (has_changed) {
    trips_.invalidate_evaluations();
  }
  const auto state_openings = [&](auto& bank) {
    for (const UncommandedOpening& opening : bank.take_uncommanded_openings()) {
      confirmations_.add_statement(opening, now);
    }
    if (bank.take_opening_change()) {
      journal_.get_file_state().mark_changed(now + timing::trip_deadline);
    }
  };
  state_openings(breakers_);
  state_openings(units_);
  equipment_clock_.translate_times(telemetry_, clock_, received_at);
  send_telemetry(telemetry_, has_changed, clock_.get_monotonic(now));
}

void SubstationNode::process_frequency(const PointSample& frequency, TimePoint received_at,
                                       TimePoint now) {
  local_default_.observe_frequency(frequency, now);
  quota_replacer_.observe_frequency(frequency);
  orders_.observe_frequency(frequency, now);
  if (frequency_loop_.shed_deficit(frequency, received_at, now)) {
    orders_.refuse_planned_makeups(now);
  }
  trip_underfrequency_stages(now);
  const Duration measured_at = clock_.get_monotonic(received_at);
  // The relay's alarm would report a reclose that the gate has blocked.
  if (!outputs_.is_blocking()) {
    for (const FeederId feeder :
         overfrequency_relay_.select_feeders(frequency, measured_at, now, events_.get_events())) {
      breakers_.close(feeder, now, outputs_);
    }
  }
  set_alarm(FieldAlarm::frequency_scan_slow, underfrequency_relay_.lacks_waiver());
  set_alarm(FieldAlarm::overfrequency_reclose,
            overfrequency_relay_.has_operated_recently(measured_at));
}

void SubstationNode::rearm_failed_stage(const PointSample& sample, TimePoint received_at) {
  const FeederId feeder = sample.point.index;
  if (sample.point.kind != PointKind::feeder || !sample.is_valid || !sample.is_closed ||
      !breakers_.has_feeder(feeder)) {
    return;
  }
  // A breaker acts on a rising edge, so it must see the withdrawal of the last command first.
  constexpr Duration min_command_gap = 100ms;
  const auto& trip = breakers_.get_last_trip(feeder);
  if (trip && !trip->is_blocked() &&
      breakers_.get_reclose_time(feeder) <= trip->record.commanded_at &&
      received_at >
          trip->record.commanded_at + timing::event_life + timing::breaker_time + min_command_gap) {
    underfrequency_relay_.rearm_stage(feeder);
  }
}

bool SubstationNode::may_trip_stage(FeederId feeder) const {
  // Opening a feeder that exports would deepen the deficit.
  return breakers_.get_load_mw(feeder) >= 0 && !local_default_.is_protected(feeder);
}

void SubstationNode::trip_underfrequency_stages(TimePoint now) {
  for (const FeederId feeder : underfrequency_relay_.take_due_feeders(clock_.get_monotonic(now))) {
    if (may_trip_stage(feeder)) {
      breakers_.trip({.actuator = feeder,
                      .cause = TripCause::underfrequency,
                      .expires_at = now + timing::event_life},
                     std::nullopt, now, outputs_);
    }
  }
  journal_pickups(now);
  journal_eventless_trips(now);
}

void SubstationNode::journal_pickups(TimePoint now) {
  for (const FeederId feeder : breakers_.get_feeders()) {
    const std::optional<Duration> due_at = underfrequency_relay_.find_trip_time(feeder);
    const bool may_trip = due_at && !outputs_.is_blocking() && may_trip_stage(feeder);
    if (breakers_.set_pickup(feeder, may_trip ? std::optional(get_time(*due_at)) : std::nullopt)) {
      journal_.get_file_state().mark_changed(now);
    }
  }
}

void SubstationNode::queue_statements(TimePoint now) {
  std::vector<CommandedTrip> outcomes = breakers_.take_outcomes(now);
  std::ranges::move(units_.take_outcomes(now), std::back_inserter(outcomes));
  for (const CommandedTrip& trip : outcomes) {
    confirmations_.add_trip(trip.record, trip.event, now, trip.is_restored);
    // A trip is journalled once the other substations' trips are past their deadline.
    journal_.get_file_state().mark_changed(now + timing::trip_deadline);
  }
  if (selections_.queue_statements(confirmations_, now)) {
    // Without a table, no other write is to be expected.
    journal_.mark_new_statement(
        is_degraded(now) ? now : now + SubstationParameters::statement_write_delay);
  }
  journal_selections(now);
}

void SubstationNode::journal_selections(TimePoint now) {
  if (selections_.take_change()) {
    journal_.get_file_state().mark_changed(now + timing::trip_deadline);
  }
}

void SubstationNode::journal_eventless_trips(TimePoint now) {
  if (breakers_.take_eventless_trip()) {
    journal_.get_file_state().mark_changed(now);
  }
}

void SubstationNode::process_timer(TimePoint now) {
  trip_underfrequency_stages(now);
  trips_.end_holds(now);
  evaluate_events(now);
  quota_replacer_.replace_failed_trips(now);
  if (now >= orders_.get_deadline()) {
    orders_.retry_close_order(now);
  }
  queue_statements(now);
  write_files(now);
}

void SubstationNode::journal_default_state(TimePoint now) {
  // A loss after the table's snapshot has opened feeders that the table's gaps do not show.
  const bool has_table = tables_.find_newest() != nullptr && !is_degraded(now) &&
                         local_default_.get_loss_count().count == 0;
  journal_.set_default_loss(local_default_.get_loss_kw(), local_default_.get_history(), has_table,
                            now);
}

void SubstationNode::write_journal() {
  actions_.writes.push_back(
      {StoredFile::journal, journal_.encode_content(breakers_, units_, selections_)});
}

void SubstationNode::write_files(TimePoint now) {
  journal_default_state(now);
  journal_.get_file_state().set_has_table(tables_.find_usable(now) != nullptr);
  if (journal_.start_write(now)) {
    write_journal();
  }
  if (default_state_.start_write(now)) {
    actions_.writes.push_back({StoredFile::default_table, local_default_file_});
  }
}

void SubstationNode::handle_missed_state(std::span<const PointSample> samples) {
  for (const PointSample& sample : samples) {
    breakers_.observe_missed_state(sample.point);
  }
}

void SubstationNode::handle_stop(Duration monotonic) {
  const TimePoint now = get_time(monotonic);
  queue_statements(now);
  selections_.queue_statements(confirmations_, now + timing::event_life);
  // A pickup that a clean stop ends trips nothing.
  for (const FeederId feeder : breakers_.get_feeders()) {
    breakers_.set_pickup(feeder, std::nullopt);
  }
  write_journal();
}

void SubstationNode::handle_write_result(StoredFile file, bool is_durable, Duration monotonic) {
  const TimePoint now = get_time(monotonic);
  if (file == StoredFile::journal) {
    journal_.finish_write(is_durable, now);
  } else {
    default_state_.finish_write(is_durable, now);
  }
  set_alarm(FieldAlarm::disk_failure,
            journal_.get_file_state().has_failed() || default_state_.has_failed());
  if (is_durable) {
    orders_.retry_close_order(now);
  }
}

TimePoint SubstationNode::get_role_deadline() const {
  const auto stage_deadline = underfrequency_relay_.find_deadline();
  return std::min({stage_deadline ? get_time(*stage_deadline) : no_deadline, trips_.get_deadline(),
                   orders_.get_deadline(), breakers_.get_deadline(), units_.get_deadline(),
                   quota_replacer_.get_deadline(), journal_.get_deadline(),
                   default_state_.get_deadline(), selections_.get_deadline()});
}

void SubstationNode::shift_record_times(Duration step) {
  FieldNode::shift_record_times(step);
  breakers_.shift_pending_trips(step);
  units_.shift_pending_trips(step);
  selections_.shift_times(step);
  if (!confirmations_.get_items().empty()) {
    journal_.get_file_state().mark_changed(TimePoint{});
  }
}

void SubstationNode::restart_role_timers(TimePoint now) {
  trips_.invalidate_evaluations();
  orders_.restart_timers(now);
  breakers_.restart_timers(now);
  units_.restart_timers(now);
  journal_.get_file_state().restart_timer(now);
  default_state_.restart_timer(now);
}

}  // namespace ras
