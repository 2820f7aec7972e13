#include "detector/detector.hpp"

#include <algorithm>

#include "protocol/timing.hpp"
#include "table/entry.hpp"

namespace ras {
namespace {

constexpr Duration telemetry_interval = 400ms;
/// The controllers hear the broadcast too, so the acknowledged copy can follow the trips.
constexpr Duration confirmation_delay = timing::trip_deadline;
/// A replayed request is not answered.
constexpr Duration request_life = 60s;

}  // namespace

Detector::Detector(NodeId self, SchemeLayout layout, const TableId& default_table,
                   const ClockReading& clocks)
    : FieldNode(self, std::move(layout), std::nullopt, clocks), broadcaster_(self) {
  set_default_table(default_table);
  for (ContingencyId contingency = 0; contingency < layout_.contingency_sites.size();
       ++contingency) {
    if (layout_.contingency_sites[contingency] == self.index / 2) {
      relays_.try_emplace(contingency);
    }
  }
}

void Detector::process_samples(std::span<const PointSample> samples, TimePoint received_at,
                               TimePoint now) {
  std::vector<PointSample> telemetry;
  for (const PointSample& sample : samples) {
    const auto relay = relays_.find(sample.point.index);
    if (sample.point.kind != PointKind::contingency || relay == relays_.end()) {
      continue;
    }
    SignalQualifier& qualifier = relay->second.qualifier;
    const auto covered = covered_counts_.find(relay->first);
    if (const auto detection =
            qualifier.qualify(sample, covered == covered_counts_.end() ? 0 : covered->second,
                              received_at, clock_.is_confirmed())) {
      report_event(*detection, now);
    } else if (qualifier.is_unqualified()) {
      count_drop(DropCause::unqualified_signal);
    }
    if (std::chrono::abs(now - relay->second.forwarded_at) >= telemetry_interval) {
      relay->second.forwarded_at = now;
      telemetry.push_back(sample);
    }
  }
  process_timer(now);
  send_telemetry(telemetry, false);
}

void Detector::report_event(const Detection& detection, TimePoint now) {
  const EventRecord event = stamper_.stamp(detection, tables_, get_start_time());
  events_.add_received(event, now);
  broadcaster_.add_event(event, now);
  confirmations_.add_event(*events_.find(event.id), now + confirmation_delay);

  const HeldTable* const table = tables_.find(event.pin);
  if (table != nullptr && get_contingency_state(table->content.common, event.id.contingency) ==
                              ContingencyState::test) {
    start_test({{event.id.contingency, test_mode_count_offset + event.id.operation_count, true},
                event.detected_at},
               now);
  }
}

void Detector::start_test(const TestOrder& order, TimePoint now) {
  const TimePoint expired_before = now - timing::event_life;
  std::erase_if(tests_, [&](const auto& test) { return test.second < expired_before; });
  if (order.detected_at < expired_before) {
    count_drop(DropCause::expired);
  } else if (tests_.try_emplace(order.event, order.detected_at).second) {
    const EventRecord event =
        stamper_.stamp({order.event, order.detected_at}, tables_, get_start_time());
    broadcaster_.add_event(event, std::max(now, order.detected_at));
  }
}

void Detector::process_notice(const EventNotice& notice, TimePoint now) {
  const auto prefix = events_.find_prefix(notice.event.id);
  if (!prefix.empty() && now <= notice.event.detected_at + timing::event_life) {
    table_receiver_.request_table(prefix.front().pin, now);
  }
}

bool Detector::process_message(const ReceivedMessage& received, TimePoint now) {
  if (const auto* const settlement = std::get_if<Settlement>(&received.message)) {
    stamper_.add_settlement(*settlement);
    return true;
  }
  if (const auto* const exclusions = std::get_if<Exclusions>(&received.message)) {
    if (std::chrono::abs(now - exclusions->issued_at) > timing::table_life) {
      count_drop(DropCause::expired);
    } else {
      broadcaster_.add_exclusions(*exclusions);
    }
    return true;
  }
  if (const auto* const request = std::get_if<TableRequest>(&received.message)) {
    if (request->time_request && clock_.is_confirmed() && !clock_.is_estimated()) {
      actions_.messages.push_back(
          {Destination::to_node(received.sender),
           DetectorTimeReply{received.sender, clock_.make_reply(*request->time_request,
                                                                clock_.get_monotonic(now))}});
    }
    if (request->sent_at < now - request_life) {
      count_drop(DropCause::expired);
    } else {
      table_server_.answer_request(received.sender, *request, actions_.messages);
    }
    return true;
  }
  const auto* const order = std::get_if<TestOrder>(&received.message);
  if (order == nullptr || !order->event.is_test || !relays_.contains(order->event.contingency)) {
    return false;
  }
  start_test(*order, now);
  return true;
}

void Detector::process_table(const TableImage& /*image*/, std::vector<TableFragment> fragments,
                             TimePoint now) {
  table_server_.add_table(std::move(fragments));
  // The heartbeat acknowledges the table, and the leader settles it once all detectors have.
  send_heartbeat(now);
}

void Detector::process_timer(TimePoint now) {
  broadcaster_.handle_timer(events_, tables_, now, actions_.messages);
  set_alarm(FieldAlarm::signal_disagreement, std::ranges::any_of(relays_, [&](const auto& relay) {
              return relay.second.qualifier.has_disagreement(now);
            }));
}

}  // namespace ras
