#include "sim/emulator/copy_tracker.hpp"

#include <algorithm>

#include "base/files.hpp"
#include "scheme/protocol/envelope.hpp"
#include "scheme/protocol/frame.hpp"
#include "scheme/protocol/timing.hpp"
#include "sim/emulator/random_bits.hpp"

namespace ras::sim {
namespace {

std::size_t compute_report_key(const EventRecord& report, bool has_episode) {
  std::size_t key = 0;
  for (const std::uint64_t part : std::initializer_list<std::uint64_t>{
           report.id.contingency, report.id.sequence, report.table.version,
           static_cast<std::uint64_t>(report.hold.count()), has_episode}) {
    key = mix_bits(key ^ part);
  }
  return key;
}

std::vector<std::size_t> list_report_keys(const EventNotice& notice) {
  // A substation can need the copy with the earlier events, although one without them precedes it.
  std::vector keys = {compute_report_key(notice.event, !notice.episode.empty())};
  for (const EventRecord& earlier : notice.episode) {
    if (earlier.detected_at + timing::arrival_bound > notice.event.detected_at) {
      keys.push_back(compute_report_key(earlier, true));
    }
  }
  if (notice.targets.has_top_up) {
    keys.push_back(keys.front() ^ std::hash<std::string_view>()(as_text(notice.targets.bits)));
  }
  return keys;
}

}  // namespace

PayloadKeys::PayloadKeys(ByteView payload) {
  // The two detectors of a site send the same notice under different headers and signatures.
  if (is_event_notice(payload)) {
    Message buffer;
    if (const EventNotice* const notice = peek_event_notice(payload, buffer)) {
      reports = std::make_shared<const std::vector<std::size_t>>(list_report_keys(*notice));
      event_id = notice->event.id;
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

bool CopyTracker::is_preceded(const Delivery& delivery, std::size_t key) const {
  const auto& entries = nodes_.at(delivery.destination).recent_entries;
  const auto* const entry = std::ranges::find(entries, key, &Entry::key);
  return entry != entries.end() && entry->first_due < delivery.due;
}

}  // namespace ras::sim
