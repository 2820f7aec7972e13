#pragma once

// A clock that stops while something outside the tests withholds one of their cores. Processes that
// share it observe no such stall. journal/stall-free-clock.md has the design and its measurements.

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>

namespace ras::sim {

using Nanoseconds = std::chrono::nanoseconds;

/// Lives in a file that one writer and any number of readers map. No reader waits for the writer,
/// which can be stalled at any instruction. Times are monotonic; "host" times are the kernel's.
class SharedClock {
 public:
  explicit SharedClock(Nanoseconds host_time) : origin_(host_time) {}

  /// The clock's reading. read_host_time is called once.
  Nanoseconds read_time(auto read_host_time) const {
    // In this order, a reader that is stalled in between returns no more than the old limit.
    const Segment segment = segment_;
    return apply_segment(segment, read_host_time());
  }

  /// The reading that the clock had at a past host_time.
  Nanoseconds convert_host_time(Nanoseconds host_time) const {
    Nanoseconds time = apply_segment(segment_, host_time);
    const std::size_t count = stop_count_;
    for (std::size_t age = 1; age <= std::min(count, stops_.size()); ++age) {
      const Segment stop = stops_[(count - age) % stops_.size()];
      if (time >= origin_ + stop.limit) {
        break;
      }
      time = apply_segment(stop, host_time);
    }
    return time;
  }

  /// The clock stops at this time, unless set_limit raises it first.
  Nanoseconds get_limit() const { return origin_ + segment_.load().limit; }

  /// If the clock has stopped, it resumes from the old limit at host_time. A lower limit than the
  /// old one is ignored.
  void set_limit(Nanoseconds limit, Nanoseconds host_time) {
    Segment segment = segment_;
    if (const Ticks overrun = to_ticks(host_time - segment.stopped_time - segment.limit);
        overrun > Ticks(0)) {
      if (stop_count_ == 0 ||
          stops_[(stop_count_ - 1) % stops_.size()].load().limit != segment.limit) {
        stops_[stop_count_ % stops_.size()] = segment;
        ++stop_count_;
      }
      segment.stopped_time += overrun;
    }
    segment.limit = std::max(segment.limit, to_ticks(limit));
    segment_ = segment;
  }

  /// The host's wall time minus its monotonic time.
  std::atomic<Nanoseconds> wall_offset{};

 private:
  /// Two of them fit one atomic word, and last five days.
  using Ticks = std::chrono::duration<std::uint32_t, std::ratio<1, 10'000>>;

  /// The clock reads the host's time less stopped_time, but at most origin_ + limit.
  struct alignas(std::uint64_t) Segment {
    Ticks stopped_time{};
    Ticks limit{};
  };
  static_assert(std::atomic<Segment>::is_always_lock_free);

  Ticks to_ticks(Nanoseconds time) const {
    return std::chrono::floor<Ticks>(std::clamp<Nanoseconds>(time - origin_, {}, Ticks::max()));
  }

  Nanoseconds apply_segment(Segment segment, Nanoseconds host_time) const {
    return std::min<Nanoseconds>(host_time - segment.stopped_time, origin_ + segment.limit);
  }

  Nanoseconds origin_;
  std::atomic<Segment> segment_;
  /// A ring of the segments that have reached their limit.
  std::array<std::atomic<Segment>, 1 << 16> stops_;
  std::atomic<std::size_t> stop_count_;
};

}  // namespace ras::sim
