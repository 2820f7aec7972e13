#pragma once

#include <atomic>

#include "scheme/protocol/routing.hpp"

namespace ras::sim {

/// Time on the monotonic clock. A datagram occupies a fast link for less than a microsecond.
using LinkTime = std::chrono::nanoseconds;

/// One direction of one node's access link on one plane: a store-and-forward link with a finite
/// queue for each traffic class and strict, non-preemptive priority.
///
/// A packet's departure is fixed when it arrives. A later packet of a higher class therefore
/// delays the lower packets that arrive after it, instead of those already queued; the link's
/// capacity is the same. The link is lock-free, so that the emulator's protection threads never
/// wait for its telemetry threads.
class alignas(64) AccessLink {
 public:
  /// The IPv4 and UDP headers count against the rate.
  static constexpr std::size_t header_size = 28;
  /// A class's queue holds the larger of these.
  static constexpr LinkTime queue_time = 100ms;
  static constexpr std::size_t queue_size_bytes = std::size_t{256} * 1024;

  static LinkTime get_transmission_time(std::size_t payload_size, double rate_mbit_s);

  /// Returns when the packet's last bit leaves the link, or nullopt if its queue is full.
  std::optional<LinkTime> transmit(TrafficClass traffic_class, LinkTime arrival,
                                   std::size_t payload_size, double rate_mbit_s);
  /// What transmit has accepted, with the headers.
  std::uint64_t get_byte_count(TrafficClass traffic_class) const {
    return byte_counts_[static_cast<std::size_t>(traffic_class)].load(std::memory_order_relaxed);
  }

 private:
  /// What remains at the time of a lower class's packet in transmission.
  LinkTime get_blocking_time(std::size_t class_index, LinkTime time) const;

  /// For each class, the latest arrival so far.
  std::array<std::atomic<LinkTime>, traffic_class_count> last_arrival_{};
  /// For each class, when the link will have sent that class and all higher ones.
  std::array<std::atomic<LinkTime>, traffic_class_count> busy_until_{};
  std::array<std::atomic<LinkTime>, traffic_class_count> last_transmission_time_{};
  std::array<std::atomic<std::uint64_t>, traffic_class_count> byte_counts_{};
};

/// The links of one direction, indexed by node number and then by plane.
using AccessLinks = std::vector<std::array<AccessLink, plane_count>>;

}  // namespace ras::sim
