#pragma once

#include "controller/state/retention.hpp"

namespace ras {

struct ArchiveRequest {
  ExpiredBatches batches;
  /// Gives the names of the records' elements.
  History history;
};

/// Holds the records that have left the history until the host has archived them. They are durable
/// meanwhile: a replay of the log expires them again, and each snapshot includes get_batches.
class ArchiveQueue {
 public:
  void add_batches(ExpiredBatches batches) { batches_.merge(batches); }
  const ExpiredBatches& get_batches() const { return batches_; }

  /// At most one request is outstanding.
  std::optional<ArchiveRequest> take_request(const History& history, Duration monotonic);
  void handle_result(bool is_durable, Duration monotonic);
  bool has_failed() const { return retry_at_.has_value(); }

 private:
  ExpiredBatches batches_;
  /// The keys of the outstanding request.
  std::vector<std::uint64_t> requested_indices_;
  std::optional<Duration> retry_at_;
};

}  // namespace ras
