#pragma once

// What the AC check asks of the DC calculation of a table.

#include <vector>

#include "base/ids.hpp"

namespace ras {

/// One more row of a single entry's linear program: the sum over the entry's feeders of
/// bus_relief[bus] times their load is at least required_mw.
struct ShedRequirement {
  /// By bus: the relief for each MW that is shed there, on the scale of a branch's sensitivities.
  std::vector<float> bus_relief;
  double required_mw = 0;
};

struct AcCorrections {
  /// By branch: the DC flow at which it reaches its rating in MVA. It is positive and at most the
  /// rating, or 0 for an unrated branch. If empty, the ratings apply.
  std::vector<double> branch_limits_mw;
  /// By contingency, or empty.
  std::vector<std::vector<ShedRequirement>> requirements;
  /// By contingency, or empty: the entries that were checked. A table keeps one in place of its own
  /// plan if it is as secure and hardly larger, so that the result of the check still applies.
  std::vector<std::vector<FeederId>> checked_entries;
};

}  // namespace ras
