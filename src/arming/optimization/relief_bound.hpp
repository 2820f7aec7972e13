#pragma once

// Load is a weak lever for some branches: curing a small overload can take a large part of the
// system's load. Such relief is armed only for a contingency for which an engineer has allowed it.

#include <limits>
#include <span>

#include "arming/types/settings.hpp"

namespace ras {

class ReliefBound {
 public:
  static constexpr double max_load_share = 0.05;
  static constexpr double max_overload_multiple = 10;

  /// No bound.
  ReliefBound() = default;
  /// feeder_mw is the load of each feeder, and 0 for an open one.
  ReliefBound(const Settings& settings, std::span<const double> feeder_mw);

  /// The relief that is allowed for any overload.
  double get_min_mw() const { return min_mw_; }
  /// The most relief for a set whose largest overload, without that relief, is overload_mw.
  /// Infinite if the settings allow large relief for one of its contingencies.
  double compute_max_mw(std::span<const ContingencyId> contingencies, double overload_mw) const;

 private:
  double min_mw_ = std::numeric_limits<double>::infinity();
  std::set<ContingencyId> allowed_contingencies_;
};

}  // namespace ras
