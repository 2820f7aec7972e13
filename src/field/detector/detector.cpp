#include "field/detector/detector.hpp"

#include <algorithm>
#include <ranges>

#include "field/detector/detector_parameters.hpp"
#include "field/detector/lost_supply.hpp"
#include "scheme/protocol/lease.hpp"
#include "scheme/protocol/loss_history.hpp"
#include "scheme/protocol/timing.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

constexpr std::size_t max_unreported_count = 256;

/// A mapping file can be shared with a site that watches other elements.
std::vector<MonitoredElement> select_watched(std::vector<MonitoredElement> elements,
                                             const SchemeLayout& layout, NodeId self) {
  std::erase_if(elements, [&](const MonitoredElement& element) {
    const ContingencyId id = element.settings.contingency;
    return id >= layout.contingency_sites.size() || !layout.is_watched_by(id, self.index / 2);
  });
  return elements;
}

/// An entry or a share of the local default is right only if the substation knows the earlier
/// losses. One that was down or cut off has no other source for them while no newer table arrives.
void send_loss_history(const EventLog& log, const LossCount& counted, bool has_table,
                       NodeId substation, TimePoint now, std::vector<OutgoingMessage>& messages) {
  auto events = log.find_events_since(counted.since);
  events = {events.begin(), std::ranges::lower_bound(events, now - timing::loss_window, {},
                                                     &EventRecord::detected_at)};
  if (events.size() <= counted.count) {
    return;
  }
  const std::size_t max_size = has_table ? EventNotice::max_episode_size : LossHistory::max_size;
  std::size_t sent_count = 0;
  for (const EventRecord& event : events.last(std::min(events.size(), max_size))) {
    if (sent_count++ % LossHistory::max_full_size == 0) {
      messages.push_back({Destination::to_node(substation), LossHistory{}});
    }
    // Whole, since its signature covers every member.
    std::get<LossHistory>(messages.back().message).events.push_back(event);
  }
}

}  // namespace

Detector::Detector(NodeId self, SchemeLayout layout, std::vector<MonitoredElement> elements,
                   const TableId& default_table, const ClockReading& clocks, ByteView journal)
    : FieldNode(self, std::move(layout), std::nullopt, clocks),
      losses_(select_watched(std::move(elements), layout_, self), layout_.contingency_sites.size(),
              clocks.monotonic),
      broadcaster_(self),
      default_stamper_(default_table) {
  set_default_table(default_table);
  // Until a table arrives, only an element with two sites is known to be a line.
  for (ContingencyId id = 0; id < layout_.contingency_sites.size(); ++id) {
    losses_.set_supply(id, !layout_.remote_sites.contains(id));
  }
  assign_write_slot(journal_.get_file_state());
  set_alarm(FieldAlarm::disk_failure, !journal_.load_file(journal, clocks.wall));
  for (const ConfirmationQueue::Item& item : confirmations_.get_items()) {
    losses_.get_numbering().add_covered_sequence(item.event->id.contingency,
                                                 item.event->id.sequence);
  }
}

void Detector::handle_write_result(StoredFile /*file*/, bool is_durable, Duration monotonic) {
  journal_.get_file_state().finish_write(is_durable, get_time(monotonic));
  set_alarm(FieldAlarm::disk_failure, !is_durable);
}

void Detector::handle_message(const ReceivedMessage& received, Duration monotonic) {
  FieldNode::handle_message(received, monotonic);
  if (received.sender.role == Role::controller &&
      std::holds_alternative<TimeReply>(received.message)) {
    rosters_.add_round_trip(received.sender.index, get_time(monotonic));
  }
}

void Detector::handle_relay_message(const RelayMessage& message, Duration age, Duration monotonic) {
  const TimePoint now = get_time(monotonic);
  const Instant received_at{monotonic - age, now - age};
  queue_detections(losses_.handle_message(message, received_at));
  // After a stall, the messages that are still queued must complete a vote before any timer does.
  queue_detections(losses_.handle_timer(received_at));
  send_reports(now);
}

void Detector::queue_detections(std::span<const Detection> detections) {
  for (const Detection& detection : detections) {
    if (unreported_.size() == max_unreported_count) {
      unreported_.erase(unreported_.begin());
    }
    unreported_.emplace_back(detection, clock_.get_monotonic(detection.detected_at));
  }
}

