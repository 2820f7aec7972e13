#include "base/background_worker.hpp"

#include <csignal>

namespace ras {

BackgroundWorker::BackgroundWorker(std::size_t max_queued_jobs)
    : max_queued_jobs_(max_queued_jobs) {
  // The thread inherits a full signal mask, so that it never takes a signal meant for the event
  // loop, and a write to a closed pipe fails with EPIPE.
  sigset_t all_signals;
  sigset_t previous_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_BLOCK, &all_signals, &previous_mask);
  thread_ = std::thread([this] { run_jobs(); });
  pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
}

BackgroundWorker::~BackgroundWorker() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  has_work_.notify_all();
  thread_.join();
}

bool BackgroundWorker::try_submit(Job job) {
  {
    const std::lock_guard lock(mutex_);
    if (jobs_.size() >= max_queued_jobs_) {
      return false;
    }
    jobs_.push_back(std::move(job));
  }
  has_work_.notify_all();
  return true;
}

void BackgroundWorker::run_jobs() {
  while (true) {
    const std::uint32_t work_count = has_work_.get_count();
    std::unique_lock lock(mutex_);
    if (jobs_.empty()) {
      if (is_stopping_) {
        return;
      }
      lock.unlock();
      has_work_.wait_for_change(work_count);
      continue;
    }
    const Job job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job();
  }
}

}  // namespace ras
