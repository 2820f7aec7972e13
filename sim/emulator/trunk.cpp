#include "sim/emulator/trunk.hpp"

#include <algorithm>

#include "common/codec.hpp"

namespace ras::sim {
namespace {

constexpr std::uint32_t trunk_format_version = 1;
/// Keeps a batch of the largest packets within one UDP datagram.
constexpr std::size_t max_batch_size = 48;
constexpr int socket_buffer_bytes = 64 << 20;

struct TrunkPacket {
  std::uint32_t source = 0;
  std::uint32_t plane = 0;
  Destination destination;
  TimePoint departure{};
  Bytes payload;

  RAS_FIELDS(source, plane, destination.kind, destination.node, destination.zone, departure,
             payload)
};

struct Batch {
  std::uint32_t format_version = trunk_format_version;
  std::vector<TrunkPacket> packets;

  RAS_FIELDS(format_version, packets)
};

/// The wall clock minus the link clock.
Duration read_clock_offset() {
  return read_wall_clock().time_since_epoch() - read_monotonic_clock();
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
  std::map<std::uint32_t, Batch> batches;
  const auto send_batch = [&](std::uint32_t host, Batch& batch) {
    if (!batch.packets.empty() && !socket_.send(get_endpoint(host), encode(batch))) {
      unsent_count_ += batch.packets.size();
    }
    batch.packets.clear();
  };
  for (const auto& packet : packets) {
    const auto hosts = remote_hosts_.find(packet->destination);
    if (hosts == remote_hosts_.end()) {
      continue;
    }
    const TimePoint departure(std::chrono::ceil<Duration>(packet->departure) + clock_offset);
    for (const std::uint32_t host : hosts->second) {
      Batch& batch = batches[host];
      batch.packets.push_back({packet->source, static_cast<std::uint32_t>(packet->plane),
                               packet->destination, departure, packet->payload});
      if (batch.packets.size() == max_batch_size) {
        send_batch(host, batch);
      }
    }
  }
  for (auto& [host, batch] : batches) {
    send_batch(host, batch);
  }
}

void Trunk::run(const std::function<void(const Packets&)>& handle_packets) {
  configure_thread(policy_, "trunk", policy_.ingress_priority);
  ReceiveBatch buffers(32, max_udp_payload_size);
  SharedNetwork::ModelCache cache;
  Packets packets;
  loop_.watch(socket_.get_descriptor(), 0, [&] {
    const auto& model = network_.get_model(cache);
    const Duration clock_offset = read_clock_offset();
    for (const Datagram& datagram : socket_.receive(buffers)) {
      auto batch = decode<Batch>(datagram.payload);
      if (!batch || batch->format_version != trunk_format_version) {
        continue;
      }
      for (TrunkPacket& packet : batch->packets) {
        if (packet.source < model->get_plan().get_node_count() && packet.plane < plane_count) {
          packets.push_back(std::make_shared<const Packet>(
              Packet{packet.source, packet.plane, packet.destination,
                     packet.departure.time_since_epoch() - clock_offset, std::move(packet.payload),
                     model}));
        }
      }
    }
    handle_packets(packets);
    packets.clear();
  });
  while (!loop_.is_stopped()) {
    loop_.run_once();
  }
}

}  // namespace ras::sim
