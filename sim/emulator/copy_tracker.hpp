#pragma once

#include <optional>
#include <unordered_map>

#include "sim/emulator/delivery.hpp"

namespace ras::sim {

/// What a protection datagram has in common with others.
struct PayloadKeys {
  explicit PayloadKeys(ByteView payload);

  /// Equal for the datagrams that carry the same message.
  std::size_t message = 0;
  /// Equal for the notices of one event; absent for any other message.
  std::optional<std::size_t> event;
  EventId event_id;
  bool has_bitmap = false;
};

/// Tells a node's first delivery with a key from those that follow it.
class CopyTracker {
 public:
  /// Notes a delivery that has just been drawn. Returns whether one with the same key is due at its
  /// node before it.
  bool note_delivery(const Delivery& delivery, std::size_t key);

 private:
  struct Entry {
    std::size_t key = 0;
    LinkTime first_due = LinkTime::max();
  };

  struct Node {
    std::array<Entry, 32> recent_entries{};
    std::size_t next_index = 0;
  };

  std::unordered_map<std::uint32_t, Node> nodes_;
};

}  // namespace ras::sim
