#pragma once

#include <atomic>
#include <functional>
#include <initializer_list>
#include <memory>
#include <vector>

#include "base/file_descriptor.hpp"
#include "base/time.hpp"

namespace ras {

/// Blocks the signals in the calling thread and in the threads that it starts later. Call it
/// first in main, so that EventLoop::watch_signals is their only receiver.
void block_signals(std::initializer_list<int> signals);

/// One thread's epoll loop. The owner keeps the timers:
///
///     while (!loop.is_stopped()) {
///       loop.run_once(next_deadline);
///       next_deadline = handle_timers(read_monotonic_clock());
///     }
///
/// Only wake, stop and get_iteration_count may be called from another thread.
class EventLoop {
 public:
  using Handler = std::function<void()>;

  EventLoop();

  /// Calls the handler in each run_once that finds the descriptor readable, lowest priority value
  /// first. A handler reads one bounded batch and leaves the rest for the next run_once.
  void watch(int descriptor, int priority, Handler handler);
  /// May be called from any handler. Call it before closing the descriptor.
  void unwatch(int descriptor);
  /// Blocks the signals and passes each one that arrives to the handler. Call it at most once.
  void watch_signals(std::initializer_list<int> signals, std::function<void(int)> handler);
  /// The process that sent the latest signal; 0 for the kernel or another PID namespace.
  std::uint32_t get_signal_sender_pid() const { return signal_sender_pid_; }

  /// Waits until a descriptor is readable, wake is called or read_monotonic_clock() reaches the
  /// deadline, then runs the handlers. It may return early. Duration::max() is no deadline.
  /// Returns false if nothing was ready.
  bool run_once(Duration deadline = Duration::max());

  /// Makes the current or next run_once return.
  void wake();
  void stop();
  bool is_stopped() const { return is_stopped_; }
  std::uint64_t get_iteration_count() const { return iteration_count_; }

 private:
  struct Watch {
    int descriptor = -1;
    int priority = 0;
    Handler handler;
  };

  void add_watch(int descriptor, std::uint32_t events, int priority, Handler handler);
  void arm_timer(Duration deadline);

  FileDescriptor epoll_;
  FileDescriptor timer_;
  FileDescriptor wake_event_;
  FileDescriptor signals_;
  std::uint32_t signal_sender_pid_ = 0;
  std::vector<std::unique_ptr<Watch>> watches_;
  bool has_removed_watches_ = false;
  Duration armed_deadline_ = Duration::max();
  std::atomic<bool> is_stopped_ = false;
  std::atomic<std::uint64_t> iteration_count_ = 0;
};

}  // namespace ras
