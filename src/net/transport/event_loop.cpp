#include "net/transport/event_loop.hpp"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/signalfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <limits>
#include <span>

namespace ras {
namespace {

constexpr int lowest_priority = std::numeric_limits<int>::max();

sigset_t make_signal_set(std::initializer_list<int> signals) {
  sigset_t set;
  sigemptyset(&set);
  for (const int signal : signals) {
    sigaddset(&set, signal);
  }
  return set;
}

}  // namespace

void block_signals(std::initializer_list<int> signals) {
  const sigset_t set = make_signal_set(signals);
  pthread_sigmask(SIG_BLOCK, &set, nullptr);
}

EventLoop::EventLoop()
    : epoll_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      timer_(check_system_call(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "timerfd_create")),
      wake_event_(check_system_call(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")) {
  // Both are edge-triggered, so neither needs a read() after it fires.
  add_watch(timer_.get(), EPOLLIN | EPOLLET, lowest_priority,
            [this] { armed_deadline_ = Duration::max(); });
  add_watch(wake_event_.get(), EPOLLIN | EPOLLET, lowest_priority, [] {});
}

void EventLoop::watch(int descriptor, int priority, Handler handler) {
  add_watch(descriptor, EPOLLIN, priority, std::move(handler));
}

void EventLoop::add_watch(int descriptor, std::uint32_t events, int priority, Handler handler) {
  auto added = std::make_unique<Watch>(Watch{descriptor, priority, std::move(handler)});
  epoll_event event{events, {.ptr = added.get()}};
  check_system_call(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
  watches_.push_back(std::move(added));
}

void EventLoop::unwatch(int descriptor) {
  check_system_call(epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr), "epoll_ctl");
  // The current run_once may still point to the watch, so the next one frees it.
  for (const auto& existing : watches_) {
    if (existing->descriptor == descriptor) {
      existing->descriptor = -1;
    }
  }
  has_removed_watches_ = true;
}

void EventLoop::watch_signals(std::initializer_list<int> signals,
                              std::function<void(int)> handler) {
  block_signals(signals);
  const sigset_t set = make_signal_set(signals);
  signals_ =
      FileDescriptor(check_system_call(signalfd(-1, &set, SFD_NONBLOCK | SFD_CLOEXEC), "signalfd"));
  watch(signals_.get(), lowest_priority, [this, handler = std::move(handler)] {
    signalfd_siginfo information{};
    if (read(signals_.get(), &information, sizeof information) > 0) {
      signal_sender_pid_ = information.ssi_pid;
      handler(static_cast<int>(information.ssi_signo));
    }
  });
}

// A timerfd has no slack, whereas an epoll timeout may end 0.1% late. Setting it costs a system
// call, so a timer that is armed for an earlier time is left to cause one early return.
void EventLoop::arm_timer(Duration deadline) {
  if (deadline >= armed_deadline_) {
    return;
  }
  const itimerspec setting{.it_value = {deadline / 1s, (deadline % 1s).count() * 1000}};
  check_system_call(timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr),
                    "timerfd_settime");
  armed_deadline_ = deadline;
}

bool EventLoop::run_once(Duration deadline) {
  ++iteration_count_;
  if (std::exchange(has_removed_watches_, false)) {
    std::erase_if(watches_, [](const auto& existing) { return existing->descriptor < 0; });
  }
  const bool is_due = deadline <= read_monotonic_clock();
  if (!is_due) {
    arm_timer(deadline);
  }
  std::array<epoll_event, 64> events;
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), is_due ? 0 : -1);
  if (count < 0 && errno == EINTR) {
    return true;
  }
  const std::span ready(events.data(), check_system_call(count, "epoll_wait"));
  const auto get_watch = [](const epoll_event& event) {
    return static_cast<Watch*>(event.data.ptr);
  };
  std::ranges::sort(ready, {},
                    [&](const epoll_event& event) { return get_watch(event)->priority; });
  for (const epoll_event& event : ready) {
    if (get_watch(event)->descriptor >= 0) {
      get_watch(event)->handler();
    }
  }
  return count > 0;
}

void EventLoop::wake() {
  eventfd_write(wake_event_.get(), 1);
}

void EventLoop::stop() {
  is_stopped_ = true;
  wake();
}

}  // namespace ras
