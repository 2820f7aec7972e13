#pragma once

// A snapshot has tens of megabytes. It travels in parts, because one copy of the whole would delay
// the host's thread by tens of milliseconds.

#include "raft/messages.hpp"

namespace ras::raft {

class SnapshotSplitter {
 public:
  /// The segment must have a snapshot.
  explicit SnapshotSplitter(LogSegment segment) : segment_(std::move(segment)) {}

  bool has_part() const { return offset_ < segment_.snapshot->size(); }
  /// The last part has the segment's entries.
  LogSegment take_part();

 private:
  LogSegment segment_;
  std::size_t offset_ = 0;
};

class SnapshotAssembler {
 public:
  /// Returns a segment that is no part as it is, and otherwise the whole one at its last part.
  std::optional<LogSegment> add_segment(LogSegment segment);

 private:
  Bytes snapshot_;
};

}  // namespace ras::raft
