// Controller: messages from the field, from peers and from operators.

#include <ranges>

#include "base/errors.hpp"
#include "controller/commands/request_decision.hpp"
#include "controller/controller.hpp"
#include "controller/sender_checks.hpp"
#include "controller/state/model_history.hpp"
#include "scheme/protocol/event_time.hpp"
#include "scheme/protocol/loss_history.hpp"

namespace ras {

void Controller::handle_message(const ReceivedMessage& received, std::size_t plane,
                                Duration monotonic) {
  const auto& [sender, message] = received;
  const TimePoint now = get_time(monotonic);
  const bool is_peer = sender.role == Role::controller && sender.index < controller_count_;
  Verdict verdict;
  if (!is_peer && !is_field_node(*model_, sender)) {
    verdict = DropCause::unknown_sender;
  } else if (const auto* const notice = std::get_if<EventNotice>(&message)) {
    verdict = handle_notice(sender, *notice, now);
  } else if (const auto* const confirmation = std::get_if<Confirmation>(&message)) {
    verdict = handle_confirmation(sender, *confirmation, now);
  } else if (const auto* const telemetry = std::get_if<Telemetry>(&message)) {
    handle_samples(sender, telemetry->samples, monotonic);
  } else if (const auto* const heartbeat = std::get_if<Heartbeat>(&message)) {
    verdict = handle_heartbeat(sender, *heartbeat, plane, now);
  } else if (const auto* const request = std::get_if<TableRequest>(&message)) {
    const bool needs_signatures = keys_.get_sending_scheme() == KeyScheme::individual;
    send_events_before_start(needs_signatures ? signed_reports_ : registry_.get_log(), sender,
                             *request, now, outbox_.messages);
    distributor_.answer_request(sender, *request, now);
  } else if (const auto* const reply = std::get_if<TimeReply>(&message)) {
    handle_time_reply(sender, *reply, monotonic);
  } else if (const auto* const packet = std::get_if<PeerPacket>(&message); packet && is_peer) {
    if (!raft_.handle_packet(sender.index, packet->payload, TimePoint(monotonic))) {
      verdict = DropCause::malformed;
    }
  } else if (const auto* const endorsement = std::get_if<Endorsement>(&message);
             endorsement && is_peer) {
    // The tick that this causes also pushes a table.
    if (endorser_.handle_endorsement(sender.index, *endorsement, now)) {
      dispatcher_.expedite();
    }
  } else if (!std::holds_alternative<TableFragment>(message)) {
    // Fragments of the common section reach everyone; a controller has no use for them.
    verdict = DropCause::unauthorized;
  }
  if (verdict) {
    count_drops(*verdict);
  }
}

void Controller::handle_samples(NodeId sender, std::span<const PointSample> samples,
                                Duration monotonic) {
  const TimePoint now = get_time(monotonic);
  ++view_.status.telemetry_datagram_count;
  if (sender.role == Role::substation && is_field_node(*model_, sender)) {
    estimator_.nodes.record_report(sender.index, now);
  }
  for (const PointSample& sample : samples) {
    if (may_send(*model_, telemetry_, sender, sample)) {
      telemetry_.add_sample(sample, now);
    } else {
      count_drops(DropCause::unauthorized);
    }
  }
}

void Controller::handle_ems_report(const EmsReport& report, Duration monotonic) {
  const TimePoint now = get_time(monotonic);
  view_.status.ems = report.status;
  for (PointSample sample : report.samples) {
    sample.measured_at = now - (monotonic - report.current_at);
    telemetry_.add_ems_sample(sample, now);
    view_.status.ems.unknown_count += telemetry_.find_point(sample.point) == nullptr ? 1 : 0;
  }
}

void Controller::handle_time_reply(NodeId sender, const TimeReply& reply, Duration monotonic) {
  const bool was_confirmed = clock_.is_confirmed();
  const Duration step = clock_.handle_reply(sender, reply, monotonic);
  if (step > timing::trip_deadline) {
    telemetry_.advance_switching_times(step);
  }
  if (step != 0us) {
    field_monitor_.shift_times(step);
  }
  // Samples that are now in the future would make every new one seem out of order.
  if (step < -timing::table_period) {
    telemetry_ = TelemetryStore(*model_);
  }
  if (clock_.is_confirmed() != was_confirmed || std::chrono::abs(step) > max_dating_error) {
    registry_.discard_misdated_events(step);
  }
}

Controller::Verdict Controller::handle_notice(NodeId sender, const EventNotice& notice,
                                              TimePoint now) {
  const GridModel& sender_model = get_sender_model(state_.get_history(), sender, now);
  if (!may_send(*model_, sender_model, sender, notice) ||
      !has_valid_origin(state_.get_history(), notice.event, now)) {
    return DropCause::unauthorized;
  }
  // A report that may be misdated is left to its detector's confirmation.
  const auto is_date_credible = [&](const EventRecord& report) {
    const Duration age = now - report.detected_at;
    return !clock_.is_confirmed() ||
           (age >= -max_dating_error && (age <= max_dating_error || !report.clock_correction));
  };
  if (now >= notice.event.detected_at + EventRegistry::horizon || !is_date_credible(notice.event)) {
    return DropCause::expired;
  }
  for (const EventRecord& earlier : notice.episode | std::views::filter(is_date_credible)) {
    if (has_valid_origin(state_.get_history(), earlier, now)) {
      registry_.add_report(earlier, now);
      signed_reports_.add_report(earlier, now);
    } else {
      count_drops(DropCause::unauthorized);
    }
  }
  registry_.add_report(notice.event, now);
  signed_reports_.add_report(notice.event, now);
  signed_reports_.erase_events([&](const EventRecord& report) {
    return std::chrono::abs(now - report.detected_at) > timing::table_life;
  });
  tracker_.add_notice(notice, now);
  trip_recorder_.add_report(sender, notice.event, now);
  return std::nullopt;
}

Controller::Verdict Controller::handle_confirmation(NodeId sender, const Confirmation& confirmation,
                                                    TimePoint now) {
  const GridModel& sender_model = get_sender_model(state_.get_history(), sender, now);
  if (!may_send(*model_, sender_model, sender, confirmation)) {
    return DropCause::unauthorized;
  }
  const auto is_current = [&](TimePoint time) {
    return std::chrono::abs(now - time) <= max_dating_error;
  };
  // The sender repeats it, with corrected times once its own time has been corrected. Old events
  // wait for this controller's time too.
  if (!is_current(confirmation.sent_at) ||
      !(clock_.is_confirmed() ||
        (confirmation.statements.empty() &&
         std::ranges::all_of(confirmation.events, is_current, &EventRecord::detected_at)))) {
    return DropCause::expired;
  }
  for (const EventRecord& event : confirmation.events) {
    if (sender.role == Role::detector) {
      registry_.add_confirmed_report(event, now);
    } else {
      registry_.add_witness(sender.index, event, now);
    }
  }
  for (const Statement& statement : confirmation.statements) {
    if (const auto* const selection = std::get_if<Selection>(&statement)) {
      registry_.add_witness(sender.index, selection->report, now);
    }
  }
  for (const TripRecord& trip : registry_.resolve_ids(confirmation).trips) {
    estimator_.openings.record_trip(trip, false, now);
    tracker_.add_confirmed_trip(trip, now);
  }
  trip_recorder_.add_confirmation(sender, confirmation, now);
  is_tick_requested_ = true;
  return std::nullopt;
}

Controller::Verdict Controller::handle_heartbeat(NodeId sender, const Heartbeat& heartbeat,
                                                 std::size_t plane, TimePoint now) {
  if (heartbeat.timing_digest == timing::compute_settings_digest()) {
    mistimed_nodes_.erase(sender);
  } else {
    mistimed_nodes_.insert(sender);
  }
  // Also for a heartbeat that looks old: its sender's clock may be what is wrong.
  if (heartbeat.time_request && (clock_.is_confirmed() || sender.role == Role::controller)) {
    outbox_.messages.push_back(
        {Destination::to_node(sender),
         clock_.make_reply(*heartbeat.time_request, clock_.get_monotonic(now), plane),
         plane == 0 ? Planes::a : Planes::b});
  }
  if (sender.role == Role::controller) {
    upgrade_.add_peer_heartbeat(sender.index, heartbeat, clock_.get_monotonic(now));
    return std::nullopt;
  }
  if (!field_monitor_.add_heartbeat(sender, heartbeat, plane, now)) {
    return std::nullopt;
  }
  if (sender.role == Role::substation) {
    opening_reports_.add_openings(*model_, sender.index, heartbeat.openings);
  }
  scheduler_.reserve_version(std::max(heartbeat.newest_table.version, heartbeat.journal_version));
  registry_.add_field_table({.version = heartbeat.journal_version});
  registry_.add_field_table(heartbeat.newest_table);
  review_provisioning(sender);
  // An offer to too few nodes for a version would split the field between two defaults.
  if (coverage_.is_sufficient()) {
    distributor_.offer_default_table(sender, heartbeat.default_table, now);
  }
  if (sender.role == Role::substation) {
    const NodeHealth& health = field_monitor_.get_health().substations[sender.index];
    // One that is degraded only because no version has reached the field will get the next one.
    // That version must arm it, and must not count on its local default.
    const bool has_field_table = registry_.has_usable_field_table(std::min(now, heartbeat.sent_at));
    const bool is_degraded = has_field_table && health.has_alarm(FieldAlarm::degraded);
    // Detectors relay tables too, so one that misses them all hears no event from this side either.
    const bool is_unreachable =
        has_field_table && heartbeat.receives_no_tables &&
        heartbeat.newest_table.version + 1 < registry_.get_highest_field_version();
    telemetry_.set_health(sender.index, is_unreachable ? SubstationHealth::silent
                                        : is_degraded  ? SubstationHealth::degraded
                                                       : SubstationHealth::healthy);
  }
  return std::nullopt;
}

void Controller::handle_peer_message(const raft::PeerBytes& received, TimePoint now) {
  auto message = decode_peer_message(received.bytes);
  if (!message) {
    count_drops(DropCause::malformed);
  } else if (auto* const request = std::get_if<OperatorRequest>(&*message)) {
    forwarder_.handle_forwarded_request(std::move(*request));
    is_tick_requested_ = true;
  } else if (const auto* const report = std::get_if<CoverageReport>(&*message)) {
    coverage_.handle_report(received.peer, *report, now);
    alarm_manager_.handle_report(received.peer, *report);
    if (const auto count = report->command_count_at_cold_start) {
      context_.command_count_at_cold_start =
          std::min(*count, context_.command_count_at_cold_start.value_or(*count));
    }
  } else if (auto* const accounts = std::get_if<AccountReport>(&*message)) {
    account_exchange_.handle_report(received.peer, std::move(*accounts));
  } else if (const auto* const end = std::get_if<OccurrenceEnd>(&*message)) {
    if (!alarm_manager_.is_acknowledgement_current(*end)) {
      outbox_.proposals.emplace_back(RemoveAcknowledgement{end->alarm_key, end->acknowledged_at});
    }
  } else if (const auto* const relay = std::get_if<TripRelay>(&*message)) {
    tracker_.add_relayed_trips(*relay);
  } else if (consensus_.is_ready_leader && std::holds_alternative<RecordTrips>(*message)) {
    // No other controller is sure to have the grid model that the sender has.
    auto& forwarded = std::get<RecordTrips>(*message);
    for (const EventRecord& event : forwarded.events) {
      if (std::ranges::count(forwarded.unverified_events, event.id) > 0) {
        registry_.add_unverified(event, now);
      } else {
        registry_.add_report(event, now);
      }
    }
    trip_recorder_.propose_forwarded(std::move(forwarded), now);
    is_tick_requested_ = true;
  }
}

void Controller::submit_request(OperatorRequest request, Duration monotonic) {
  const TimePoint now = get_time(monotonic);
  request.attribution.time = forwarder_.get_earliest_send_time(now);
  if (const auto result = state_.find_result(request.request_id)) {
    return forwarder_.add_answer({request.request_id, *result});
  }
  try {
    validate_request(*model_, request);
  } catch (const InputError& error) {
    forwarder_.add_answer({request.request_id, {CommandStatus::invalid, error.what()}});
    return;
  }
  // A leader of the previous release would drop such a request, so this controller refuses it.
  if (auto refusal = find_format_refusal(context_, request.command);
      refusal && consensus_.is_caught_up && consensus_.leader &&
      (context_.upgrade->is_outdated({Role::controller, *consensus_.leader}) ||
       context_.upgrade->is_silent({Role::controller, *consensus_.leader}))) {
    request.command = RejectCommand{std::move(*refusal)};
  }
  auto* const acknowledgement = std::get_if<AcknowledgeAlarm>(&request.command);
  if (acknowledgement && !alarm_manager_.is_active(acknowledgement->alarm_key)) {
    if (!consensus_.is_caught_up || !consensus_.leader) {
      return forwarder_.add_answer(
          {request.request_id,
           {CommandStatus::unavailable,
            fmt::format("controller {} has not caught up with a majority", context_.index)}});
    }
    request.command =
        RejectCommand{fmt::format("alarm {} is not active", acknowledgement->alarm_key)};
  } else if (acknowledgement) {
    acknowledgement->elements = alarm_manager_.list_recent_elements(acknowledgement->alarm_key);
  } else if (std::holds_alternative<OverrideRecovery>(request.command)) {
    if (override_journal_.has_request(request.request_id)) {
      return override_journal_.add_request(request);
    }
    if (consensus_.role == raft::NodeRole::recovering || !consensus_.leader) {
      return override_recovery(std::move(request));
    }
    request.command = RejectCommand{fmt::format("controller {} is not recovering", context_.index)};
  } else if (std::holds_alternative<EndSession>(request.command)) {
    override_journal_.store_request(request);
  }
  resolve_rollback(state_.get_history(), request.command);
  forwarder_.submit_request(std::move(request), now);
  is_tick_requested_ = true;
}

void Controller::override_recovery(OperatorRequest request) {
  raft_.force_recovery();
  request.command = OverrideRecovery{context_.index};
  override_journal_.add_request(request);
}

}  // namespace ras
