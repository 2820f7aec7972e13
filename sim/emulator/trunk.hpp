#pragma once

#include <functional>
#include <thread>

#include "net/transport/event_loop.hpp"
#include "net/transport/udp_socket.hpp"
#include "sim/emulator/class_policy.hpp"
#include "sim/emulator/delivery_queue.hpp"
#include "sim/emulator/shared_network.hpp"

namespace ras::sim {

/// Joins one traffic class to the emulators of the other hosts.
///
/// A packet crosses once to each host that has a recipient, as soon as it is sent and with its
/// departure on the wall clock. That host replicates and delays it, so the real network's delay is
/// hidden within the modelled one, to the accuracy of the hosts' clocks.
class Trunk {
 public:
  using Packets = std::vector<std::shared_ptr<const Packet>>;

  /// handle_packets runs on the trunk's thread.
  Trunk(SharedNetwork& network, const ClassPolicy& policy,
        std::function<void(const Packets&)> handle_packets);
  ~Trunk();

  /// Any thread may call it.
  void forward_packets(const Packets& packets) const;
  std::uint64_t get_drop_count() const { return socket_.get_overflow_count() + unsent_count_; }

 private:
  Endpoint get_endpoint(std::uint32_t host) const;
  void run(const std::function<void(const Packets&)>& handle_packets);

  SharedNetwork& network_;
  const ClassPolicy policy_;
  /// The other hosts that have a recipient of each destination.
  std::map<Destination, std::vector<std::uint32_t>> remote_hosts_;
  UdpSocket socket_;
  EventLoop loop_;
  mutable std::atomic<std::uint64_t> unsent_count_ = 0;
  std::thread thread_;
};

}  // namespace ras::sim
