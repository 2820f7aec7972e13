#include "storage/store_writer.hpp"

#include <utility>

#include "common/errors.hpp"

namespace ras {

StoreWriter::StoreWriter(RaftStore store, CompletionHandler handle_completion)
    : store_(std::move(store)),
      handle_completion_(std::move(handle_completion)),
      thread_([this](const std::stop_token& stop) { run_writes(stop); }) {}

void StoreWriter::submit_write(raft::WriteRequest request) {
  const std::lock_guard lock(mutex_);
  RAS_CHECK(!request_, "the write from index {} has not started", request_->first_index);
  request_ = std::move(request);
  request_submitted_.notify_one();
}

void StoreWriter::run_writes(const std::stop_token& stop) {
  while (true) {
    std::unique_lock lock(mutex_);
    if (!request_submitted_.wait(lock, stop, [&] { return request_.has_value(); })) {
      return;
    }
    const raft::WriteRequest request = *std::exchange(request_, std::nullopt);
    lock.unlock();
    std::optional<std::string> error_message;
    try {
      store_.write_durably(request);
    } catch (const std::runtime_error& error) {
      error_message = error.what();
    }
    handle_completion_(std::move(error_message));
  }
}

}  // namespace ras
