#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "admin/client/api_client.hpp"
#include "sim/equipment/record_file.hpp"
#include "sim/runner/task_queue.hpp"

namespace ras::sim {

/// The operator client beside each controller. It follows the event stream through restarts, and
/// writes reports.jsonl and acknowledgements.jsonl.
class StreamRecorder {
 public:
  /// A failure to record is rethrown from the task queue.
  StreamRecorder(const std::vector<ApiClientOptions>& controllers,
                 const std::filesystem::path& directory, TaskQueue& tasks);

  std::size_t get_connected_count() const { return connected_count_; }

 private:
  void follow_stream(const std::stop_token& stop, const ApiClientOptions& options,
                     std::uint32_t controller);
  void record_event(const StreamEvent& event, std::uint32_t controller, TimePoint received_at);

  TaskQueue& tasks_;
  std::mutex mutex_;
  RecordFile reports_;
  RecordFile acknowledgements_;
  std::atomic<std::size_t> connected_count_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace ras::sim
