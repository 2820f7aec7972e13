#pragma once

// Upper bounds on the load of an entry, as sums over its singles and terms. For a set of any size,
//
//   load <= the larger of the balance level and each single's depth
//           + the largest feeder, by which the list can overshoot its level
//           + the sum of the singles' relief + the sum of the charges of the active terms.

#include "arming/optimization/draft_table.hpp"

namespace ras {

/// A single entry, as a prefix of the balance list and the load outside that prefix.
struct SingleBound {
  /// In balance units, and at most the contingency's loss.
  std::uint32_t depth = 0;
  double relief_mw = 0;
};

/// members is the entry, or a part of it.
SingleBound bound_single(const ShedOrder& order, const RankSet& members, std::uint32_t loss);

/// By constraint and term. The load that a constraint adds to the single entries is at most the sum
/// over its active terms.
using TermCharges = std::vector<std::vector<double>>;
TermCharges compute_term_charges_mw(const DraftTable& table, std::size_t thread_count);

}  // namespace ras
