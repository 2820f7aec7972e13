#include "field/field_node.hpp"

#include <algorithm>
#include <utility>

#include "protocol/record_correction.hpp"
#include "protocol/timing.hpp"

namespace ras {
namespace {

constexpr Duration heartbeat_interval = 1s;
/// Until the controllers have confirmed the time, a request is repeated at this interval.
constexpr Duration first_heartbeat_interval = 250ms;
constexpr std::uint32_t heartbeats_per_time_request = 8;
constexpr Duration first_table_timeout = 2s;
/// Keeps a Telemetry message within one datagram.
constexpr std::size_t max_samples_per_message = 36;
/// A detector that has missed tables joins its event to an episode that they have covered, so the
/// log outlasts a long partition.
constexpr Duration event_retention = 10min;
/// Bounds the log while no table covers anything.
constexpr std::size_t max_event_count = 2048;

}  // namespace

FieldNode::FieldNode(NodeId self, SchemeLayout layout, std::optional<ZoneId> zone,
                     const ClockReading& clocks)
    : self_(self),
      layout_(std::move(layout)),
      clock_(layout_.controller_count, clocks.monotonic, clocks.wall),
      table_receiver_(self, layout_.controller_count, layout_.detector_count, zone, clocks.wall),
      zone_(zone),
      started_at_(clocks.monotonic),
      heartbeat_at_(clocks.wall),
      status_change_at_(clocks.wall),
      heartbeat_count_(self.index) {}

void FieldNode::handle_message(const ReceivedMessage& received, Duration monotonic) {
  const TimePoint now = get_time(monotonic);
  const Message& message = received.message;
  if (const auto* const notice = std::get_if<EventNotice>(&message)) {
    handle_notice(received.sender, *notice, now);
  } else if (const auto* const fragment = std::get_if<TableFragment>(&message)) {
    handle_fragment(*fragment, now);
  } else if (const auto* const reply = std::get_if<TimeReply>(&message)) {
    handle_time_reply(received.sender, *reply, monotonic);
  } else if (const auto* const relayed = std::get_if<DetectorTimeReply>(&message);
             relayed != nullptr && relayed->recipient == self_) {
    handle_time_reply(received.sender, relayed->reply, monotonic);
  } else if (const auto* const heartbeat = std::get_if<Heartbeat>(&message);
             heartbeat != nullptr && heartbeat->time_request) {
    actions_.messages.push_back({Destination::to_node(received.sender),
                                 clock_.make_reply(*heartbeat->time_request, monotonic)});
  } else if (const auto* const acknowledgement = std::get_if<Acknowledgement>(&message)) {
    confirmations_.handle_acknowledgement(*acknowledgement);
  } else if (!process_message(received, now)) {
    count_drop(DropCause::unauthorized);
  }
}

void FieldNode::handle_notice(NodeId sender, const EventNotice& notice, TimePoint now) {
  const auto& sites = layout_.contingency_sites;
  const auto is_invalid = [&](const EventRecord& event) {
    return !has_known_contingencies(event, sites.size());
  };
  if (is_invalid(notice.event) || std::ranges::any_of(notice.episode, is_invalid) ||
      (sender.role == Role::detector && sites[notice.event.id.contingency] != sender.index / 2)) {
    count_drop(DropCause::unauthorized);
    return;
  }
  if (now > notice.event.detected_at + timing::event_life) {
    count_drop(DropCause::expired);
  }
  if (!notice.event.id.is_test) {
    // If it is this node's time that is wrong, a round trip corrects it within the event's life.
    if (std::chrono::abs(now - notice.event.detected_at) > timing::event_life &&
        events_.find(notice.event.id) == nullptr && !is_covered(covered_counts_, notice.event.id)) {
      is_time_request_due_ = true;
      heartbeat_at_ = now;
    }
    for (const EventRecord& event : notice.episode) {
      events_.add_received(correct_copy(event), now);
    }
    events_.add_received(correct_copy(notice.event), now);
  }
  process_notice(notice, now);
  if (events_.get_events().size() > max_event_count) {
    events_.erase_episodes_before(now - timing::table_retention);
  }
}

bool FieldNode::has_new_record(const EventNotice& notice, TimePoint now) const {
  const auto is_new = [&](const EventRecord& event) {
    return events_.would_change(correct_copy(event), now);
  };
  return is_new(notice.event) || std::ranges::any_of(notice.episode, is_new);
}

bool FieldNode::is_redundant(const EventNotice& notice, Duration monotonic) const {
  const TimePoint now = get_time(monotonic);
  return now <= notice.event.detected_at + timing::event_life && !has_new_record(notice, now);
}

bool FieldNode::is_expired_copy(const EventNotice& notice, Duration monotonic) const {
  const TimePoint now = get_time(monotonic);
  return now > notice.event.detected_at + timing::event_life && !has_new_record(notice, now);
}

void FieldNode::handle_fragment(const TableFragment& fragment, TimePoint now) {
  auto fragments = table_receiver_.add_fragment(fragment, now);
  if (!fragments) {
    return;
  }
  TableDecoding decoding{std::move(*fragments), zone_};
  if (is_decoding_deferred_) {
    actions_.decodings.push_back(std::move(decoding));
  } else {
    decoding.decode_table();
    handle_decoded_table(std::move(decoding), clock_.get_monotonic(now));
  }
}

void FieldNode::handle_decoded_table(TableDecoding decoding, Duration monotonic) {
  const TimePoint now = get_time(monotonic);
  std::optional<HeldTable>& table = decoding.table;
  if (!table) {
    count_drop(DropCause::malformed);
    return;
  }
  if (table->id.version == default_version) {
    set_default_table(table->id);
  } else {
    for (const auto& [contingency, count] : table->header.covered_counts) {
      covered_counts_[contingency] = std::max(covered_counts_[contingency], count);
    }
    table_receiver_.request_table(table->header.default_table, now);
    events_.erase_episodes_before(table->header.covered_until - event_retention);
    table->received_at = now;
    // An earlier run of this process may have acknowledged an older table without a dispute.
    if (table->id.snapshot_time > get_start_time()) {
      const TableHeader& header = table->header;
      table->open_since =
          std::max(events_.find_open_since(header.covered_until, header.covered_counts),
                   get_restoration(table->id, header).covered_until);
    }
    tables_.add(std::move(*table));
  }
  process_table(*decoding.image, std::move(decoding.fragments), now);
  update_status(now);
}

void FieldNode::handle_time_reply(NodeId sender, const TimeReply& reply, Duration monotonic) {
  const TimePoint previous_time = get_time(monotonic);
  if (sender.role == Role::controller) {
    clock_.handle_reply(sender.index, reply, monotonic);
  } else {
    clock_.handle_detector_reply(reply, monotonic);
  }
  const TimePoint now = get_time(monotonic);
  if (now != previous_time) {
    heartbeat_at_ = now + first_heartbeat_interval;
    tables_.limit_receipt_times(now);
    table_receiver_.restart_timers(now);
    confirmations_.restart_timer(now);
    restart_role_timers(now);
    process_timer(now);
    update_status(now);
  }
}

void FieldNode::handle_samples(std::span<const PointSample> samples, Duration age,
                               Duration monotonic) {
  const TimePoint now = get_time(monotonic);
  process_samples(samples, now - age, now);
}

void FieldNode::handle_timer(const ClockReading& clocks) {
  clock_.observe_wall_clock(clocks.monotonic, clocks.wall);
  const TimePoint now = get_time(clocks.monotonic);
  process_timer(now);
  confirmations_.handle_timer(now, actions_.messages);
  send_table_requests(now);
  update_status(now);
  if (now >= heartbeat_at_) {
    send_heartbeat(now);
  }
}

void FieldNode::send_table_requests(TimePoint now) {
  const std::size_t first_index = actions_.messages.size();
  table_receiver_.handle_timer(now, actions_.messages);
  if (!clock_.is_confirmed() && first_index < actions_.messages.size()) {
    std::get<TableRequest>(actions_.messages.back().message).time_request =
        clock_.get_monotonic(now);
  }
}

Duration FieldNode::get_deadline() const {
  return clock_.get_monotonic(
      std::min({heartbeat_at_, status_change_at_, table_receiver_.get_deadline(),
                confirmations_.get_deadline(), get_role_deadline()}));
}

TimePoint FieldNode::get_fresh_until() const {
  const HeldTable* const newest = tables_.find_newest();
  return newest != nullptr ? newest->id.snapshot_time + timing::table_life
                           : get_start_time() + first_table_timeout;
}

void FieldNode::update_status(TimePoint now) {
  set_alarm(FieldAlarm::clock_suspect, clock_.is_suspect());
  set_alarm(FieldAlarm::degraded, is_degraded(now));
  status_change_at_ = is_degraded(now) ? no_deadline : get_fresh_until() + 1us;
  const HeldTable* const newest = tables_.find_newest();
  if (is_armed_ || newest == nullptr || is_degraded(now)) {
    return;
  }
  if (tables_.find_active(now) != nullptr) {
    is_armed_ = actions_.has_become_armed = true;
  } else {
    status_change_at_ = std::min(status_change_at_, newest->header.activation_time);
  }
}

void FieldNode::set_alarm(FieldAlarm alarm, bool is_active) {
  const std::uint32_t bit = 1U << static_cast<std::uint32_t>(alarm);
  if (((alarm_mask_ & bit) != 0) != is_active) {
    alarm_mask_ ^= bit;
    actions_.alarms.push_back({alarm, is_active});
    heartbeat_at_ = TimePoint{};
  }
}

void FieldNode::set_default_table(const TableId& table) {
  default_table_ = table;
  table_receiver_.set_default_table(table);
}

void FieldNode::send_telemetry(std::span<const PointSample> samples, bool is_urgent) {
  while (!samples.empty()) {
    const auto part = samples.first(std::min(samples.size(), max_samples_per_message));
    samples = samples.subspan(part.size());
    // A hashed counter spreads every point over both planes, whatever the period of its messages.
    const Planes plane = (++telemetry_count_ * 2654435761U) >> 31 == 0 ? Planes::a : Planes::b;
    actions_.messages.push_back({Destination::to_controllers(),
                                 Telemetry{{part.begin(), part.end()}},
                                 is_urgent ? Planes::both : plane});
  }
}

void FieldNode::send_heartbeat(TimePoint now) {
  Heartbeat heartbeat{.sent_at = now,
                      .default_table = default_table_,
                      .alarm_mask = alarm_mask_,
                      .drop_counts = drop_counts_,
                      .key_epochs = key_epochs_};
  if (const HeldTable* const newest = tables_.find_newest()) {
    heartbeat.newest_table = newest->id;
    heartbeat.newest_table_received_at = newest->received_at;
    heartbeat.disputes_newest_table = newest->is_disputed();
  }
  const Duration monotonic = clock_.get_monotonic(now);
  if (++heartbeat_count_ % heartbeats_per_time_request == 0 ||
      std::exchange(is_time_request_due_, false) || !clock_.is_confirmed() || clock_.is_suspect()) {
    heartbeat.time_request = monotonic;
  }
  actions_.messages.push_back({Destination::to_controllers(), heartbeat});
  const bool is_starting = !clock_.is_confirmed() && monotonic < started_at_ + first_table_timeout;
  heartbeat_at_ = now + (is_starting ? first_heartbeat_interval : heartbeat_interval);
}

}  // namespace ras
