#include "sim/deterministic/shared_decoder.hpp"

#include "scheme/protocol/timing.hpp"

namespace ras::sim::deterministic {

void SharedDecoder::decode_table(TableDecoding& decoding, TimePoint now) {
  const auto is_same_fragment = [](const TableFragment& first, const TableFragment& second) {
    return first.manifest.root == second.manifest.root && first.leaf_index == second.leaf_index;
  };
  const std::pair key(decoding.fragments->front().manifest.table, decoding.zone);
  if (const auto entry = entries_.find(key);
      entry != entries_.end() && std::ranges::equal(*entry->second.decoding.fragments,
                                                    *decoding.fragments, is_same_fragment)) {
    decoding = entry->second.decoding;
    return;
  }
  decoding.decode_table();
  std::erase_if(entries_, [&](const auto& entry) {
    return now - entry.second.decoded_at > 2 * timing::table_period;
  });
  entries_.insert_or_assign(key, Entry{decoding, now});
}

}  // namespace ras::sim::deterministic
