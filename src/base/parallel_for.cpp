#include "base/parallel_for.hpp"

#include <condition_variable>
#include <csignal>
#include <memory>
#include <mutex>
#include <thread>
#include <utility>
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

/// Threads that belong to one caller. A loop inside one of its tasks shares them.
class HelperPool {
 public:
  HelperPool() = default;
  HelperPool(const HelperPool&) = delete;
  HelperPool& operator=(const HelperPool&) = delete;
  ~HelperPool() {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
    has_task_.notify_all();
  }

  /// That of the task which the calling thread is running, or else its own.
  static HelperPool& get_current_pool() {
    thread_local HelperPool own_pool;
    return get_current_task() != nullptr ? *get_current_task()->pool : own_pool;
  }

  void run_task(std::size_t helper_count, const std::function<void()>& function) {
    Task task{this, get_current_task(), &function, helper_count};
    std::unique_lock lock(mutex_);
    while (helpers_.size() < helper_count) {
      start_helper();
    }
    open_tasks_.push_back(&task);
    has_task_.notify_all();
    if (task.parent != nullptr) {
      has_progress_.notify_all();
    }
    join_task(task, lock);
    // Any other task than a nested one could delay the return.
    while (task.running_count > 0) {
      const auto nested = std::ranges::find_if(
          open_tasks_, [&](const Task* other) { return other->is_nested_in(task); });
      if (nested != open_tasks_.end()) {
        claim_task(**nested, lock);
      } else {
        has_progress_.wait(lock);
      }
    }
  }

 private:
  struct Task {
    HelperPool* pool = nullptr;
    const Task* parent = nullptr;
    const std::function<void()>* function = nullptr;
    std::size_t unclaimed_count = 0;
    std::size_t running_count = 0;

    bool is_nested_in(const Task& other) const {
      return parent != nullptr && (parent == &other || parent->is_nested_in(other));
    }
  };

  static const Task*& get_current_task() {
    thread_local const Task* task = nullptr;
    return task;
  }

  void claim_task(Task& task, std::unique_lock<std::mutex>& lock) {
    if (--task.unclaimed_count == 0) {
      std::erase(open_tasks_, &task);
    }
    join_task(task, lock);
  }

  void join_task(Task& task, std::unique_lock<std::mutex>& lock) {
    ++task.running_count;
    lock.unlock();
    const Task* const outer_task = std::exchange(get_current_task(), &task);
    (*task.function)();
    get_current_task() = outer_task;
    lock.lock();
    std::erase(open_tasks_, &task);
    if (--task.running_count == 0) {
      has_progress_.notify_all();
    }
  }

  /// It outlives the loop, so it must not take a signal that the process blocks only later.
  void start_helper() {
    sigset_t all_signals;
    sigset_t previous_mask;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_BLOCK, &all_signals, &previous_mask);
    const auto restore_mask = [](sigset_t* mask) { pthread_sigmask(SIG_SETMASK, mask, nullptr); };
    const std::unique_ptr<sigset_t, decltype(restore_mask)> guard(&previous_mask, restore_mask);
    helpers_.emplace_back([this, is_background = get_background_flag()] {
      get_background_flag() = is_background;
      std::unique_lock lock(mutex_);
      while (!is_stopping_) {
        if (open_tasks_.empty()) {
          has_task_.wait(lock);
        } else {
          claim_task(*open_tasks_.front(), lock);
        }
      }
    });
  }

  std::mutex mutex_;
  std::condition_variable has_task_;
  /// A task has finished, or a nested one has opened.
  std::condition_variable has_progress_;
  /// Those that a helper may still join, the outermost first.
  std::vector<Task*> open_tasks_;
  bool is_stopping_ = false;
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
  if (helper_count == 0) {
    return task();
  }
  HelperPool::get_current_pool().run_task(helper_count, task);
}

void run_concurrently(std::size_t thread_count,
                      std::initializer_list<std::function<void()>> functions) {
  run_parallel_for(functions.size(), thread_count,
                   [&](std::size_t index) { std::data(functions)[index](); });
}

}  // namespace ras
