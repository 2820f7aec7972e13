#pragma once

#include <deque>
#include <set>

#include "base/codec.hpp"
#include "raft/node.hpp"

namespace ras {

/// The records that this leader has proposed, and that are not committed yet.
///
/// Its entries stay in its log for as long as it leads, so it proposes none of them again. Repeats
/// would lengthen the log that is waiting for replication, and so cause further repeats.
class UncommittedRecords {
 public:
  /// Returns false if the record is among them already.
  template <typename Record>
  bool try_add(const Record& record) {
    return try_add_encoded(encode(record));
  }
  /// Forgets those that have been committed. Call it after the proposals have reached the log.
  void release_committed(const raft::Status& consensus);

 private:
  struct Batch {
    /// At or after the entries that have the records.
    raft::LogIndex index = 0;
    std::vector<std::set<Bytes>::iterator> records;
  };

  bool try_add_encoded(Bytes record);

  std::set<Bytes> records_;
  /// Those that were added since the last release_committed.
  Batch newest_;
  std::deque<Batch> batches_;
};

}  // namespace ras
