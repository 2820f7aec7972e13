#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <vector>

#include "base/realtime_sync.hpp"
#include "net/transport/event_loop.hpp"

namespace ras {

/// Passes calls from other threads to the thread of an event loop. Its size is bounded by its
/// users: each has one call outstanding at most.
class Mailbox {
 public:
  explicit Mailbox(EventLoop& loop) : loop_(loop) {}

  void post(std::function<void()> call) {
    {
      const std::scoped_lock lock(mutex_);
      calls_.push_back(std::move(call));
    }
    has_calls_ = true;
    loop_.wake();
  }

  /// Call on the loop's thread.
  void run_calls() {
    if (!has_calls_.exchange(false)) {
      return;
    }
    std::vector<std::function<void()>> calls;
    {
      const std::scoped_lock lock(mutex_);
      calls.swap(calls_);
    }
    for (const auto& call : calls) {
      call();
    }
  }

 private:
  EventLoop& loop_;
  InheritingMutex mutex_;
  std::vector<std::function<void()>> calls_;
  std::atomic<bool> has_calls_ = false;
};

}  // namespace ras
