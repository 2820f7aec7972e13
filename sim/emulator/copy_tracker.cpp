#include "sim/emulator/copy_tracker.hpp"

#include <algorithm>

#include "common/files.hpp"
#include "protocol/frame.hpp"

namespace ras::sim {

bool CopyTracker::note_delivery(const Delivery& delivery) {
  // The two detectors of a site send the same notice under different headers and signatures.
  const ByteView bytes = delivery.packet->payload;
  const auto frame = split_frame(bytes, Role::substation);
  const bool is_notice = frame && frame->type == event_notice_type;
  const std::size_t hash =
      std::hash<std::string_view>()(as_text(is_notice ? frame->get_body() : bytes));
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
