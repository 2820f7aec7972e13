#pragma once

#include <list>

#include "sim/scenario/step.hpp"

namespace ras::sim {

struct TablePush {
  Version version = default_version;
  TimePoint pushed_at{};
  TimePoint activation_time{};
};

/// The steps that have not run yet, and when each is due. It has no clock and does no I/O.
class StepSchedule {
 public:
  /// `earliest` is the true time of at_s. Steps that are due together keep the order of the calls.
  void add_step(Step step, TimePoint earliest);
  /// Fixes the time of each aligned step that this push is the first to satisfy.
  void add_push(const TablePush& push);
  void postpone_steps(Duration delay);

  /// Removes the earliest step that is due.
  std::optional<Step> take_due_step(TimePoint now);
  /// Removes an aligned step whose table did not come within alignment_timeout.
  std::optional<Step> take_expired_step(TimePoint now);
  /// When a step is next due or expires.
  TimePoint get_deadline() const;
  bool is_empty() const { return entries_.empty(); }

  /// The step that get_deadline is for; nullptr if there is none, or it still awaits its table.
  const Step* find_next_step() const;
  /// The remaining steps, in the order in which they are expected to run.
  std::vector<const Step*> get_upcoming_steps() const;

 private:
  struct Entry {
    Step step;
    TimePoint earliest{};
    std::optional<TimePoint> due_at;

    void align_to(const TablePush& push);
    TimePoint get_deadline() const { return due_at.value_or(earliest + alignment_timeout); }
  };

  std::optional<Step> take_step(TimePoint now, bool is_aligned);

  std::list<Entry> entries_;
  std::optional<TablePush> last_push_;
};

/// The failure of a run in which take_expired_step has returned the step.
std::string describe_expired_step(const Step& step);

}  // namespace ras::sim
