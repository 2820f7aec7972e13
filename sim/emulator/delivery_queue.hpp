#pragma once

#include <queue>

#include "sim/emulator/copy_tracker.hpp"
#include "sim/emulator/counters.hpp"
#include "sim/emulator/delivery_calendar.hpp"
#include "sim/emulator/drop_log.hpp"

namespace ras::sim {

/// The packets of one class in flight to a set of nodes. It applies the path model and the
/// destinations' access links, and has no clock, socket or thread.
class DeliveryQueue {
 public:
  static constexpr std::size_t max_delivery_count = 2'000'000;

  DeliveryQueue(TrafficClass traffic_class, AccessLinks& downlinks, Counters& counters,
                std::uint64_t seed);

  /// Draws the fate of the packet's copy for each destination other than its source.
  void add(const std::shared_ptr<const Packet>& packet,
           std::span<const std::uint32_t> destinations);

  /// Moves to batch up to max_count deliveries that are due at now, earliest first. Not for the
  /// protection class.
  void take_due(LinkTime now, std::size_t max_count, std::vector<Delivery>& batch);
  /// For the protection class: moves to batch all that is due of the kind for the few nodes that
  /// have waited longest. When the host is behind, a node then reads its copies in one wake-up.
  void take_leading_nodes(LinkTime now, CopyKind kind, std::vector<Delivery>& batch);

  /// When a delivery of the kind is next due; LinkTime::max() if none is in flight.
  LinkTime get_deadline(CopyKind kind = CopyKind::first) const;
  /// Its times are on the link clock.
  DropLog& get_drop_log() { return drops_; }

 private:
  /// The protection deliveries of one CopyKind.
  struct Lane {
    /// The due times of those in the calendar.
    std::priority_queue<LinkTime, std::vector<LinkTime>, std::greater<>> due_times;
    /// Those that have left the calendar and are not yet taken, earliest first.
    std::vector<Delivery> due;
  };

  Lane& get_lane(CopyKind kind) { return lanes_[static_cast<std::size_t>(kind)]; }
  bool has_lanes() const { return traffic_class_ == TrafficClass::protection; }
  void add_copy(const std::shared_ptr<const Packet>& packet, const std::optional<PayloadKeys>& keys,
                std::uint32_t destination);
  void classify_delivery(Delivery& delivery, const PayloadKeys& keys);
  /// Call when the delivery is first due.
  void review_kind(Delivery& delivery) const;
  std::optional<Delivery> pop_due(LinkTime now);
  double draw_fraction();
  void push(Delivery delivery);
  /// Sets the final due time. Returns false if the link drops the packet.
  bool cross_downlink(Delivery& delivery);

  TrafficClass traffic_class_;
  AccessLinks& downlinks_;
  Counters& counters_;
  std::uint64_t random_key_;
  DeliveryCalendar calendar_;
  CopyTracker messages_;
  CopyTracker reports_;
  DropLog drops_;
  std::array<Lane, 3> lanes_;
};

}  // namespace ras::sim
