#pragma once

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

  /// LinkTime::max() if nothing is held.
  LinkTime get_release_time() const { return release_time_; }
  std::vector<Delivery> release_repeats();

 private:
  struct RecentPayloads {
    std::array<std::size_t, 16> hashes{};
    std::size_t next_index = 0;
  };

  /// Returns whether the payload is new to the node.
  bool record_payload(const Delivery& delivery);

  std::unordered_map<std::uint32_t, RecentPayloads> recent_payloads_;
  std::vector<Delivery> held_;
  LinkTime release_time_ = LinkTime::max();
};

}  // namespace ras::sim