void Detector::report_event(const Detection& detection, TimePoint now) {
  const RosterSummary* const roster =
      default_stamper_.has_base() && !default_stamper_.is_on_other_island(detection.id.contingency)
          ? rosters_.find_roster(detection.id.contingency,
                                 tables_.find_usable(detection.detected_at), events_, now)
          : nullptr;
  EventRecord event =
      stamper_.stamp(detection, tables_, clock_.get_start_time(), now, roster == nullptr);
  const Instant instant{clock_.get_monotonic(now), now};
  if (event.table.version == default_version) {
    event.power_kw =
        default_stamper_.find_line_flow_kw(event, detection.power_kw.value_or(0), losses_, instant);
    event.default_start = default_stamper_.make_start(event, roster, events_);
    // After a restart, the partner can also have a roster that this detector still lacks.
    if (default_stamper_.may_lack_losses(clock_.get_start_time()) && !yields_to_partner(event)) {
      event.hold += disputed_report_delay;
    }
  }
  event.max_clock_lead = clock_.get_max_lead();
  if (!clock_.is_confirmed()) {
    event.clock_correction = 0us;
  }
  event.manual_shed_kw = manual_sheds_.sum_load_kw(events_.choose_table(event));
  event.commanded_by = unit_commands_.find_cause(event, events_, tables_);
  if (get_format_level() >= FormatLevel::level_2) {
    event.lost_supply_kw = LostSupplyFinder(losses_, events_, tables_, event, instant)
                               .find_lost_supply_kw(detection.pre_fault_kw);
  }
  events_.add_report(event, now);
  if (const EventRecord* const preferred = events_.find_loss(event)) {
    default_stamper_.add_report(*preferred);
  }
  broadcaster_.add_event(event, now, detection.pre_fault_kw);
  actions_.losses.push_back(event.id);
  if (event.table.version != default_version && event.hold > Duration{} &&
      event.candidate_mask == 0) {
    const WaitCause lease_cause =
        stamper_.get_lease_holder().has_grant() ? WaitCause::expired_lease : WaitCause::no_lease;
    actions_.waits.push_back({event.id,
                              detection.is_power_disputed ? WaitCause::disputed_power : lease_cause,
                              event.hold});
  }
  // The controllers hear the broadcast too, so the acknowledged copy can follow the trips.
  confirmations_.add_event(event, now + timing::trip_deadline);
  journal_.review_queue(now);

  const CachedTable* const table = tables_.find(event.table);
  if (table != nullptr && !event.remaining_kw &&
      get_contingency_state(table->content->common, event.id.contingency) ==
          ContingencyState::test) {
    start_test({{event.id.contingency, test_mode_count_offset + event.id.sequence, true},
                event.detected_at},
               now);
  }
}

void Detector::relay_certificate(const TableId& table, TimePoint now) {
  const auto* const fragments = table_server_.find_fragments(table);
  if (!has_multicast_ || fragments == nullptr ||
      std::ranges::none_of(std::views::values(tables_.get_tables()), [&](const CachedTable& held) {
        return held.id < table &&
               now + timing::arrival_bound < get_successor_time(held.id, held.header);
      })) {
    return;
  }
  const auto certificate = std::ranges::find_if(*fragments, &TableFragment::is_certificate);
  actions_.messages.push_back({Destination::to_everyone(), certificate != fragments->end()
                                                               ? *certificate
                                                               : fragments->front()});
}

void Detector::start_test(const TestOrder& order, TimePoint now) {
  const TimePoint expired_before = now - timing::event_life;
  std::erase_if(tests_, [&](const auto& test) { return test.second < expired_before; });
  if (order.detected_at < expired_before) {
    count_drop(DropCause::expired);
  } else if (tests_.try_emplace(order.event, order.detected_at).second) {
    const EventRecord event = stamper_.stamp({order.event, order.detected_at}, tables_,
                                             clock_.get_start_time(), order.detected_at);
    broadcaster_.add_event(event, std::max(now, order.detected_at));
  }
}

void Detector::process_notice(const EventNotice& notice, TimePoint now) {
  if (!notice.event.id.is_test) {
    losses_.get_numbering().add_event(notice.event.id, notice.event.detected_at, now,
                                      get_step_kind(notice.event));
    if (const EventRecord* const preferred = events_.find_loss(notice.event)) {
      losses_.add_preferred_report(*preferred, {clock_.get_monotonic(now), now});
      default_stamper_.add_report(*preferred);
      journal_.review_queue(now);
    }
    broadcaster_.review_targets(now);
  }
  if (now <= notice.event.detected_at + timing::event_life) {
    table_receiver_.request_table(events_.choose_table(notice.event), now);
  }
}

