#pragma once

#include <functional>

#include "arming/optimization/draft_table.hpp"
#include "arming/optimization/shed_limits.hpp"

namespace ras {

/// The search for one size ends once this many of its sets could not be reduced.
inline constexpr std::size_t max_remaining_count = 1000;

/// Reduces the singles or the pair terms of a set whose entry exceeds its limit by excess_mw.
/// Returns false if it changes nothing.
using ReduceEntry = std::function<bool(const ContingencySet& contingencies, double excess_mw)>;

/// Calls reduce_entry for every set of up to three armed events whose entry exceeds its limit,
/// until none is left that it can reduce, and returns the others. A loss of supply can occur
/// repeatedly in a set, unless it has a gain above 1. The terms of triples are left out.
std::vector<ContingencySet> reduce_excessive_entries(const DraftTable& table,
                                                     const ShedLimits& limits,
                                                     std::size_t thread_count,
                                                     const ReduceEntry& reduce_entry);

/// The same if reduce_entry only removes terms of pairs, which raises no other entry.
std::vector<ContingencySet> reduce_excessive_terms(const DraftTable& table,
                                                   const ShedLimits& limits,
                                                   std::size_t thread_count,
                                                   const ReduceEntry& reduce_entry);

}  // namespace ras
