#pragma once

#include <deque>
#include <unordered_map>

#include "sim/emulator/delivery_queue.hpp"

namespace ras::sim {

/// Holds back copies of datagrams that a field node has already been sent, byte for byte.
///
/// An event reaches each node 20 times, and each wake-up of a cold process costs this host about
/// 50 us, which a node on its own computer would not notice. Such a copy tells the node nothing,
/// so delivering it later, together with others, changes no trip.
class RepeatBatcher {
 public:
  /// Keeps the deliveries that repeat an earlier one, and leaves the others in the vector.
  void hold_repeats(std::vector<Delivery>& deliveries);

  /// When the next node's repeats must be sent; LinkTime::max() if nothing is held.
  LinkTime get_release_time() const;
  /// Moves that node's repeats to the vector, along with those of the next few nodes.
  void release_repeats(std::vector<Delivery>& deliveries);

 private:
  struct RecentPayloads {
    std::array<std::size_t, 16> hashes{};
    std::size_t next_index = 0;
    std::vector<Delivery> held;
  };

  /// Returns whether the payload is new to the node.
  bool record_payload(const Delivery& delivery);

  std::unordered_map<std::uint32_t, RecentPayloads> recent_payloads_;
  /// The nodes that have repeats held, with their release times, earliest first.
  std::deque<std::pair<LinkTime, std::uint32_t>> releases_;
};

}  // namespace ras::sim
