// Ends sleeps and timeouts by the attached clock. A timerfd and an epoll timeout can expire early;
// their users here read the clock afterwards.

#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/select.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <cerrno>
#include <cstdarg>

#include "sim/shim/stall_free_clock/attached_clock.hpp"

namespace {

using namespace std::chrono_literals;
using ras::sim::attached_clock;
using ras::sim::Nanoseconds;
using ras::sim::read_attached_time;
using ras::sim::to_kernel_time;
using ras::sim::to_nanoseconds;

/// While the clock is stopped, a nearly expired wait must not spin.
constexpr Nanoseconds min_stopped_timeout = 500us;

/// A timerfd and a condition variable do not reveal their clock. No uptime nears the wall time.
Nanoseconds get_epoch_offset(const timespec& deadline) {
  const Nanoseconds wall_offset = attached_clock.load()->wall_offset;
  return to_nanoseconds(deadline) > wall_offset ? wall_offset : 0ns;
}

Nanoseconds compute_host_timeout(Nanoseconds deadline) {
  const Nanoseconds now = read_attached_time();
  if (deadline <= now) {
    return 0ns;
  }
  const bool is_stopped = now >= attached_clock.load()->get_limit();
  return std::max(deadline - now, is_stopped ? min_stopped_timeout : 0ns);
}

timespec compute_host_deadline(const timespec& deadline) {
  const Nanoseconds offset = get_epoch_offset(deadline);
  // In this order, a stall between the two readings makes the result early, and never late.
  const Nanoseconds host_time = ras::sim::read_host_time();
  return to_kernel_time(host_time + compute_host_timeout(to_nanoseconds(deadline) - offset) +
                        offset);
}

/// Repeats wait(host_deadline), which returns whether it has timed out, until the deadline.
void wait_until(timespec deadline, auto wait) {
  while (wait(compute_host_deadline(deadline)) &&
         read_attached_time() + get_epoch_offset(deadline) < to_nanoseconds(deadline)) {
  }
}

/// Repeats wait(host_timeout) likewise. Returns the unused part of the timeout.
Nanoseconds wait_for(Nanoseconds timeout, auto wait) {
  const Nanoseconds deadline = read_attached_time() + timeout;
  while (wait(to_kernel_time(compute_host_timeout(deadline))) && read_attached_time() < deadline) {
  }
  return std::max(deadline - read_attached_time(), 0ns);
}

/// For a function that takes a deadline and returns an error number.
int call_with_deadline(const timespec* deadline, auto call) {
  if (attached_clock == nullptr || deadline == nullptr) {
    return call(deadline);
  }
  int error = 0;
  wait_until(*deadline, [&](timespec time) { return (error = call(&time)) == ETIMEDOUT; });
  return error;
}

/// For one that returns -1 and sets errno.
auto call_with_deadline_and_errno(const timespec* deadline, auto call) {
  decltype(call(deadline)) result = 0;
  call_with_deadline(deadline,
                     [&](const timespec* time) { return (result = call(time)) < 0 ? errno : 0; });
  return result;
}

}  // namespace

