#pragma once

#include <atomic>
#include <functional>
#include <map>

#include "net/transport/event_loop.hpp"
#include "net/transport/udp_socket.hpp"
#include "net/transport/wan_config.hpp"

namespace ras {

struct NodeDatagram {
  NodeId node;
  ByteView datagram;
};

/// A node's WAN sockets, one set for each plane and traffic class. It carries sealed bytes and
/// knows nothing of their content. After construction any thread may use it.
class Wan {
 public:
  using DatagramHandler = std::function<void(const Datagram&)>;

  /// The node can send every class, and receives the listed ones. One plane's address may be absent
  /// from the host. Throws std::system_error.
  Wan(NodeId self, WanConfig config, std::initializer_list<TrafficClass> received_classes);

  /// Replaces where datagrams are sent. config must have the same listen and multicast, and no
  /// other thread may be sending.
  void replace_routes(WanConfig config);

  /// Never blocks or allocates. A datagram with no route, or that the kernel refuses, is counted.
  void send(TrafficClass traffic_class, const Destination& destination, Planes planes,
            ByteView datagram);
  /// The same with the message's class, planes and destination or recipients.
  void send_message(const OutgoingMessage& message, ByteView datagram);
  /// The same for several datagrams of segment_size, which cross the kernel's stack together.
  void send_segments(TrafficClass traffic_class, const Destination& destination, Planes planes,
                     ByteView datagrams, std::uint16_t segment_size);
  /// Each datagram to its node, in order, on one plane.
  void send_to_nodes(TrafficClass traffic_class, std::size_t plane,
                     std::span<const NodeDatagram> datagrams);

  /// Has the loop pass each datagram of the class to the handler, in bounded batches. The loop
  /// priority is the class's value, so protection comes first. All but control datagrams have
  /// Datagram::received_at. The Wan must outlive the loop's last run_once.
  void watch(EventLoop& loop, TrafficClass traffic_class, const DatagramHandler& handler,
             Planes planes = Planes::both) const;

  /// Has the loop join the multicast groups whenever an address is added to the host, so that a
  /// plane that was down at the start, or whose interface was replaced, comes into use.
  void watch_addresses(EventLoop& loop);

  /// Passes up to one batch from each socket of the class to the handler, without waiting, and
  /// returns the number of datagrams. For telemetry, a thread that repeats this until it returns
  /// 0 and then sleeps for a millisecond costs far less than one that wakes for each datagram.
  std::size_t poll(TrafficClass traffic_class, ReceiveBatch& batch, const DatagramHandler& handler,
                   Planes planes = Planes::both) const;
  /// A batch of the right size for poll. Each thread needs its own.
  static ReceiveBatch make_batch(TrafficClass traffic_class);

  std::uint64_t get_send_failure_count() const { return send_failure_count_; }
  /// Buffers that the kernel dropped because the node read too slowly.
  std::uint64_t get_overflow_count(TrafficClass traffic_class) const;

 private:
  /// One class on one plane. The first socket is the unicast one, which also sends.
  struct Channel {
    Endpoint local;
    std::vector<UdpSocket> sockets;
  };

  const Channel& get_channel(TrafficClass traffic_class, std::size_t plane) const {
    return channels_[static_cast<std::size_t>(traffic_class)][plane];
  }
  Channel open_channel(TrafficClass traffic_class, std::size_t plane, bool is_received) const;
  void join_groups(std::size_t plane);
  void send_to_all(TrafficClass traffic_class, std::span<const PlaneEndpoints> routes,
                   Planes planes, ByteView datagram, std::uint16_t segment_size);
  void send_batch(TrafficClass traffic_class, std::size_t plane,
                  std::span<const OutgoingDatagram> batch);
  /// Sends each segment of the batch as a datagram of its own, and returns how many have failed.
  static std::size_t send_separately(const UdpSocket& socket,
                                     std::span<const OutgoingDatagram> batch);

  NodeId self_;
  WanConfig config_;
  PeerIndex peers_{config_};
  std::map<Destination, std::vector<PlaneEndpoints>> group_routes_;
  std::array<std::array<Channel, plane_count>, traffic_class_count> channels_;
  /// Reports changes of the host's addresses. Open only with IP multicast.
  FileDescriptor address_changes_;
  std::atomic<std::uint64_t> send_failure_count_ = 0;
  /// Linux refuses a segmented send on some routes, as through IPsec.
  std::atomic<bool> is_segmentation_refused_ = false;
};

}  // namespace ras
