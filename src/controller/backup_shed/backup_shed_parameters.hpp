#pragma once

#include "base/time.hpp"

namespace ras {

/// The fixed durations of the make-up and of relief. Each group is named for the file that uses it.
struct BackupShedParameters {
  // makeup_planner

  /// An order is void after this time.
  static constexpr Duration order_life = 1500ms;
  /// A longer time from a proposal to its commit is not taken as the next one's.
  static constexpr Duration max_commit_time = 6s;
  /// After a longer pause the evidence of a plan is out of date.
  static constexpr Duration max_plan_age = 1s;
  static constexpr Duration replacement_review_interval = 500ms;
  static constexpr Duration relief_review_interval = 500ms;

  // relief_loop

  /// After a loss, its table's entry describes the grid for this long, or while relief is deferred.
  static constexpr Duration allowance_life = 90s;
  /// A filtered meter can show power for this long after an opening.
  static constexpr Duration max_meter_decay = 4s;

  // shed_demand

  /// After an episode's latest event. It spans a replacement of a replacement.
  static constexpr Duration episode_window = 8s;
  /// An operator who waits for the result does not expect breakers to open later than this.
  static constexpr Duration manual_window = 6s;

  // shed_state

  /// The frequency has reached its lowest point by this time after a loss of supply.
  static constexpr Duration max_nadir_delay = 5s;
  /// By then every target of an event has its final status, and the next snapshot covers the event.
  static constexpr Duration restoration_delay = 1s;

  static_assert(max_plan_age < max_commit_time);
  static_assert(max_commit_time < episode_window);
  static_assert(episode_window < allowance_life);
};

}  // namespace ras
