#include "sim/deterministic/network.hpp"

#include "sim/deterministic/world.hpp"

namespace ras::sim::deterministic {
namespace {

constexpr Duration min_delay = 5ms;
constexpr Duration max_delay = 80ms;
constexpr Duration max_jitter = 1ms;
constexpr double storm_loss_probability = 0.6;
constexpr Duration max_replay_delay = 15s;

RecordCopy make_subject_copy(const EventNotice& notice, NodeId sender, TimePoint time) {
  return {time, notice.event, sender,
          notice.targets.bits.empty() ? std::nullopt : std::optional(notice.targets.version)};
}

}  // namespace

void record_copies(const EventNotice& notice, NodeId sender, TimePoint time,
                   std::map<EventId, std::vector<RecordCopy>>& copies) {
  for (const EventRecord& record : notice.episode) {
    copies[record.id].push_back({time, record, sender});
  }
  copies[notice.event.id].push_back(make_subject_copy(notice, sender, time));
}

Network::Network(World& world) : world_(world) {
  Random& random = world.random;
  loss_probability_ = random.draw_one_of({0.0, 0.01, 0.01, 0.05, 0.2});
  burst_duration_ = random.draw_one_of<Duration>({0ms, 0ms, 10ms, 100ms});
  duplicate_probability_ = random.draw_one_of({0.0, 0.05});
  replay_probability_ = random.draw_one_of({0.0, 0.002});
  delivers_slower_copies_ = random.draw_chance(0.1);
  // Extreme delays separate the arrivals of two events the most.
  const int delay_profile = random.draw_one_of({0, 0, 0, 1, 2, 2});
  const std::uint32_t node_count = world.trace.numbering.get_count();
  paths_.resize(plane_count * node_count * node_count);
  for (std::size_t index = 0; index < paths_.size(); index += plane_count) {
    const Duration extreme = delay_profile == 1 || random.draw_chance(0.5) ? max_delay : min_delay;
    for (std::size_t plane = 0; plane < plane_count; ++plane) {
      paths_[index + plane].delay =
          delay_profile == 0 ? random.draw_duration(min_delay, max_delay) : extreme;
    }
  }
  world.log("network: loss {}, bursts of {} ms, delay profile {}", loss_probability_,
            burst_duration_ / 1ms, delay_profile);
}

Network::Path& Network::get_path(NodeIndex from, NodeIndex to, std::size_t plane) {
  return paths_[(from * world_.trace.numbering.get_count() + to) * plane_count + plane];
}

void Network::change_block(NodeIndex from, NodeIndex to, Planes planes, PathFilter filter,
                           int change) {
  for (std::size_t plane = 0; plane < plane_count; ++plane) {
    get_path(from, to, plane).block_counts[static_cast<std::size_t>(filter)] +=
        has_plane(planes, plane) ? change : 0;
  }
}

bool Network::is_recipient(const Destination& destination, NodeId node) const {
  switch (destination.kind) {
    case Destination::Kind::node:
      return node == destination.node;
    case Destination::Kind::everyone:
      return true;
    case Destination::Kind::controllers:
      return node.role == Role::controller;
    case Destination::Kind::detectors:
      return node.role == Role::detector;
    case Destination::Kind::zone:
      return node.role == Role::substation &&
             world_.model.substations[node.index].zone == destination.zone;
  }
  return false;
}

void Network::record_sending(const ReceivedMessage& message) {
  Trace& trace = world_.trace;
  const auto* const notice = std::get_if<EventNotice>(&message.message);
  if (notice != nullptr && message.sender.role == Role::detector) {
    const EventRecord& event = notice->event;
    auto& copies = trace.sent_copies[event.id];
    if (std::ranges::count(copies, message.sender, &RecordCopy::sender) == 0) {
      world_.log("{} reports {}: detected at {:.6f}, pin {}, hold {} us, open since {:.3f}",
                 to_string(message.sender), to_string(event.id), to_run_seconds(event.detected_at),
                 event.pin.version, event.hold.count(), to_run_seconds(event.open_since));
    }
    copies.push_back(make_subject_copy(*notice, message.sender, world_.get_time()));
  } else if (const auto* const fragment = std::get_if<TableFragment>(&message.message)) {
    TableTrace& table = trace.tables[fragment->manifest.table];
    table.holder_mask_at_release = table.holder_mask_at_release.value_or(table.holder_mask);
  } else if (const auto* const acknowledgement = std::get_if<Acknowledgement>(&message.message)) {
    for (const EventId& event : acknowledgement->events) {
      trace.acknowledged_items.emplace(event, std::nullopt);
    }
    for (const TripRecord& trip : acknowledgement->trips) {
      if (trip.event && trip.outcome == TripOutcome::tripped) {
        trace.acknowledged_items.emplace(*trip.event, trip.feeder);
      }
    }
  }
}

void Network::send_message(NodeId sender, OutgoingMessage message) {
  const NodeNumbering& numbering = world_.trace.numbering;
  const auto shared = std::make_shared<const ReceivedMessage>(sender, std::move(message.message));
  record_sending(*shared);
  const NodeIndex from = numbering.get_index(sender);
  if (message.destination.kind == Destination::Kind::node) {
    transmit(shared, from, numbering.get_index(message.destination.node), message.planes);
    return;
  }
  for (NodeIndex to = 0; to < numbering.get_count(); ++to) {
    if (to != from && is_recipient(message.destination, numbering.get_id(to))) {
      transmit(shared, from, to, message.planes);
    }
  }
}

bool Network::is_dropped(Path& path, const Message& message) {
  Random& random = world_.random;
  const auto [full_block_count, fragment_block_count] = path.block_counts;
  if (full_block_count > 0 ||
      (fragment_block_count > 0 && std::holds_alternative<TableFragment>(message)) ||
      (loss_storm_count_ > 0 && random.draw_chance(storm_loss_probability))) {
    return true;
  }
  if (burst_duration_ == 0ms || loss_probability_ == 0) {
    return random.draw_chance(loss_probability_);
  }
  const TimePoint now = world_.get_time();
  const auto mean_gap =
      std::chrono::duration_cast<Duration>(burst_duration_ * (1 / loss_probability_ - 1));
  path.burst_to = std::max(path.burst_to, now - 4 * (mean_gap + burst_duration_));
  while (path.burst_to <= now) {
    path.burst_from = path.burst_to + random.draw_duration(0ms, 2 * mean_gap);
    path.burst_to = path.burst_from + random.draw_duration(0ms, 2 * burst_duration_);
  }
  return now >= path.burst_from;
}

void Network::transmit(const SharedMessage& message, NodeIndex from, NodeIndex to, Planes planes) {
  Random& random = world_.random;
  if (get_traffic_class(message->message) == TrafficClass::protection) {
    protection_messages_.push_back({world_.get_time(), message, to});
  }
  const auto* const notice = std::get_if<EventNotice>(&message->message);
  const std::size_t fast_plane = get_path(from, to, 1).delay < get_path(from, to, 0).delay ? 1 : 0;
  for (const std::size_t plane : {fast_plane, 1 - fast_plane}) {
    if (!has_plane(planes, plane)) {
      continue;
    }
    Path& path = get_path(from, to, plane);
    if (is_dropped(path, message->message)) {
      if (notice != nullptr) {
        record_copies(*notice, message->sender, world_.get_time(),
                      world_.trace.nodes[to].lost_copies);
      }
      continue;
    }
    deliver_after(path.delay - random.draw_duration(0ms, max_jitter), message, to, plane);
    if (random.draw_chance(duplicate_probability_)) {
      deliver_after(random.draw_duration(path.delay, max_delay), message, to, plane);
    }
    if (random.draw_chance(replay_probability_)) {
      deliver_after(random.draw_log_duration(max_delay, max_replay_delay), message, to, plane);
    }
    if (notice == nullptr && !delivers_slower_copies_) {
      return;
    }
  }
}

void Network::deliver_after(Duration delay, const SharedMessage& message, NodeIndex to,
                            std::size_t plane) {
  world_.scheduler.schedule_after(delay, [process = world_.processes[to].get(), message, plane] {
    process->receive_message(message, plane);
  });
}

void Network::replay_messages(TimePoint from, TimePoint to, std::optional<NodeIndex> recipient) {
  for (const SentMessage& sent : protection_messages_) {
    if (sent.time >= from && sent.time <= to &&
        sent.recipient == recipient.value_or(sent.recipient)) {
      deliver_after(world_.random.draw_duration(min_delay, 2 * min_delay), sent.message,
                    sent.recipient, 0);
    }
  }
}

}  // namespace ras::sim::deterministic
