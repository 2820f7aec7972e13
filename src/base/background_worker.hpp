#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "base/realtime_sync.hpp"

namespace ras {

/// A thread that runs slow jobs, such as disk writes, in order. Its lock is never held during a
/// job, so neither a stalled job nor a starved thread can block a caller.
class BackgroundWorker {
 public:
  /// A job must not throw.
  using Job = std::function<void()>;

  explicit BackgroundWorker(std::size_t max_queued_jobs);
  /// Runs the queued jobs first.
  ~BackgroundWorker();

  /// Returns false, and drops the job, if the queue is full. Any thread may call it.
  [[nodiscard]] bool try_submit(Job job);

 private:
  void run_jobs();

  const std::size_t max_queued_jobs_;
  InheritingMutex mutex_;
  EventCount has_work_;
  std::deque<Job> jobs_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace ras
