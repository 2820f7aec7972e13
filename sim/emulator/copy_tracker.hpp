#pragma once

#include <unordered_map>

#include "sim/emulator/delivery.hpp"

namespace ras::sim {

/// Tells a node's first copy of a message from the identical ones that follow it.
class CopyTracker {
 public:
  /// Notes a delivery that has just been drawn. Returns whether an identical one is due before it.
  bool note_delivery(const Delivery& delivery);

 private:
  struct Payload {
    std::size_t hash = 0;
    LinkTime first_due = LinkTime::max();
  };

  struct Node {
    std::array<Payload, 32> recent_payloads{};
    std::size_t next_index = 0;
  };

  std::unordered_map<std::uint32_t, Node> nodes_;
};

}  // namespace ras::sim
