#pragma once

#include "sim/emulator/counters.hpp"
#include "sim/emulator/delivery_calendar.hpp"

namespace ras::sim {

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

  /// When take_due must next be called; LinkTime::max() if nothing is in flight.
  LinkTime get_deadline() const;

 private:
  double draw_fraction();
  void push(Delivery delivery);
  /// Sets the final due time. Returns false if the link drops the packet.
  bool cross_downlink(Delivery& delivery);

  TrafficClass traffic_class_;
  AccessLinks& downlinks_;
  Counters& counters_;
  std::uint64_t random_key_;
  DeliveryCalendar calendar_;
};

}  // namespace ras::sim
