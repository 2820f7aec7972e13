#pragma once

#include <memory>

#include "sim/emulator/access_link.hpp"
#include "sim/emulator/counters.hpp"
#include "sim/emulator/network_model.hpp"

namespace ras::sim {

/// A datagram that has crossed its source's access link.
struct Packet {
  std::uint32_t source = 0;
  std::size_t plane = 0;
  Destination destination;
  LinkTime departure{};
  Bytes payload;
  /// The network when the packet was sent.
  std::shared_ptr<const NetworkModel> model;
};

/// One copy of a packet on its way to one node.
struct Delivery {
  LinkTime due{};
  std::uint32_t destination = 0;
  /// Until this is set, due assumes that the destination's access link is idle.
  bool has_crossed_link = false;
  std::shared_ptr<const Packet> packet;
};

/// The packets of one class in flight to a set of nodes. It applies the path model and the
/// destinations' access links, and has no clock, socket or thread.
class DeliveryQueue {
 public:
  static constexpr std::size_t max_delivery_count = 2'000'000;

  DeliveryQueue(TrafficClass traffic_class, AccessLinks& downlinks, Counters& counters,
                std::uint64_t seed);

  /// Draws the fate of the packet's copy for one node.
  void add(const std::shared_ptr<const Packet>& packet, std::uint32_t destination);

  /// Moves the deliveries that are due at now to due, earliest first, until it has max_count.
  void take_due(LinkTime now, std::size_t max_count, std::vector<Delivery>& due);

  /// When take_due next has work, or nullopt if nothing is in flight.
  std::optional<LinkTime> get_next_due_time() const;

 private:
  double draw_fraction();
  void push(Delivery delivery);
  /// Sets the final due time. Returns false if the link drops the packet.
  bool cross_downlink(Delivery& delivery);

  TrafficClass traffic_class_;
  AccessLinks& downlinks_;
  Counters& counters_;
  std::uint64_t random_key_;
  std::vector<Delivery> heap_;
};

}  // namespace ras::sim
