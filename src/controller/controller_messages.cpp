// Controller: messages from the field, from peers and from operators.

#include "common/errors.hpp"
#include "controller/controller.hpp"
#include "controller/request_decision.hpp"
#include "controller/sender_checks.hpp"
#include "protocol/record_correction.hpp"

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
    distributor_.answer_request(sender, *request);
  } else if (const auto* const reply = std::get_if<TimeReply>(&message); reply && is_peer) {
    handle_time_reply(sender.index, *reply, monotonic);
  } else if (reply != nullptr) {
    time_check_.handle_reply(sender, *reply, monotonic);
  } else if (const auto* const packet = std::get_if<PeerPacket>(&message); packet && is_peer) {
    if (!raft_.handle_packet(sender.index, packet->payload, TimePoint(monotonic))) {
      verdict = DropCause::malformed;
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
  for (const PointSample& sample : samples) {
    if (may_send(*model_, telemetry_, sender, sample)) {
      telemetry_.add_sample(sample, now);
    } else {
      count_drops(DropCause::unauthorized);
    }
  }
}

EventRecord Controller::correct_copy(const EventRecord& copy) const {
  EventRecord record = copy;
  for (const auto& [id, received_at] : field_monitor_.get_delivered_tables()) {
    const TablePointer table = state_.get_history().find_table(id);
    if (table && received_at <= copy.detected_at) {
      record = correct_record(record, id, table->image.header);
    }
  }
  return record;
}

Controller::Verdict Controller::handle_notice(NodeId sender, EventNotice notice, TimePoint now) {
  if (!may_send(*model_, sender, notice)) {
    return DropCause::unauthorized;
  }
  if (now >= notice.event.detected_at + EventRegistry::horizon) {
    return DropCause::expired;
  }
  // Substations that missed the episode's earlier events now wait briefly for their exclusions.
  if (!registry_.get_events().contains(notice.event.id)) {
    dispatcher_.expedite();
  }
  for (EventRecord& earlier : notice.episode) {
    earlier = correct_copy(earlier);
    registry_.add_trusted_copy(earlier, now);
  }
  notice.event = correct_copy(notice.event);
  registry_.add_trusted_copy(notice.event, now);
  tracker_.add_notice(notice, now);
  return std::nullopt;
}

Controller::Verdict Controller::handle_confirmation(NodeId sender, const Confirmation& confirmation,
                                                    TimePoint now) {
  if (!may_send(*model_, sender, confirmation)) {
    return DropCause::unauthorized;
  }
  for (const EventRecord& event : confirmation.events) {
    if (sender.role == Role::detector) {
      registry_.add_trusted_copy(correct_copy(event), now);
    } else {
      const bool has_table_trip = std::ranges::any_of(confirmation.trips, [&](const auto& trip) {
        return trip.event == event.id && trip.cause == TripCause::table;
      });
      registry_.add_witness(sender.index, event, has_table_trip, now);
    }
  }
  for (const TripRecord& trip : confirmation.trips) {
    tracker_.add_confirmed_trip(trip, now);
  }
  intake_.add_confirmation(sender, confirmation, now);
  is_tick_requested_ = true;
  return std::nullopt;
}

Controller::Verdict Controller::handle_heartbeat(NodeId sender, const Heartbeat& heartbeat,
                                                 std::size_t plane, TimePoint now) {
  // Also for a heartbeat that looks old: its sender's clock may be what is wrong.
  if (heartbeat.time_request && time_check_.has_ended()) {
    outbox_.messages.push_back(
        {Destination::to_node(sender),
         clock_.make_reply(*heartbeat.time_request, clock_.get_monotonic(now)),
         plane == 0 ? Planes::a : Planes::b});
  }
  if (sender.role == Role::controller ||
      !field_monitor_.add_heartbeat(sender, heartbeat, plane, now)) {
    return std::nullopt;
  }
  scheduler_.reserve_version(heartbeat.newest_table.version);
  if (sender.role == Role::substation) {
    const NodeHealth& health = field_monitor_.get_health().substations[sender.index];
    // One that is degraded only because no version was active will get the next one. That
    // version must arm it, and must not count on its local default.
    telemetry_.set_degraded(sender.index, health.has_alarm(FieldAlarm::degraded) &&
                                              is_armed(std::min(now, heartbeat.sent_at)));
  }
  return std::nullopt;
}

void Controller::handle_time_reply(std::uint32_t controller, const TimeReply& reply,
                                   Duration monotonic) {
  const TimePoint before = get_time(monotonic);
  clock_.handle_reply(controller, reply, monotonic);
  handle_time_step(get_time(monotonic) - before);
}

void Controller::handle_time_step(Duration step) {
  if (step != Duration{}) {
    field_monitor_.shift_times(step);
  }
}

void Controller::handle_peer_message(const raft::PeerBytes& received, TimePoint now) {
  auto message = decode_peer_message(received.bytes);
  if (!message) {
    count_drops(DropCause::malformed);
  } else if (auto* const request = std::get_if<OperatorRequest>(&*message)) {
    broker_.handle_forwarded_request(received.peer, std::move(*request));
    is_tick_requested_ = true;
  } else if (const auto* const answer = std::get_if<RequestAnswer>(&*message)) {
    broker_.handle_answer(*answer);
  } else if (const auto* const report = std::get_if<CoverageReport>(&*message)) {
    coverage_.handle_report(received.peer, *report, now);
  } else if (const auto* const relay = std::get_if<TripRelay>(&*message)) {
    tracker_.add_relayed_trips(*relay);
  } else {
    auto& forwarded = std::get<RecordTrips>(*message);
    // The leader's own record of an event takes precedence.
    for (const EventRecord& event : forwarded.events) {
      registry_.add_trusted_copy(event, now);
    }
    std::erase_if(forwarded.events, [&](const EventRecord& event) {
      const auto known = registry_.get_events().find(event.id);
      return known == registry_.get_events().end() || known->second.record != event;
    });
    outbox_.proposals.emplace_back(std::move(forwarded));
  }
}

void Controller::submit_request(OperatorRequest request, Duration monotonic) {
  const TimePoint now = get_time(monotonic);
  request.attribution.time = now;
  try {
    validate_request(*model_, request);
  } catch (const InputError& error) {
    broker_.add_answer({request.request_id, {CommandStatus::invalid, error.what()}});
    return;
  }
  const auto* const acknowledgement = std::get_if<AcknowledgeAlarm>(&request.command);
  const bool is_repeat = state_.get_history().find_action(request.request_id) != nullptr;
  if (!is_repeat && acknowledgement && !alarm_board_.is_active(acknowledgement->alarm_key)) {
    broker_.add_answer({request.request_id,
                        {CommandStatus::invalid,
                         fmt::format("alarm {} is not active", acknowledgement->alarm_key)}});
  } else if (!is_repeat && std::holds_alternative<OverrideRecovery>(request.command)) {
    override_recovery(std::move(request));
  } else {
    broker_.submit_request(std::move(request), now);
    is_tick_requested_ = true;
  }
}

void Controller::override_recovery(OperatorRequest request) {
  if (consensus_.role != raft::NodeRole::recovering) {
    broker_.add_answer(
        {request.request_id,
         {CommandStatus::refused, fmt::format("controller {} is not recovering", context_.index)}});
    return;
  }
  raft_.force_recovery();
  request.command = OverrideRecovery{context_.index};
  broker_.add_answer({request.request_id, {}});
  broker_.record_request(std::move(request));
}

}  // namespace ras
