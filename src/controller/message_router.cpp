#include "controller/message_router.hpp"

#include <ranges>

#include "controller/sender_checks.hpp"
#include "controller/state/model_history.hpp"
#include "controller/tracking/tracking_parameters.hpp"
#include "scheme/protocol/event_time.hpp"
#include "scheme/protocol/loss_history.hpp"

namespace ras {

void MessageRouter::handle_message(const ReceivedMessage& received, std::size_t plane,
                                   Duration monotonic) {
  const auto& [sender, message] = received;
  const TimePoint now = components_.clock.get_time(monotonic);
  const bool is_peer =
      sender.role == Role::controller && sender.index < components_.controller_count;
  Verdict verdict;
  if (!is_peer && !is_field_node(components_.get_model(), sender)) {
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
    const bool needs_signatures =
        model_scope_.get_keys().get_sending_scheme() == KeyScheme::individual;
    send_events_before_start(needs_signatures ? signed_reports_ : components_.registry.get_log(),
                             sender, *request, now, components_.outbox.messages);
    components_.distributor.answer_request(sender, *request, now);
  } else if (const auto* const reply = std::get_if<TimeReply>(&message)) {
    handle_time_reply(sender, *reply, monotonic);
  } else if (const auto* const packet = std::get_if<PeerPacket>(&message); packet && is_peer) {
    if (!components_.raft_node.handle_packet(sender.index, packet->payload, TimePoint(monotonic))) {
      verdict = DropCause::malformed;
    }
  } else if (const auto* const endorsement = std::get_if<Endorsement>(&message);
             endorsement && is_peer) {
    // The tick that this causes also pushes a table.
    if (components_.endorser.handle_endorsement(sender.index, *endorsement, now)) {
      components_.dispatcher.expedite();
    }
  } else if (!std::holds_alternative<TableFragment>(message)) {
    // Fragments of the common section reach everyone; a controller has no use for them.
    verdict = DropCause::unauthorized;
  }
  if (verdict) {
    components_.count_drops(*verdict);
  }
}

void MessageRouter::handle_samples(NodeId sender, std::span<const PointSample> samples,
                                   Duration monotonic) {
  const TimePoint now = components_.clock.get_time(monotonic);
  ++components_.status.telemetry_datagram_count;
  if (sender.role == Role::substation && is_field_node(components_.get_model(), sender)) {
    components_.estimator.nodes.record_report(sender.index, now);
  }
  for (const PointSample& sample : samples) {
    if (may_send(components_.get_model(), components_.telemetry, sender, sample)) {
      components_.telemetry.add_sample(sample, now);
    } else {
      components_.count_drops(DropCause::unauthorized);
    }
  }
}

void MessageRouter::handle_ems_report(const EmsReport& report, Duration monotonic) {
  const TimePoint now = components_.clock.get_time(monotonic);
  components_.status.ems = report.status;
  for (PointSample sample : report.samples) {
    sample.measured_at = now - (monotonic - report.current_at);
    components_.telemetry.add_ems_sample(sample, now);
    components_.status.ems.unknown_count +=
        components_.telemetry.find_point(sample.point) == nullptr ? 1 : 0;
  }
}

void MessageRouter::handle_time_reply(NodeId sender, const TimeReply& reply, Duration monotonic) {
  const bool was_confirmed = components_.clock.is_confirmed();
  const Duration step = components_.clock.handle_reply(sender, reply, monotonic);
  if (step > timing::trip_deadline) {
    components_.telemetry.advance_switching_times(step);
  }
  if (step != 0us) {
    components_.field_monitor.shift_times(step);
  }
  // Samples that are now in the future would make every new one seem out of order.
  if (step < -timing::table_period) {
    components_.telemetry = TelemetryStore(components_.get_model());
  }
  if (components_.clock.is_confirmed() != was_confirmed ||
      std::chrono::abs(step) > max_dating_error) {
    components_.registry.discard_misdated_events(step);
  }
}

MessageRouter::Verdict MessageRouter::handle_notice(NodeId sender, const EventNotice& notice,
                                                    TimePoint now) {
  const GridModel& sender_model = get_sender_model(components_.state.get_history(), sender, now);
  if (!may_send(components_.get_model(), sender_model, sender, notice) ||
      !has_valid_origin(components_.state.get_history(), notice.event, now)) {
    return DropCause::unauthorized;
  }
  // A substation that needs the controllers' repeat can lack the earlier events too.
  if (!notice.episode_digests.empty()) {
    return std::nullopt;
  }
  // A report that may be misdated is left to its detector's confirmation.
  const auto is_date_credible = [&](const EventRecord& report) {
    const Duration age = now - report.detected_at;
    return !components_.clock.is_confirmed() ||
           (age >= -max_dating_error && (age <= max_dating_error || !report.clock_correction));
  };
  if (now >= notice.event.detected_at + TrackingParameters::event_horizon ||
      !is_date_credible(notice.event)) {
    return DropCause::expired;
  }
  for (const EventRecord& earlier : notice.episode | std::views::filter(is_date_credible)) {
    if (has_valid_origin(components_.state.get_history(), earlier, now)) {
      components_.registry.record_arrival(earlier, now - notice.queue_time);
      components_.registry.add_report(earlier, now);
      signed_reports_.add_report(earlier, now);
    } else {
      components_.count_drops(DropCause::unauthorized);
    }
  }
  components_.registry.record_arrival(notice.event, now - notice.queue_time);
  components_.registry.add_report(notice.event, now);
  signed_reports_.add_report(notice.event, now);
  signed_reports_.erase_events([&](const EventRecord& report) {
    return std::chrono::abs(now - report.detected_at) > timing::table_life;
  });
  components_.tracker.add_notice(notice, now);
  components_.trip_recorder.add_report(sender, notice.event, now);
  return std::nullopt;
}

MessageRouter::Verdict MessageRouter::handle_confirmation(NodeId sender,
                                                          const Confirmation& confirmation,
                                                          TimePoint now) {
  const GridModel& sender_model = get_sender_model(components_.state.get_history(), sender, now);
  if (!may_send(components_.get_model(), sender_model, sender, confirmation)) {
    const Confirmation permitted =
        keep_permitted_items(components_.get_model(), sender_model, sender, confirmation);
    if (may_send(components_.get_model(), sender_model, sender, permitted)) {
      handle_confirmation(sender, permitted, now);
    }
    return DropCause::unauthorized;
  }
  const auto is_current = [&](TimePoint time) {
    return std::chrono::abs(now - time) <= max_dating_error;
  };
  // The sender repeats it, with corrected times once its own time has been corrected. Old events
  // wait for this controller's time too.
  if (!is_current(confirmation.sent_at) ||
      !(components_.clock.is_confirmed() ||
        (confirmation.statements.empty() &&
         std::ranges::all_of(confirmation.events, is_current, &EventRecord::detected_at)))) {
    return DropCause::expired;
  }
  for (const EventRecord& event : confirmation.events) {
    if (sender.role == Role::detector) {
      components_.registry.add_confirmed_report(event, now);
    } else {
      components_.registry.add_witness(sender.index, event, now);
    }
  }
  for (const Statement& statement : confirmation.statements) {
    if (const auto* const selection = std::get_if<Selection>(&statement)) {
      components_.registry.add_witness(sender.index, selection->report, now);
    }
  }
  for (TripRecord trip : components_.registry.resolve_ids(confirmation).trips) {
    trip.load_mw = components_.estimator.breakers.screen_recorded_mw(trip.actuator, trip.load_mw);
    components_.estimator.openings.record_trip(trip, false, now);
    components_.tracker.add_confirmed_trip(trip, now);
  }
  components_.trip_recorder.add_confirmation(sender, confirmation, now);
  components_.is_tick_requested = true;
  return std::nullopt;
}

MessageRouter::Verdict MessageRouter::handle_heartbeat(NodeId sender, const Heartbeat& heartbeat,
                                                       std::size_t plane, TimePoint now) {
  alarms_.check_timing_digest(sender, heartbeat);
  // Also for a heartbeat that looks old: its sender's clock may be what is wrong.
  if (heartbeat.time_request &&
      (components_.clock.is_confirmed() || sender.role == Role::controller)) {
    components_.outbox.messages.push_back(
        {Destination::to_node(sender),
         components_.clock.make_reply(*heartbeat.time_request, components_.clock.get_monotonic(now),
                                      plane),
         plane == 0 ? Planes::a : Planes::b});
  }
  if (sender.role == Role::controller) {
    components_.upgrade.add_peer_heartbeat(sender.index, heartbeat,
                                           components_.clock.get_monotonic(now));
    return std::nullopt;
  }
  if (!components_.field_monitor.add_heartbeat(sender, heartbeat, plane, now)) {
    return std::nullopt;
  }
  if (sender.role == Role::substation) {
    components_.opening_reports.add_openings(components_.get_model(), sender.index,
                                             heartbeat.openings);
  }
  components_.scheduler.reserve_version(
      std::max(heartbeat.newest_table.version, heartbeat.journal_version));
  components_.registry.add_field_table({.version = heartbeat.journal_version});
  components_.registry.add_field_table(heartbeat.newest_table);
  model_scope_.review_provisioning(sender);
  // An offer to too few nodes for a version would split the field between two defaults.
  if (components_.coverage.is_sufficient()) {
    components_.distributor.offer_default_table(sender, heartbeat.default_table, now);
  }
  if (sender.role == Role::substation) {
    const NodeHealth& health = components_.field_monitor.get_health().substations[sender.index];
    // One that is degraded only because no version has reached the field will get the next one.
    // That version must arm it, and must not count on its local default.
    const bool has_field_table =
        components_.registry.has_usable_field_table(std::min(now, heartbeat.sent_at));
    const bool is_degraded = has_field_table && health.has_alarm(FieldAlarm::degraded);
    // Detectors relay tables too, so one that misses them all hears no event from this side either.
    const bool is_unreachable =
        has_field_table && heartbeat.receives_no_tables &&
        heartbeat.newest_table.version + 1 < components_.registry.get_highest_field_version();
    components_.telemetry.set_health(sender.index, is_unreachable ? SubstationHealth::silent
                                                   : is_degraded  ? SubstationHealth::degraded
                                                                  : SubstationHealth::healthy);
  }
  return std::nullopt;
}

void MessageRouter::handle_peer_message(const raft::PeerBytes& received, TimePoint now) {
  auto message = decode_peer_message(received.bytes);
  if (!message) {
    components_.count_drops(DropCause::malformed);
  } else if (auto* const request = std::get_if<OperatorRequest>(&*message)) {
    components_.forwarder.handle_forwarded_request(std::move(*request));
    components_.is_tick_requested = true;
  } else if (const auto* const report = std::get_if<CoverageReport>(&*message)) {
    components_.coverage.handle_report(received.peer, *report, now);
    components_.alarm_manager.handle_report(received.peer, *report);
    if (const auto count = report->command_count_at_cold_start) {
      components_.command_count_at_cold_start =
          std::min(*count, components_.command_count_at_cold_start.value_or(*count));
    }
  } else if (auto* const accounts = std::get_if<AccountReport>(&*message)) {
    components_.account_exchange.handle_report(received.peer, std::move(*accounts));
  } else if (const auto* const end = std::get_if<OccurrenceEnd>(&*message)) {
    if (!components_.alarm_manager.is_acknowledgement_current(*end)) {
      components_.outbox.proposals.emplace_back(
          RemoveAcknowledgement{end->alarm_key, end->acknowledged_at});
    }
  } else if (const auto* const relay = std::get_if<TripRelay>(&*message)) {
    components_.tracker.add_relayed_trips(*relay);
  } else if (components_.consensus.is_ready_leader &&
             std::holds_alternative<RecordTrips>(*message)) {
    // No other controller is sure to have the grid model that the sender has.
    auto& forwarded = std::get<RecordTrips>(*message);
    for (const EventRecord& event : forwarded.events) {
      if (std::ranges::count(forwarded.unverified_events, event.id) > 0) {
        components_.registry.add_unverified(event, now);
      } else {
        components_.registry.add_report(event, now);
      }
    }
    components_.trip_recorder.propose_forwarded(std::move(forwarded), now);
    components_.is_tick_requested = true;
  }
}

}  // namespace ras
