#include "sim/emulator/copy_tracker.hpp"

#include <algorithm>

#include "base/files.hpp"
#include "scheme/protocol/envelope.hpp"
#include "scheme/protocol/frame.hpp"

namespace ras::sim {

PayloadKeys::PayloadKeys(ByteView payload) {
  // The two detectors of a site send the same notice under different headers and signatures.
  if (is_event_notice(payload)) {
    Message buffer;
    if (const EventNotice* const notice = peek_event_notice(payload, buffer)) {
      const EventId& id = notice->event.id;
      event = std::size_t{id.contingency} << 32 | id.sequence;
      event_id = id;
      has_bitmap = !notice->targets.bits.empty();
    }
    payload = split_frame(payload, Role::substation).value().get_body();
  }
  message = std::hash<std::string_view>()(as_text(payload));
}

bool CopyTracker::note_delivery(const Delivery& delivery, std::size_t key) {
  Node& node = nodes_[delivery.destination];
  auto* entry = std::ranges::find(node.recent_entries, key, &Entry::key);
  if (entry == node.recent_entries.end()) {
    entry = &(node.recent_entries[node.next_index++ % node.recent_entries.size()] = {key});
  }
  const bool is_repeat = delivery.due >= entry->first_due;
  entry->first_due = std::min(entry->first_due, delivery.due);
  return is_repeat;
}

}  // namespace ras::sim
