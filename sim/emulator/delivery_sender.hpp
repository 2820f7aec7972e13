#pragma once

#include "sim/emulator/delivery_queue.hpp"
#include "transport/udp_socket.hpp"

namespace ras::sim {

/// Sends one thread's deliveries to the nodes' sockets, in as few kernel buffers as it can.
class DeliverySender {
 public:
  /// With may_reorder, a node's datagrams in one call are grouped by size, so that more can join.
  DeliverySender(const AddressPlan& plan, TrafficClass traffic_class, bool may_reorder,
                 Counters& counters);

  /// Sorts the deliveries by node, and sends them.
  void send_deliveries(std::vector<Delivery>& deliveries);

 private:
  /// Joins deliveries that have one destination, plane and size into one segmented send.
  OutgoingDatagram join_deliveries(std::span<const Delivery> deliveries);

  const AddressPlan& plan_;
  TrafficClass traffic_class_;
  bool may_reorder_;
  Counters& counters_;
  UdpSocket socket_;
  std::vector<OutgoingDatagram> datagrams_;
  Bytes joined_payloads_;
};

}  // namespace ras::sim
