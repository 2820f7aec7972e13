#include "raft/storage/store_writer.hpp"

#include <utility>

#include "base/errors.hpp"

namespace ras {

StoreWriter::StoreWriter(RaftStore store, CompletionHandler handle_completion)
    : store_(std::move(store)), handle_completion_(std::move(handle_completion)) {}

void StoreWriter::submit_write(raft::WriteRequest request) {
  const raft::LogIndex first_index = request.first_index;
  const bool is_queued = worker_.try_submit([this, request = std::move(request)] {
    std::optional<std::string> error_message;
    try {
      store_.write_durably(request);
    } catch (const std::runtime_error& error) {
      error_message = error.what();
    }
    handle_completion_(std::move(error_message));
  });
  RAS_CHECK(is_queued, "the write before the one from index {} has not started", first_index);
}

}  // namespace ras
