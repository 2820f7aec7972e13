#include "base/parallel_for.hpp"

#include <condition_variable>
#include <csignal>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

namespace ras {
namespace {

/// Sleeping takes no lock, so a starved background thread cannot block the foreground.
constexpr auto foreground_poll_interval = std::chrono::milliseconds(20);

using SteadyTime = std::chrono::steady_clock::time_point;

std::atomic<SteadyTime>& get_pause_end() {
  static std::atomic<SteadyTime> pause_end;
  return pause_end;
}

bool& get_background_flag() {
  thread_local bool is_background = false;
  return is_background;
}

class HelperPool {
 public:
  /// Only for the thread that owns the pool.
  bool is_in_use() const { return task_ != nullptr; }

  void run_task(std::size_t helper_count, const std::function<void()>& task) {
    while (helpers_.size() < helper_count) {
      start_helper();
    }
    std::unique_lock lock(mutex_);
    task_ = &task;
    unclaimed_count_ = helper_count;
    lock.unlock();
    has_task_.notify_all();
    task();
    lock.lock();
    unclaimed_count_ = 0;
    has_finished_.wait(lock, [&] { return running_count_ == 0; });
    task_ = nullptr;
  }

 private:
  /// It outlives the loop, so it must not take a signal that the process blocks only later.
  void start_helper() {
    sigset_t all_signals;
    sigset_t previous_mask;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_BLOCK, &all_signals, &previous_mask);
    const auto restore_mask = [](sigset_t* mask) { pthread_sigmask(SIG_SETMASK, mask, nullptr); };
    const std::unique_ptr<sigset_t, decltype(restore_mask)> guard(&previous_mask, restore_mask);
    helpers_.emplace_back(
        [this, is_background = get_background_flag()](const std::stop_token& stop_token) {
          get_background_flag() = is_background;
          run_helper(stop_token);
        });
  }

  void run_helper(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    while (has_task_.wait(lock, stop_token, [&] { return unclaimed_count_ > 0; })) {
      --unclaimed_count_;
      ++running_count_;
      lock.unlock();
      (*task_)();
      lock.lock();
      if (--running_count_ == 0) {
        has_finished_.notify_one();
      }
    }
  }

  std::mutex mutex_;
  std::condition_variable_any has_task_;
  std::condition_variable has_finished_;
  const std::function<void()>* task_ = nullptr;
  std::size_t unclaimed_count_ = 0;
  std::size_t running_count_ = 0;
  /// Last, so that they are joined first.
  std::vector<std::jthread> helpers_;
};

}  // namespace

ForegroundScope::ForegroundScope(std::chrono::steady_clock::duration max_duration) {
  get_pause_end() = std::chrono::steady_clock::now() + max_duration;
}

ForegroundScope::~ForegroundScope() {
  get_pause_end() = SteadyTime{};
}

void mark_background_thread() {
  get_background_flag() = true;
}

void wait_for_foreground() {
  while (get_background_flag() && std::chrono::steady_clock::now() < get_pause_end().load()) {
    std::this_thread::sleep_for(foreground_poll_interval);
  }
}

void run_with_helpers(std::size_t helper_count, const std::function<void()>& task) {
  if (helper_count > 0) {
    // A nested loop finds the pool in use.
    if (thread_local HelperPool pool; !pool.is_in_use()) {
      return pool.run_task(helper_count, task);
    }
  }
  task();
}

}  // namespace ras
