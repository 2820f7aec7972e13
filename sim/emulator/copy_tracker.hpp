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
  /// For a notice: a key of its event, of each earlier one that can still be in flight, and of its
  /// top-up. The reports of one event have equal keys unless they differ in their table or hold.
  std::shared_ptr<const std::vector<std::size_t>> reports;
  EventId event_id;
  bool has_bitmap = false;
};

/// Tells a node's first delivery with a key from those that follow it.
class CopyTracker {
 public:
  /// Notes a delivery that has just been drawn. Returns whether one with the same key is due at its
  /// node before it.
  bool note_delivery(const Delivery& delivery, std::size_t key);
  /// The same result for a delivery that was noted, including those that were drawn after it.
  bool is_preceded(const Delivery& delivery, std::size_t key) const;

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
