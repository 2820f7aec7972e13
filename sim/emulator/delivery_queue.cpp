#include "sim/emulator/delivery_queue.hpp"

#include <algorithm>
#include <utility>

#include "field/daemon/path_supervision.hpp"
#include "scheme/protocol/frame.hpp"
#include "sim/emulator/random_bits.hpp"

namespace ras::sim {
namespace {

constexpr std::size_t leading_delivery_count = 4;

LinkTime get_downlink_time(const Packet& packet, std::uint32_t destination) {
  return AccessLink::get_transmission_time(packet.payload.size(),
                                           packet.model->get_link_rate_mbit_s(destination));
}

/// The fragments that have reached a node within this time are delivered together. It stays below
/// the gaps after which a node asks for the rest: 20 ms in an answer, and 80 ms in a push.
LinkTime get_fragment_batch_interval(const Packet& packet) {
  constexpr LinkTime interval_per_node = 10us;
  const bool is_pushed = packet.destination.kind != Destination::Kind::node;
  return std::min<LinkTime>(packet.model->get_plan().get_node_count() * interval_per_node,
                            is_pushed ? 30ms : 10ms);
}

/// The first instant after arrival at which the node gets a batch. The nodes differ in phase.
LinkTime get_batch_time(std::uint32_t destination, LinkTime interval, LinkTime arrival) {
  const LinkTime phase(mix_bits(destination) % static_cast<std::uint64_t>(interval.count()));
  return arrival + interval - (arrival + phase) % interval;
}

LinkTime get_probe_delivery_time(const Packet& packet, std::uint32_t destination,
                                 LinkTime arrival) {
  // A path fails after 3.5 periods, so this delay changes no verdict.
  return get_batch_time(destination, get_probe_period(packet.model->get_plan().detector_count) / 16,
                        arrival);
}

}  // namespace

DeliveryQueue::DeliveryQueue(TrafficClass traffic_class, AccessLinks& downlinks, Counters& counters,
                             std::uint64_t seed)
    : traffic_class_(traffic_class),
      downlinks_(downlinks),
      counters_(counters),
      random_key_(mix_bits(seed)) {}

double DeliveryQueue::draw_fraction() {
  return to_fraction(mix_bits(++random_key_));
}

void DeliveryQueue::push(Delivery delivery) {
  if (calendar_.get_size() + get_lane(delivery.kind).due.size() >= max_delivery_count) {
    counters_.overload_drops.add();
    return;
  }
  if (has_lanes()) {
    get_lane(delivery.kind).due_times.push(delivery.due);
  }
  calendar_.push(std::move(delivery));
}

void DeliveryQueue::add(const std::shared_ptr<const Packet>& packet,
                        std::span<const std::uint32_t> destinations) {
  const auto keys = has_lanes() ? std::optional(PayloadKeys(packet->payload)) : std::nullopt;
  for (const std::uint32_t destination : destinations) {
    if (destination != packet->source) {
      add_copy(packet, keys, destination);
    }
  }
}

void DeliveryQueue::classify_delivery(Delivery& delivery, const PayloadKeys& keys) {
  const Role role = delivery.packet->model->get_plan().get_node(delivery.destination).role;
  if (messages_.note_delivery(delivery, keys.message)) {
    delivery.kind = CopyKind::repeat;
  } else if (role == Role::detector) {
    delivery.kind = CopyKind::secondary;
  } else if (role == Role::substation && keys.reports) {
    delivery.kind = CopyKind::secondary;
    for (const std::size_t key : *keys.reports) {
      if (!reports_.note_delivery(delivery, key)) {
        delivery.kind = CopyKind::first;
        delivery.report_keys = keys.reports;
      }
    }
  }
}

// The paths' delays differ, so a copy that was sent later can have overtaken this one.
void DeliveryQueue::review_kind(Delivery& delivery) const {
  if (const auto keys = std::exchange(delivery.report_keys, nullptr);
      keys && std::ranges::all_of(
                  *keys, [&](std::size_t key) { return reports_.is_preceded(delivery, key); })) {
    delivery.kind = CopyKind::secondary;
  }
}

void DeliveryQueue::add_copy(const std::shared_ptr<const Packet>& packet,
                             const std::optional<PayloadKeys>& keys, std::uint32_t destination) {
  const NetworkModel& model = *packet->model;
  const Path path{packet->source, destination, packet->plane};
  if (model.is_partitioned(path)) {
    counters_.partitioned.add();
    return;
  }
  const bool is_lost =
      model.is_lost(path, std::chrono::floor<Duration>(packet->departure), draw_fraction());
  const LinkTime link_time = get_downlink_time(*packet, destination);
  const int copy_count = draw_fraction() * 100 < model.get_settings().duplicate_percent ? 2 : 1;
  for (int copy = 0; copy < copy_count; ++copy) {
    const LinkTime arrival = packet->departure + model.get_packet_delay(path, draw_fraction());
    if (keys && keys->reports) {
      drops_.add_copy(keys->event_id, keys->has_bitmap, path,
                      TimePoint(std::chrono::floor<Duration>(arrival)), is_lost);
    }
    if (is_lost) {
      counters_.lost.add();
      return;
    }
    Delivery delivery{.due = arrival + link_time, .destination = destination, .packet = packet};
    const auto probe_type = keys ? find_probe_type(packet->payload) : std::nullopt;
    if (probe_type == ProbeType::plain) {
      // A wake-up of each node for each probe would take a quarter of a 32-core host at 2,400
      // substations. The batch bypasses the link, on which the probes would not be adjacent.
      delivery.due = get_probe_delivery_time(*packet, destination, arrival);
      delivery.has_crossed_link = true;
      delivery.kind = CopyKind::repeat;
    } else if (probe_type) {
      delivery.kind = CopyKind::secondary;
    } else if (keys) {
      classify_delivery(delivery, *keys);
    }
    push(std::move(delivery));
  }
}

bool DeliveryQueue::cross_downlink(Delivery& delivery) {
  const Packet& packet = *delivery.packet;
  const LinkTime arrival = delivery.due - get_downlink_time(packet, delivery.destination);
  const auto departure = downlinks_[delivery.destination][packet.plane].transmit(
      traffic_class_, arrival, packet.payload.size(),
      packet.model->get_link_rate_mbit_s(delivery.destination));
  if (!departure) {
    counters_.link_queue_drops.add();
    return false;
  }
  // One send and one wake-up for each fragment would keep all cores of a host busy during a push.
  const bool is_batched =
      traffic_class_ == TrafficClass::control && is_table_fragment(packet.payload);
  delivery.due = is_batched ? get_batch_time(delivery.destination,
                                             get_fragment_batch_interval(packet), *departure)
                            : *departure;
  delivery.has_crossed_link = true;
  return true;
}

// A packet enters the link's queue only when it could have left an idle link, so that the usual
// case takes one timer and not two.
std::optional<Delivery> DeliveryQueue::pop_due(LinkTime now) {
  while (calendar_.get_earliest_time() <= now) {
    Delivery delivery = calendar_.pop_earliest();
    if (has_lanes()) {
      get_lane(delivery.kind).due_times.pop();
      review_kind(delivery);
    }
    if (!delivery.has_crossed_link && !cross_downlink(delivery)) {
      continue;
    }
    if (delivery.due <= now) {
      return delivery;
    }
    push(std::move(delivery));
  }
  return std::nullopt;
}

void DeliveryQueue::take_due(LinkTime now, std::size_t max_count, std::vector<Delivery>& batch) {
  for (std::optional<Delivery> delivery; batch.size() < max_count && (delivery = pop_due(now));) {
    batch.push_back(std::move(*delivery));
  }
  counters_.in_flight.set(calendar_.get_earliest_time() > now ? calendar_.get_size() : 0);
}

// All kinds cross the access links in one order, whichever is taken first.
void DeliveryQueue::take_leading_nodes(LinkTime now, CopyKind kind, std::vector<Delivery>& batch) {
  while (auto delivery = pop_due(now)) {
    get_lane(delivery->kind).due.push_back(std::move(*delivery));
  }
  std::vector<Delivery>& due = get_lane(kind).due;
  std::array<std::uint32_t, leading_delivery_count> nodes{};
  for (std::size_t index = 0; !due.empty() && index < nodes.size(); ++index) {
    nodes[index] = due[std::min(index, due.size() - 1)].destination;
  }
  for (Delivery& delivery : due) {
    if (std::ranges::count(nodes, delivery.destination) > 0) {
      batch.push_back(std::move(delivery));
    }
  }
  std::erase_if(due, [](const Delivery& delivery) { return !delivery.packet; });
}

LinkTime DeliveryQueue::get_deadline(CopyKind kind) const {
  if (!has_lanes()) {
    return calendar_.get_earliest_time();
  }
  const Lane& lane = lanes_[static_cast<std::size_t>(kind)];
  if (!lane.due.empty()) {
    return lane.due.front().due;
  }
  return lane.due_times.empty() ? LinkTime::max() : lane.due_times.top();
}

}  // namespace ras::sim