bool Detector::process_message(const ReceivedMessage& received, TimePoint now) {
  if (const auto* const lease = std::get_if<Lease>(&received.message)) {
    if (clock_.is_checked() &&
        stamper_.get_lease_holder().add_lease(*lease, clock_.get_start_time(), now) &&
        lease->is_reply_requested) {
      send_heartbeat(now);
    }
    return true;
  }
  if (const auto* const request = std::get_if<TableRequest>(&received.message)) {
    if (!table_server_.record_request(received.sender, *request)) {
      return true;
    }
    answer_time_request(received.sender, *request, now);
    if (request->sent_at < now - DetectorParameters::time_request_life) {
      count_drop(DropCause::expired);
    } else {
      send_events_before_start(events_, received.sender, *request, now, actions_.messages);
      // The push that has just completed this detector's table can still be queued for others.
      const CachedTable* const newest = tables_.find_newest();
      table_server_.answer_request(
          received.sender, *request, now, actions_.messages,
          newest != nullptr && now < newest->received_at + timing::push_pacing,
          request->sections.empty() ? nullptr
                                    : table_receiver_.find_partial_sections(request->table));
      if (const CachedTable* const table = tables_.find_usable(now);
          request->loss_count &&
          (table == nullptr || table->id.snapshot_time <= request->loss_count->since)) {
        send_loss_history(events_, *request->loss_count, table != nullptr, received.sender, now,
                          actions_.messages);
      }
    }
    return true;
  }
  if (const auto* const relay = std::get_if<FragmentRelay>(&received.message)) {
    if (const auto cause = forwarder_.forward_fragment(*relay, now, actions_.messages)) {
      count_drop(*cause);
    } else {
      handle_fragment(relay->fragment, now);
    }
    return true;
  }
  if (const auto* const readings = std::get_if<PowerReadings>(&received.message)) {
    const Instant instant{clock_.get_monotonic(now), now};
    if (const auto cause = partner_link_.handle_readings(received.sender, *readings, instant)) {
      count_drop(*cause);
    }
    send_power_readings(instant);
    return true;
  }
  if (const auto* const shed = std::get_if<ManualShedNotice>(&received.message)) {
    manual_sheds_.add_notice(received.sender.index, *shed);
    return true;
  }
  if (const auto* const order = std::get_if<BreakerOrder>(&received.message)) {
    unit_commands_.add_order(*order, now);
    return order->commanded_losses.has_value();
  }
  if (const auto* const poll = std::get_if<RosterPoll>(&received.message)) {
    rosters_.handle_poll(received.sender, *poll, now, actions_.messages);
    return true;
  }
  if (const auto* const reply = std::get_if<RosterReply>(&received.message)) {
    rosters_.handle_reply(received.sender, *reply, now);
    return true;
  }
  if (std::holds_alternative<LossHistory>(received.message)) {
    return true;
  }
  const auto* const order = std::get_if<TestOrder>(&received.message);
  const ElementStatus* const status =
      order != nullptr ? losses_.find_status(order->event.contingency) : nullptr;
  if (status == nullptr || !order->event.is_test) {
    return false;
  }
  // A test must not succeed through a detector that would miss the real loss.
  if (status->can_detect()) {
    start_test(*order, now);
  }
  return true;
}

void Detector::process_table(const TableDecoding& decoding, TimePoint now) {
  const TableImage& image = *decoding.image;
  table_server_.add_table(decoding.fragments, decoding.contents);
  broadcaster_.review_targets(now);
  if (image.id.version == default_version) {
    default_stamper_.set_default_table(image.id);
  }
  if (const CachedTable* const newest = tables_.find_newest()) {
    losses_.set_steps_enabled(get_format_level() >= FormatLevel::level_1);
    default_stamper_.rebase(*newest);
    EventNumbering& numbering = losses_.get_numbering();
    for (const auto& [contingency, sequence] : newest->header.covered_counts) {
      numbering.add_covered_sequence(contingency, sequence);
    }
    if (newest->id.snapshot_time >= clock_.get_start_time()) {
      numbering.mark_complete();
    }
    const auto& rules = newest->content->common.contingencies;
    for (ContingencyId id = 0; id < rules.size(); ++id) {
      if (rules[id].power_kw > 0) {
        known_supplies_.insert(id);
      }
      losses_.set_table_power(
          id, rules[id].power_kw > 0 ? std::optional(rules[id].power_kw / 1000.0) : std::nullopt);
      if (rules[id].state == ContingencyState::armed || known_supplies_.contains(id)) {
        losses_.set_supply(id, known_supplies_.contains(id));
      }
    }
  }
  journal_.review_queue(now);
  // The heartbeat acknowledges the table, and the leader retires the last once all detectors have.
  send_heartbeat(now);
}

