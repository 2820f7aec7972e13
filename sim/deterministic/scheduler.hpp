#pragma once

#include <functional>
#include <queue>
#include <vector>

#include "base/time.hpp"

namespace ras::sim::deterministic {

using Action = std::function<void()>;

/// A multiple of the table period, so that a log's times show the position in the slot.
inline constexpr TimePoint simulation_start{1'800'000'000s};

/// Virtual time. Actions that are due at the same time run in the order of scheduling.
class Scheduler {
 public:
  TimePoint get_time() const { return now_; }

  /// A time in the past means now.
  void schedule_at(TimePoint time, Action action);
  void schedule_after(Duration delay, Action action) {
    schedule_at(now_ + delay, std::move(action));
  }
  void run_until(TimePoint end);

 private:
  /// The heap holds only these, because moving an Action is slow.
  struct Key {
    TimePoint time;
    std::uint32_t sequence = 0;
    std::uint32_t slot = 0;

    bool operator>(const Key& other) const {
      return time != other.time ? time > other.time : sequence > other.sequence;
    }
  };

  TimePoint now_ = simulation_start;
  std::uint32_t sequence_ = 0;
  std::priority_queue<Key, std::vector<Key>, std::greater<>> keys_;
  std::vector<Action> actions_;
  std::vector<std::uint32_t> free_slots_;
};

}  // namespace ras::sim::deterministic
