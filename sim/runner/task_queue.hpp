#pragma once

#include <functional>
#include <mutex>
#include <vector>

#include "net/transport/event_loop.hpp"

namespace ras::sim {

/// Passes work from any thread to the thread of an event loop, which owns the run's state.
class TaskQueue {
 public:
  explicit TaskQueue(EventLoop& loop) : loop_(loop) {}

  void post(std::function<void()> task) {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
    loop_.wake();
  }

  /// Call it in a catch block: run_tasks rethrows the exception.
  void post_exception() {
    post([error = std::current_exception()] { std::rethrow_exception(error); });
  }

  void run_tasks() {
    std::vector<std::function<void()>> tasks;
    {
      const std::lock_guard lock(mutex_);
      tasks.swap(tasks_);
    }
    for (const auto& task : tasks) {
      task();
    }
  }

 private:
  EventLoop& loop_;
  std::mutex mutex_;
  std::vector<std::function<void()>> tasks_;
};

}  // namespace ras::sim
