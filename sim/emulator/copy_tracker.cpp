#include "sim/emulator/copy_tracker.hpp"

#include <algorithm>

#include "common/files.hpp"

namespace ras::sim {

bool CopyTracker::note_delivery(const Delivery& delivery) {
  const std::size_t hash = std::hash<std::string_view>()(as_text(delivery.packet->payload));
  Node& node = nodes_[delivery.destination];
  auto* payload = std::ranges::find(node.recent_payloads, hash, &Payload::hash);
  if (payload == node.recent_payloads.end()) {
    payload = &(node.recent_payloads[node.next_index++ % node.recent_payloads.size()] = {hash});
  }
  const bool is_repeat = delivery.due >= payload->first_due;
  payload->first_due = std::min(payload->first_due, delivery.due);
  return is_repeat;
}

}  // namespace ras::sim
