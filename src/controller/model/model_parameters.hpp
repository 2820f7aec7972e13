#pragma once

#include "base/time.hpp"

namespace ras {

/// The fixed durations of the recovery of a grid model and of exemptions. Each group is named for
/// the file that uses it.
struct ModelParameters {
  // exemption_recovery

  static constexpr Duration exemption_retry_interval = 2s;
  /// Shorter than exemption_retry_interval, so that a request that fails does not stop the tables.
  static constexpr Duration exemption_commit_timeout = 1s;
  static constexpr Duration exemption_review_interval = 100ms;

  // model_recovery

  /// A request that fails must not stop the tables.
  static constexpr Duration model_commit_timeout = 1s;
  static constexpr Duration model_retry_interval = 5s;

  // switch_recovery

  static constexpr Duration reviews_interval = 500ms;

  static_assert(exemption_commit_timeout < exemption_retry_interval);
  static_assert(model_commit_timeout < model_retry_interval);
};

}  // namespace ras
