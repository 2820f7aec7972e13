#include "net/transport/wan.hpp"

#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include <algorithm>

#include "net/transport/netlink.hpp"

namespace ras {
namespace {

constexpr std::size_t send_batch_size = 32;
constexpr int multicast_hop_limit = 32;
/// The kernel charges a buffer only for what is queued in it, so these cost nothing when idle.
constexpr int buffer_bytes = 4 << 20;
constexpr int telemetry_buffer_bytes = 32 << 20;

UdpOptions make_options(TrafficClass traffic_class, bool is_received) {
  // Expedited forwarding, AF31 and default forwarding.
  constexpr std::array<std::uint8_t, traffic_class_count> dscp_values = {46, 26, 0};
  const bool is_telemetry = traffic_class == TrafficClass::telemetry;
  const int receive_buffer_bytes = is_telemetry ? telemetry_buffer_bytes : buffer_bytes;
  return {.dscp = dscp_values[static_cast<std::size_t>(traffic_class)],
          .receive_buffer_bytes = is_received ? receive_buffer_bytes : 0,
          .send_buffer_bytes = buffer_bytes,
          .has_timestamps = is_received,
          .has_receive_offload = is_received};
}

Endpoint add_port_offset(Endpoint endpoint, TrafficClass traffic_class) {
  endpoint.port += static_cast<std::uint16_t>(traffic_class);
  return endpoint;
}

bool is_member(Role role, const Destination& group) {
  const std::vector<Destination> groups = list_groups(role, group.zone);
  return std::ranges::find(groups, group) != groups.end();
}

/// Skips the node's own multicast, which is looped back for the sake of other nodes on its host.
std::size_t receive_batch(const UdpSocket& socket, const Endpoint& local, ReceiveBatch& batch,
                          const Wan::DatagramHandler& handler) {
  const std::span<const Datagram> datagrams = socket.receive(batch);
  for (const Datagram& datagram : datagrams) {
    if (datagram.source != local) {
      handler(datagram);
    }
  }
  return datagrams.size();
}

bool has_multicast_group(const WanConfig& config, std::size_t plane) {
  return config.multicast && std::ranges::any_of(config.groups, [&](const GroupRoute& route) {
           return route.endpoints[plane].is_multicast();
         });
}

}  // namespace

Wan::Wan(NodeId self, WanConfig config, std::initializer_list<TrafficClass> received_classes)
    : self_(self), config_(std::move(config)), group_routes_(resolve_groups(config_, self)) {
  for (std::size_t index = 0; index < traffic_class_count; ++index) {
    const auto traffic_class = static_cast<TrafficClass>(index);
    const bool is_received = std::ranges::count(received_classes, traffic_class) > 0;
    for (std::size_t plane = 0; plane < plane_count; ++plane) {
      channels_[index][plane] = open_channel(traffic_class, plane, is_received);
    }
  }
  if (has_multicast_group(config_, 0) || has_multicast_group(config_, 1)) {
    address_changes_ = open_route_socket(RTMGRP_IPV4_IFADDR);
  }
  for (std::size_t plane = 0; plane < plane_count; ++plane) {
    join_groups(plane);
  }
}

void Wan::replace_routes(WanConfig config) {
  config_ = std::move(config);
  peers_ = PeerIndex(config_);
  group_routes_ = resolve_groups(config_, self_);
}

Wan::Channel Wan::open_channel(TrafficClass traffic_class, std::size_t plane,
                               bool is_received) const {
  Channel channel{add_port_offset(config_.listen[plane], traffic_class)};
  UdpOptions options = make_options(traffic_class, is_received);
  options.allows_absent_address = is_local_address(config_.listen[1 - plane].address);
  channel.sockets.emplace_back(channel.local, options);
  options.is_shared = true;
  for (const GroupRoute& route : config_.groups) {
    const Endpoint group = add_port_offset(route.endpoints[plane], traffic_class);
    if (config_.multicast && group.is_multicast() && is_received &&
        is_member(self_.role, route.group)) {
      channel.sockets.emplace_back(group, options);
    }
  }
  return channel;
}

void Wan::join_groups(std::size_t plane) {
  const std::uint32_t address = config_.listen[plane].address;
  if (!has_multicast_group(config_, plane) || !is_local_address(address)) {
    return;
  }
  for (auto& class_channels : channels_) {
    const std::span sockets(class_channels[plane].sockets);
    sockets.front().set_multicast_interface(address, multicast_hop_limit);
    for (UdpSocket& member : sockets.subspan(1)) {
      member.join_group(member.get_local_endpoint().address, address);
    }
  }
}

void Wan::watch_addresses(EventLoop& loop) {
  if (address_changes_.get() < 0) {
    return;
  }
  loop.watch(address_changes_.get(), traffic_class_count, [this] {
    while (recv(address_changes_.get(), nullptr, 0, 0) >= 0) {
    }
    for (std::size_t plane = 0; plane < plane_count; ++plane) {
      try {
        join_groups(plane);
      } catch (const std::system_error&) {
        // The other plane must continue. Path supervision reports this one.
        ++send_failure_count_;
      }
    }
  });
}

void Wan::send(TrafficClass traffic_class, const Destination& destination, Planes planes,
               ByteView datagram) {
  send_segments(traffic_class, destination, planes, datagram, 0);
}

void Wan::send_segments(TrafficClass traffic_class, const Destination& destination, Planes planes,
                        ByteView datagrams, std::uint16_t segment_size) {
  segment_size = segment_size < datagrams.size() ? segment_size : 0;
  if (destination.kind == Destination::Kind::node) {
    if (const auto endpoints = peers_.find_peer(destination.node)) {
      return send_to_all(traffic_class, {&*endpoints, 1}, planes, datagrams, segment_size);
    }
  } else if (const auto routes = group_routes_.find(destination); routes != group_routes_.end()) {
    return send_to_all(traffic_class, routes->second, planes, datagrams, segment_size);
  }
  ++send_failure_count_;
}

void Wan::send_message(const OutgoingMessage& message, ByteView datagram) {
  const TrafficClass traffic_class = get_traffic_class(message.message);
  if (message.recipients.empty()) {
    return send(traffic_class, message.destination, message.planes, datagram);
  }
  std::array<NodeDatagram, send_batch_size> batch;
  for (std::span rest(message.recipients); !rest.empty();) {
    const std::size_t count = std::min(rest.size(), batch.size());
    std::ranges::transform(rest.first(count), batch.begin(), [&](NodeId node) {
      return NodeDatagram{node, datagram};
    });
    rest = rest.subspan(count);
    for (std::size_t plane = 0; plane < plane_count; ++plane) {
      if (has_plane(message.planes, plane)) {
        send_to_nodes(traffic_class, plane, std::span(batch).first(count));
      }
    }
  }
}

void Wan::send_to_nodes(TrafficClass traffic_class, std::size_t plane,
                        std::span<const NodeDatagram> datagrams) {
  std::array<OutgoingDatagram, send_batch_size> batch;
  std::size_t count = 0;
  for (const auto& [node, datagram] : datagrams) {
    if (const auto endpoints = peers_.find_peer(node)) {
      batch[count++] = {add_port_offset((*endpoints)[plane], traffic_class), datagram};
    } else {
      ++send_failure_count_;
    }
    if (count == batch.size()) {
      send_batch(traffic_class, plane, std::span(batch).first(std::exchange(count, 0)));
    }
  }
  send_batch(traffic_class, plane, std::span(batch).first(count));
}

void Wan::send_batch(TrafficClass traffic_class, std::size_t plane,
                     std::span<const OutgoingDatagram> batch) {
  const UdpSocket& socket = get_channel(traffic_class, plane).sockets.front();
  if (batch.empty() || batch.front().segment_size == 0) {
    send_failure_count_ += batch.size() - socket.send(batch);
  } else if (is_segmentation_refused_) {
    send_failure_count_ += send_separately(socket, batch);
  } else if (socket.send(batch) < batch.size()) {
    const std::size_t failure_count = send_separately(socket, batch);
    send_failure_count_ += failure_count;
    is_segmentation_refused_ = failure_count == 0;
  }
}

std::size_t Wan::send_separately(const UdpSocket& socket, std::span<const OutgoingDatagram> batch) {
  std::size_t failure_count = 0;
  for (const auto& [destination, payload, segment_size] : batch) {
    for (std::size_t offset = 0; offset < payload.size(); offset += segment_size) {
      failure_count += socket.send(destination, payload.subspan(offset, segment_size)) ? 0 : 1;
    }
  }
  return failure_count;
}

// Plane B takes the routes in reverse. The planes have separate access links, so the last member
// of a unicast expansion gets its first copy in half the time.
void Wan::send_to_all(TrafficClass traffic_class, std::span<const PlaneEndpoints> routes,
                      Planes planes, ByteView datagram, std::uint16_t segment_size) {
  std::array<OutgoingDatagram, send_batch_size> batch;
  for (std::size_t begin = 0; begin < routes.size(); begin += batch.size()) {
    const std::size_t count = std::min(batch.size(), routes.size() - begin);
    for (std::size_t plane = 0; plane < plane_count; ++plane) {
      if (!has_plane(planes, plane)) {
        continue;
      }
      for (std::size_t index = 0; index < count; ++index) {
        const std::size_t route = plane == 0 ? begin + index : routes.size() - 1 - begin - index;
        batch[index] = {add_port_offset(routes[route][plane], traffic_class), datagram,
                        segment_size};
      }
      send_batch(traffic_class, plane, std::span(batch).first(count));
    }
  }
}

void Wan::watch(EventLoop& loop, TrafficClass traffic_class, const DatagramHandler& handler,
                Planes planes) const {
  const auto batch = std::make_shared<ReceiveBatch>(make_batch(traffic_class));
  const auto shared_handler = std::make_shared<DatagramHandler>(handler);
  for (std::size_t plane = 0; plane < plane_count; ++plane) {
    if (!has_plane(planes, plane)) {
      continue;
    }
    const Channel& channel = get_channel(traffic_class, plane);
    for (const UdpSocket& socket : channel.sockets) {
      loop.watch(socket.get_descriptor(), static_cast<int>(traffic_class),
                 [&socket, &channel, batch, shared_handler] {
                   receive_batch(socket, channel.local, *batch, *shared_handler);
                 });
    }
  }
}

std::size_t Wan::poll(TrafficClass traffic_class, ReceiveBatch& batch,
                      const DatagramHandler& handler, Planes planes) const {
  std::size_t count = 0;
  for (std::size_t plane = 0; plane < plane_count; ++plane) {
    if (!has_plane(planes, plane)) {
      continue;
    }
    const Channel& channel = get_channel(traffic_class, plane);
    for (const UdpSocket& socket : channel.sockets) {
      count += receive_batch(socket, channel.local, batch, handler);
    }
  }
  return count;
}

ReceiveBatch Wan::make_batch(TrafficClass traffic_class) {
  return ReceiveBatch(traffic_class == TrafficClass::telemetry ? 64 : 16, max_udp_payload_size);
}

std::uint64_t Wan::get_overflow_count(TrafficClass traffic_class) const {
  std::uint64_t count = 0;
  for (std::size_t plane = 0; plane < plane_count; ++plane) {
    for (const UdpSocket& socket : get_channel(traffic_class, plane).sockets) {
      count += socket.get_overflow_count();
    }
  }
  return count;
}

}  // namespace ras
