#include "sim/emulator/trunk.hpp"

#include <algorithm>

#include "base/files.hpp"
#include "sim/emulator/trunk_batch.hpp"

namespace ras::sim {
namespace {

/// A batch is sent once it may be this large, so that one more packet always fits in a datagram.
constexpr std::size_t full_batch_size = 56'000;
constexpr std::size_t receive_buffer_count = 64;
constexpr int socket_buffer_bytes = 64 << 20;

/// The wall clock minus the link clock.
Duration read_clock_offset() {
  return read_wall_clock().time_since_epoch() - read_monotonic_clock();
}

/// Appends the batch's packets. They share one owner, since allocating each on this thread and
/// freeing it on a shard's would cost more than everything else.
void unpack_batch(ByteView datagram, const std::shared_ptr<const NetworkModel>& model,
                  Duration clock_offset, Trunk::Packets& packets) {
  const auto owner = std::make_shared<std::pair<Bytes, std::vector<Packet>>>();
  auto& [bytes, owned_packets] = *owner;
  bytes.assign(datagram.begin(), datagram.end());
  const std::vector<TrunkPacket> received = decode_trunk_batch(bytes, model->get_plan());
  owned_packets.reserve(received.size());
  for (const TrunkPacket& packet : received) {
    owned_packets.push_back({packet.source, packet.plane, packet.destination,
                             packet.departure.time_since_epoch() - clock_offset,
                             as_byte_view(packet.payload), model});
  }
  for (const Packet& packet : owned_packets) {
    packets.emplace_back(owner, &packet);
  }
}

}  // namespace

Trunk::Trunk(SharedNetwork& network, const ClassPolicy& policy,
             std::function<void(const Packets&)> handle_packets)
    : network_(network),
      policy_(policy),
      socket_(
          get_endpoint(network.config.hosts.own_host),
          {.receive_buffer_bytes = socket_buffer_bytes, .send_buffer_bytes = socket_buffer_bytes}) {
  const EmulatorConfig& config = network.config;
  for (std::uint32_t number = 0; number < config.plan.get_node_count(); ++number) {
    if (config.hosts.is_local(number)) {
      continue;
    }
    const NodeId node = config.plan.get_node(number);
    std::vector<Destination> destinations = config.plan.list_node_groups(node);
    destinations.push_back(Destination::to_node(node));
    for (const Destination& destination : destinations) {
      std::vector<std::uint32_t>& hosts = remote_hosts_[destination];
      if (std::ranges::count(hosts, config.hosts.node_hosts[number]) == 0) {
        hosts.push_back(config.hosts.node_hosts[number]);
      }
    }
  }
  thread_ = std::thread([this, handler = std::move(handle_packets)] { run(handler); });
}

Trunk::~Trunk() {
  loop_.stop();
  thread_.join();
}

Endpoint Trunk::get_endpoint(std::uint32_t host) const {
  Endpoint endpoint = network_.config.hosts.endpoints.at(host);
  endpoint.port += static_cast<std::uint16_t>(policy_.traffic_class);
  return endpoint;
}

void Trunk::forward_packets(const Packets& packets) const {
  const Duration clock_offset = read_clock_offset();
  std::map<std::uint32_t, TrunkBatch> batches;
  const auto send_batch = [&](std::uint32_t host, TrunkBatch& batch) {
    if (!batch.packets.empty() && !socket_.send(get_endpoint(host), encode(batch))) {
      unsent_count_ += batch.packets.size();
    }
    batch = {};
  };
  for (const auto& packet : packets) {
    const auto hosts = remote_hosts_.find(packet->destination);
    if (hosts == remote_hosts_.end()) {
      continue;
    }
    const TimePoint departure(std::chrono::ceil<Duration>(packet->departure) + clock_offset);
    for (const std::uint32_t host : hosts->second) {
      TrunkBatch& batch = batches[host];
      batch.add_packet({packet->source, static_cast<std::uint32_t>(packet->plane),
                        packet->destination, departure, as_text(packet->payload)});
      if (batch.encoded_size >= full_batch_size) {
        send_batch(host, batch);
      }
    }
  }
  for (auto& [host, batch] : batches) {
    send_batch(host, batch);
  }
}

void Trunk::run(const std::function<void(const Packets&)>& handle_packets) {
  configure_thread(policy_, network_.config.plan, "trunk", policy_.ingress_priority);
  ReceiveBatch buffers(receive_buffer_count, max_udp_payload_size);
  SharedNetwork::ModelCache cache;
  Packets packets;
  loop_.watch(socket_.get_descriptor(), 0, [&] {
    const auto& model = network_.get_model(cache);
    const Duration clock_offset = read_clock_offset();
    const std::span<const Datagram> datagrams = socket_.receive(buffers);
    for (const Datagram& datagram : datagrams) {
      unpack_batch(datagram.payload, model, clock_offset, packets);
    }
    handle_packets(packets);
    packets.clear();
    if (policy_.is_batched() && datagrams.size() < receive_buffer_count) {
      std::this_thread::sleep_for(policy_.batch_period);
    }
  });
  while (!loop_.is_stopped()) {
    loop_.run_once();
  }
}

}  // namespace ras::sim
