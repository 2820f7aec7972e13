#include "sim/deterministic/scheduler.hpp"

namespace ras::sim::deterministic {

void Scheduler::schedule_at(TimePoint time, Action action) {
  if (free_slots_.empty()) {
    free_slots_.push_back(actions_.size());
    actions_.emplace_back();
  }
  const std::uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  actions_[slot].swap(action);
  keys_.push({std::max(time, now_), sequence_++, slot});
}

void Scheduler::run_until(TimePoint end) {
  while (!keys_.empty() && keys_.top().time <= end) {
    const Key key = keys_.top();
    keys_.pop();
    now_ = key.time;
    Action action;
    action.swap(actions_[key.slot]);
    free_slots_.push_back(key.slot);
    action();
  }
  now_ = end;
}

}  // namespace ras::sim::deterministic
