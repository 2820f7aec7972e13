#pragma once

#include "field/confirmation_queue.hpp"
#include "protocol/table_fragments.hpp"

namespace ras {

/// What a substation needs after a restart. Tables are not in it: they are fetched again.
struct SubstationJournal {
  /// Events at or below these counts are closed. They are durable before any reclose.
  OperationCounts covered_counts;
  std::vector<ConfirmationQueue::Item> unacknowledged;
  /// The latest ones, oldest first. They too are durable before any reclose.
  std::vector<Restoration> restorations;

  RAS_FIELDS(covered_counts, unacknowledged, restorations)
};

Bytes encode_journal(const SubstationJournal& journal);
/// Returns nullopt if the format version is unknown or the checksum is wrong.
std::optional<SubstationJournal> decode_journal(ByteView bytes);

}  // namespace ras
