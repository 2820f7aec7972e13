#pragma once

#include <functional>

#include "base/background_worker.hpp"
#include "raft/storage/raft_store.hpp"

namespace ras {

/// Performs a RaftStore's writes on a thread of its own, so that no fsync blocks the event loop.
class StoreWriter {
 public:
  /// Called on the writer thread after each write, with the error message if the write failed.
  using CompletionHandler = std::function<void(std::optional<std::string> error)>;

  StoreWriter(RaftStore store, CompletionHandler handle_completion);

  /// The previous request's completion handler must have been entered.
  void submit_write(raft::WriteRequest request);

 private:
  RaftStore store_;
  CompletionHandler handle_completion_;
  /// Last, so that it is joined before the other members are destroyed.
  BackgroundWorker worker_{1};
};

}  // namespace ras
