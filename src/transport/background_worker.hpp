#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

namespace ras {

/// A thread that runs slow jobs, such as disk writes, in order. Its lock is never held during a
/// job, so a stalled job cannot block a caller.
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
  std::mutex mutex_;
  std::condition_variable has_work_;
  std::deque<Job> jobs_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace ras
