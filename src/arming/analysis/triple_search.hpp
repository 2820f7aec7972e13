#pragma once

// Finds every triple whose entry leaves a branch above its limit, without a power flow of each. It
// is a branch and bound, in which every bound is strict:
//
// 1, 2. For each branch, branch_screen.hpp lists pairs, of which every overloading triple has one.
// 3.    From the exact flow of such a pair, the effect of each third member is bounded. The outage
//       is solved exactly, and only the feeders that it adds to the entry are an interval.
// 4.    The triples that remain are evaluated exactly, on the branches that step 3 did not clear.

#include <stop_token>

#include "arming/network/pair_set.hpp"
#include "arming/optimization/draft_table.hpp"

namespace ras {

struct TripleSearchOptions {
  /// See SearchScope.
  bool applies_gains = false;
  /// Beyond either budget, a pair of step 3 is listed in place of its triples.
  std::size_t max_evaluation_count = SIZE_MAX;
  std::size_t max_triple_count = SIZE_MAX;
  std::size_t thread_count = 1;
  /// The search is abandoned once its stop is requested, or once the work exceeds max_work_count.
  /// A unit of work is one evaluation of step 4, about a microsecond. The other steps count as many
  /// units as they take of that time.
  std::stop_token overdue_token;
  std::uint64_t max_work_count = UINT64_MAX;
};

struct TripleSearchResult {
  /// Absent if the search was abandoned.
  std::optional<std::vector<ContingencySet>> insecure_cases;
  /// Of an abandoned search, a lower bound.
  std::uint64_t work_count = 0;
};

/// The triples of participants that split the grid or overload a branch, except for those that
/// contain an insecure pair, in ascending order. The table must have no triple term yet.
TripleSearchResult find_insecure_triples(const DraftTable& table,
                                         const std::vector<ContingencyId>& participants,
                                         const PairSet& insecure_pairs,
                                         const TripleSearchOptions& options);

}  // namespace ras
