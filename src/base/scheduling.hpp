#pragma once

#include <vector>

namespace ras {

/// Detectors and substations.
inline constexpr int trip_path_priority = 10;
/// A controller's main thread and its report streams. Where they share a host with the trip path,
/// a long cycle of theirs must not delay a trip.
inline constexpr int report_path_priority = 9;
inline constexpr int report_stream_priority = 8;

/// Asks the kernel to run the calling thread ahead of ordinary work, and returns whether it got
/// the real-time class (which needs CAP_SYS_NICE or RLIMIT_RTPRIO). Otherwise the thread gets
/// what any user may have: a short time slice, which preempts on wake-up from Linux 6.12.
/// Threads that it starts later are ordinary. Use it only on threads whose work is brief.
/// The priority, 1 to 99, orders real-time threads among themselves.
bool request_realtime_priority(int priority = trip_path_priority);
/// Makes the calling thread an ordinary one again.
void release_realtime_priority();
/// Adds to the calling thread's nice value, and keeps it from preempting others when it wakes.
/// Threads that it starts later inherit both.
void lower_thread_priority(int nice_increment);

/// Makes the calling thread's sleeps and timed waits end on time; the default slack is 50 us.
void minimize_timer_slack();

/// The cores in the calling thread's affinity mask; never empty.
std::vector<int> list_usable_cores();

inline std::size_t count_usable_cores() {
  return list_usable_cores().size();
}

/// Restricts the calling thread, and the threads and programs that it starts, to one core. It is
/// best effort, and makes one system call and nothing else.
void pin_to_core(int core);

}  // namespace ras