extern "C" {

int clock_nanosleep(clockid_t clock, int flags, const timespec* time, timespec* remainder) {
  const auto next = RAS_NEXT(clock_nanosleep);
  if (attached_clock == nullptr || (clock != CLOCK_MONOTONIC && clock != CLOCK_REALTIME)) {
    return next(clock, flags, time, remainder);
  }
  int error = 0;
  const auto sleep = [&](timespec end) { return (error = next(clock, flags, &end, nullptr)) == 0; };
  if ((flags & TIMER_ABSTIME) != 0) {
    wait_until(*time, sleep);
  } else if (const Nanoseconds unused = wait_for(to_nanoseconds(*time), sleep);
             remainder != nullptr) {
    *remainder = to_kernel_time(unused);
  }
  return error;
}

int nanosleep(const timespec* duration, timespec* remainder) {
  const int error = clock_nanosleep(CLOCK_MONOTONIC, 0, duration, remainder);
  errno = error != 0 ? error : errno;
  return error != 0 ? -1 : 0;
}

int ppoll(pollfd* descriptors, nfds_t count, const timespec* timeout, const sigset_t* signals) {
  const auto next = RAS_NEXT(ppoll);
  if (attached_clock == nullptr || timeout == nullptr) {
    return next(descriptors, count, timeout, signals);
  }
  int result = 0;
  wait_for(to_nanoseconds(*timeout),
           [&](timespec time) { return (result = next(descriptors, count, &time, signals)) == 0; });
  return result;
}

int poll(pollfd* descriptors, nfds_t count, int timeout_ms) {
  const timespec timeout = to_kernel_time(1ms * timeout_ms);
  return ppoll(descriptors, count, timeout_ms < 0 ? nullptr : &timeout, nullptr);
}

int select(int count, fd_set* readable, fd_set* writable, fd_set* failed, timeval* timeout) {
  if (attached_clock == nullptr || timeout == nullptr || count > FD_SETSIZE) {
    return RAS_NEXT(select)(count, readable, writable, failed, timeout);
  }
  // A call that times out clears the sets.
  const std::array sets{readable, writable, failed};
  std::array<fd_set, sets.size()> requested{};
  for (std::size_t index = 0; index < sets.size(); ++index) {
    requested[index] = sets[index] != nullptr ? *sets[index] : fd_set{};
  }
  int result = 0;
  const Nanoseconds unused =
      wait_for(to_nanoseconds({timeout->tv_sec, timeout->tv_usec * 1000}), [&](timespec time) {
        for (std::size_t index = 0; index < sets.size(); ++index) {
          if (sets[index] != nullptr) {
            *sets[index] = requested[index];
          }
        }
        return (result = pselect(count, readable, writable, failed, &time, nullptr)) == 0;
      });
  *timeout = {unused / 1s, unused % 1s / 1us};
  return result;
}

int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const timespec* deadline) {
  return call_with_deadline(deadline, [&](const timespec* time) {
    return RAS_NEXT(pthread_cond_clockwait)(condition, mutex, clock, time);
  });
}

int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex,
                           const timespec* deadline) {
  return call_with_deadline(deadline, [&](const timespec* time) {
    return RAS_NEXT(pthread_cond_timedwait)(condition, mutex, time);
  });
}

int sem_clockwait(sem_t* semaphore, clockid_t clock, const timespec* deadline) {
  return call_with_deadline_and_errno(deadline, [&](const timespec* time) {
    return RAS_NEXT(sem_clockwait)(semaphore, clock, time);
  });
}

int sem_timedwait(sem_t* semaphore, const timespec* deadline) {
  return sem_clockwait(semaphore, CLOCK_REALTIME, deadline);
}

int timerfd_settime(int descriptor, int flags, const itimerspec* setting,
                    itimerspec* old_setting) noexcept {
  itimerspec host_setting = *setting;
  if (attached_clock != nullptr && (flags & TFD_TIMER_ABSTIME) != 0 &&
      to_nanoseconds(setting->it_value) != 0ns) {
    host_setting.it_value = compute_host_deadline(setting->it_value);
  }
  return RAS_NEXT(timerfd_settime)(descriptor, flags, &host_setting, old_setting);
}

/// std::future, EventCount and the simulated relays wait on a futex.
long syscall(long number, ...) noexcept {
  std::array<void*, 6> arguments{};
  va_list list;
  va_start(list, number);
  for (void*& argument : arguments) {
    argument = va_arg(list, void*);
  }
  va_end(list);
  const auto call = [&](const void* fourth) {
    return RAS_NEXT(syscall)(number, arguments[0], arguments[1], arguments[2], fourth, arguments[4],
                             arguments[5]);
  };
  const auto operation = static_cast<int>(reinterpret_cast<std::intptr_t>(arguments[1]));
  const auto* const time = static_cast<const timespec*>(arguments[3]);
  const bool is_timed_futex = attached_clock != nullptr && number == SYS_futex && time != nullptr;
  if (is_timed_futex && (operation & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET) {
    return call_with_deadline_and_errno(time, call);
  }
  if (is_timed_futex && (operation & FUTEX_CMD_MASK) == FUTEX_WAIT) {
    long result = 0;
    wait_for(to_nanoseconds(*time),
             [&](timespec timeout) { return (result = call(&timeout)) < 0 && errno == ETIMEDOUT; });
    return result;
  }
  return call(arguments[3]);
}

}  // extern "C"
