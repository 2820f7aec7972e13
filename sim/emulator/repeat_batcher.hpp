#pragma once

#include <deque>
#include <unordered_map>

#include "sim/emulator/delivery.hpp"

namespace ras::sim {

/// Holds back copies of datagrams that a field node has already been sent, byte for byte.
///
/// An event reaches each node 20 times, and each wake-up of a cold process costs this host about
/// 50 us, which a node on its own computer would not notice. Such a copy tells the node nothing,
/// so delivering it later, together with others, changes no trip.
class RepeatBatcher {
 public:
  /// Notes a delivery that has just been drawn. Returns the batch period if an identical copy is
  /// due before it, and otherwise 0.
  Duration schedule(const Delivery& delivery);
  /// Takes a due delivery if the node has been sent an identical copy.
  bool try_hold(Delivery& delivery);

  /// When the next node's repeats must be sent; LinkTime::max() if nothing is held.
  LinkTime get_release_time() const;
  /// Moves that node's repeats to the vector, along with those of the next few nodes.
  void release_repeats(std::vector<Delivery>& deliveries);

 private:
  struct Payload {
    std::size_t hash = 0;
    LinkTime first_due = LinkTime::max();
    bool is_sent = false;
  };

  struct Node {
    std::array<Payload, 32> recent_payloads{};
    std::size_t next_index = 0;
    std::vector<Delivery> held;
  };

  /// Returns nullptr if the delivery is exempt from batching.
  Payload* find_or_add_payload(const Delivery& delivery);

  std::unordered_map<std::uint32_t, Node> nodes_;
  /// The nodes that have repeats held, with their release times, earliest first.
  std::deque<std::pair<LinkTime, std::uint32_t>> releases_;
};

}  // namespace ras::sim
