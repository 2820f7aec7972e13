#include "sim/emulator/delivery_sender.hpp"

#include <algorithm>

#include "field/daemon/path_supervision.hpp"
#include "sim/emulator/shared_network.hpp"

namespace ras::sim {
namespace {

auto get_segment_key(const Delivery& delivery) {
  return std::tuple(delivery.destination, delivery.packet->plane, delivery.packet->payload.size());
}

/// How many of the leading deliveries one segmented send can carry.
std::size_t count_joinable(std::span<const Delivery> deliveries) {
  const std::size_t size = deliveries.front().packet->payload.size();
  const std::size_t limit = size == 0
                                ? 1
                                : std::min({deliveries.size(), OutgoingDatagram::max_segment_count,
                                            max_udp_payload_size / size});
  std::size_t count = 1;
  while (count < limit && get_segment_key(deliveries[count]) == get_segment_key(deliveries[0])) {
    ++count;
  }
  return count;
}

}  // namespace

DeliverySender::DeliverySender(const AddressPlan& plan, TrafficClass traffic_class,
                               Counters& counters)
    : plan_(plan),
      traffic_class_(traffic_class),
      counters_(counters),
      socket_({make_address(127, 0, 0, 1), 0}, {.send_buffer_bytes = 4 << 20}) {}

OutgoingDatagram DeliverySender::join_deliveries(std::span<const Delivery> deliveries) {
  const Packet& first = *deliveries.front().packet;
  Endpoint endpoint =
      plan_.get_listen_endpoints(plan_.get_node(deliveries.front().destination))[first.plane];
  endpoint.port += static_cast<std::uint16_t>(traffic_class_);
  if (deliveries.size() == 1) {
    return {endpoint, first.payload};
  }
  const std::size_t begin = joined_payloads_.size();
  for (const Delivery& delivery : deliveries) {
    const ByteView payload = delivery.packet->payload;
    joined_payloads_.insert(joined_payloads_.end(), payload.begin(), payload.end());
  }
  return {endpoint, ByteView(joined_payloads_).subspan(begin),
          static_cast<std::uint16_t>(first.payload.size())};
}

void DeliverySender::send_deliveries(std::vector<Delivery>& deliveries) {
  std::ranges::sort(deliveries, {}, [](const Delivery& delivery) {
    return std::pair(get_segment_key(delivery), delivery.due);
  });
  std::size_t total_size = 0;
  for (const Delivery& delivery : deliveries) {
    total_size += delivery.packet->payload.size();
  }
  // The datagrams point into joined_payloads_, so it must not grow while they are built.
  joined_payloads_.clear();
  joined_payloads_.reserve(total_size);
  for (std::span<const Delivery> rest = deliveries; !rest.empty();) {
    const std::uint32_t destination = rest.front().destination;
    const std::size_t count = count_joinable(rest);
    datagrams_.push_back(join_deliveries(rest.first(count)));
    rest = rest.subspan(count);
    // A node preempts this thread when the call returns. If one call woke many, a trip would wait
    // behind all of them, since they share a core and a priority.
    if (rest.empty() ||
        (traffic_class_ == TrafficClass::control && rest.front().destination != destination)) {
      counters_.overload_drops.add(datagrams_.size() - socket_.send(datagrams_));
      datagrams_.clear();
    }
  }
  counters_.delivered.add(deliveries.size());
  const LinkTime now = read_link_clock();
  for (const Delivery& delivery : deliveries) {
    // A probe has no deadline, and travels among the repeats at a low priority.
    if (!is_path_probe(delivery.packet->payload)) {
      counters_.record_lateness(std::chrono::floor<Duration>(now - delivery.due));
    }
  }
  deliveries.clear();
}

}  // namespace ras::sim