std::optional<std::size_t> Detector::find_largest_entry_size() const {
  const CachedTable* const table = tables_.find_newest();
  if (table == nullptr) {
    return std::nullopt;
  }
  const std::size_t contingency_count =
      std::min(layout_.contingency_sites.size(), table->content->common.contingencies.size());
  std::size_t size = 0;
  for (ContingencyId id = 0; id < contingency_count; ++id) {
    if (layout_.is_watched_by(id, self_.index / 2)) {
      size = std::max(size, get_entry(*table->content, std::array{id}).size());
    }
  }
  return size;
}

void Detector::process_timer(TimePoint now) {
  queue_detections(losses_.handle_timer({clock_.get_monotonic(now), now}));
  send_reports(now);
  journal_.get_file_state().set_has_table(tables_.find_usable(now) != nullptr);
  journal_.handle_timer(now, actions_.writes);
  poll_field_nodes(now);
}

void Detector::poll_field_nodes(TimePoint now) {
  // After a restart, only the journal shows that the scheme has run.
  const bool may_poll =
      clock_.is_checked() && default_stamper_.has_base() &&
      layout_.substation_count != UINT32_MAX &&
      (get_format_level() >= FormatLevel::level_1 || tables_.find_newest() == nullptr);
  const EventRecord* const latest = events_.find_latest_armed(now);
  rosters_.handle_timer(may_poll, now, latest != nullptr ? latest->detected_at : TimePoint{},
                        actions_.messages);
}

void Detector::send_reports(TimePoint now) {
  const Instant instant{clock_.get_monotonic(now), now};
  const std::size_t earlier_loss_count = actions_.losses.size();
  if (clock_.is_checked()) {
    for (auto& [detection, monotonic] : unreported_) {
      detection.detected_at = get_time(monotonic);
      // An expired return would change no shed, and its partner can have found no surplus.
      if (detection.remaining_kw <= detection.power_kw ||
          now - detection.detected_at <= timing::event_life) {
        report_event(detection, now);
      }
    }
    unreported_.clear();
  }
  broadcaster_.handle_timer(events_, tables_, now, actions_.messages);
  if (actions_.losses.size() > earlier_loss_count && !events_.get_events().empty()) {
    relay_certificate(events_.choose_table(events_.get_events().back()), now);
  }
  const std::vector<PointSample> samples = losses_.take_samples(instant);
  if (!samples.empty() && tables_.find_usable(now) != nullptr) {
    for (const PointSample& sample : samples) {
      default_stamper_.observe_power(sample);
    }
  }
  send_telemetry(samples, false, clock_.get_monotonic(now));
  set_alarm(FieldAlarm::signal_disagreement, losses_.has_disagreement(instant.monotonic));
  send_power_readings(instant);
  if (losses_.needs_frequency() && instant.monotonic >= frequency_due_at_) {
    frequency_due_at_ = instant.monotonic + DetectorParameters::frequency_request_interval;
    send_heartbeat(now);
  }
}

void Detector::send_power_readings(Instant now) {
  // Only a table states the level, and the local default needs the comparison without one.
  const bool may_send =
      get_format_level() >= FormatLevel::level_1 || tables_.find_newest() == nullptr;
  partner_link_.handle_timer(may_send, now, actions_.messages);
}

TimePoint Detector::get_role_deadline() const {
  return std::min({broadcaster_.get_deadline(), rosters_.get_deadline(),
                   journal_.get_file_state().get_deadline(),
                   get_time(std::min(losses_.get_deadline(), partner_link_.get_deadline()))});
}

void Detector::complete_heartbeat(Heartbeat& heartbeat) {
  heartbeat.elements = losses_.take_statuses();
  heartbeat.acknowledged_lease = stamper_.get_lease_holder().find_lease_id();
  heartbeat.needs_frequency = losses_.needs_frequency();
  // send_reports holds every loss until the clock is checked.
  if (!clock_.is_checked()) {
    for (ElementStatus& status : heartbeat.elements) {
      status.ready_count = 0;
    }
  }
}

}  // namespace ras
