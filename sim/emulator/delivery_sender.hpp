#pragma once

#include "net/transport/udp_socket.hpp"
#include "sim/emulator/delivery_queue.hpp"

namespace ras::sim {

/// Sends one thread's deliveries to the nodes' sockets, in as few kernel buffers as it can.
class DeliverySender {
 public:
  DeliverySender(const AddressPlan& plan, TrafficClass traffic_class, Counters& counters);

  /// Sends the deliveries, all of which are due, counts their lateness and clears the vector.
  void send_deliveries(std::vector<Delivery>& deliveries);

 private:
  /// Joins deliveries that have one destination, plane and size into one segmented send.
  OutgoingDatagram join_deliveries(std::span<const Delivery> deliveries);

  const AddressPlan& plan_;
  TrafficClass traffic_class_;
  Counters& counters_;
  UdpSocket socket_;
  std::vector<OutgoingDatagram> datagrams_;
  Bytes joined_payloads_;
};

}  // namespace ras::sim
