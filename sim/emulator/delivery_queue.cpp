#include "sim/emulator/delivery_queue.hpp"

#include "sim/emulator/random_bits.hpp"

namespace ras::sim {
namespace {

LinkTime get_downlink_time(const Packet& packet, std::uint32_t destination) {
  return AccessLink::get_transmission_time(packet.payload.size(),
                                           packet.model->get_link_rate_mbit_s(destination));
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
  if (calendar_.get_size() >= max_delivery_count) {
    counters_.overload_drops.add();
    return;
  }
  calendar_.push(std::move(delivery));
}

void DeliveryQueue::add(const std::shared_ptr<const Packet>& packet, std::uint32_t destination) {
  const NetworkModel& model = *packet->model;
  const Path path{packet->source, destination, packet->plane};
  if (model.is_partitioned(path)) {
    counters_.partitioned.add();
    return;
  }
  if (model.is_lost(path, std::chrono::floor<Duration>(packet->departure), draw_fraction())) {
    counters_.lost.add();
    return;
  }
  const LinkTime link_time = get_downlink_time(*packet, destination);
  const int copy_count = draw_fraction() * 100 < model.get_settings().duplicate_percent ? 2 : 1;
  for (int copy = 0; copy < copy_count; ++copy) {
    const LinkTime arrival = packet->departure + model.get_packet_delay(path, draw_fraction());
    push({arrival + link_time, destination, false, packet});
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
  delivery.due = *departure;
  delivery.has_crossed_link = true;
  return true;
}

// A packet enters the link's queue only when it could have left an idle link, so that the usual
// case takes one timer and not two.
void DeliveryQueue::take_due(LinkTime now, std::size_t max_count, std::vector<Delivery>& due) {
  while (calendar_.get_earliest_time() <= now && due.size() < max_count) {
    Delivery delivery = calendar_.pop_earliest();
    if (!delivery.has_crossed_link && !cross_downlink(delivery)) {
      continue;
    }
    if (delivery.due > now) {
      push(std::move(delivery));
    } else {
      due.push_back(std::move(delivery));
    }
  }
}

LinkTime DeliveryQueue::get_deadline() const {
  return calendar_.get_earliest_time();
}

}  // namespace ras::sim
