#include "raft/snapshot_parts.hpp"

#include <utility>

namespace ras::raft {
namespace {

constexpr std::size_t part_size = std::size_t{256} << 10;

}  // namespace

LogSegment SnapshotSplitter::take_part() {
  const ByteView remainder = ByteView(*segment_.snapshot).subspan(offset_);
  const ByteView data = remainder.first(std::min(remainder.size(), part_size));
  LogSegment part{segment_.request_id, segment_.term, segment_.source_last, segment_.previous,
                  std::make_shared<Bytes>(data.begin(), data.end())};
  part.snapshot_size = segment_.snapshot->size();
  part.snapshot_offset = std::exchange(offset_, offset_ + data.size());
  if (!has_part()) {
    part.entries = std::move(segment_.entries);
  }
  return part;
}

std::optional<LogSegment> SnapshotAssembler::add_segment(LogSegment segment) {
  // The stream is in order, and a sender that abandons a snapshot starts the next at offset 0.
  if (segment.snapshot_offset == 0) {
    snapshot_ = Bytes();
  }
  if (segment.snapshot_size == 0) {
    return segment;
  }
  if (!segment.snapshot || segment.snapshot_size > max_snapshot_size ||
      segment.snapshot_offset != snapshot_.size() ||
      snapshot_.size() + segment.snapshot->size() > segment.snapshot_size) {
    snapshot_ = Bytes();
    return std::nullopt;
  }
  snapshot_.reserve(segment.snapshot_size);
  snapshot_.insert(snapshot_.end(), segment.snapshot->begin(), segment.snapshot->end());
  if (snapshot_.size() < segment.snapshot_size) {
    return std::nullopt;
  }
  *segment.snapshot = std::exchange(snapshot_, {});
  return segment;
}

}  // namespace ras::raft
