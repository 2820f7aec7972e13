#pragma once

#include <functional>
#include <memory>

#include "arming/analysis/excess_bound.hpp"

namespace ras {

/// Reduces the singles or the pair terms of a set whose entry exceeds its limit by excess_mw.
/// Returns false if it changes nothing.
using ReduceEntry = std::function<bool(const ContingencySet& contingencies, double excess_mw)>;

/// What the searches of one table have proved so far, and the work that they have left.
struct ExcessProof {
  /// The exact entry of one triple counts 1.
  std::uint64_t remaining_work_count = UINT64_MAX;
  /// Up to this size, sets are kept within the surplus. It falls to 2 once the work has run out,
  /// and the storm budget must then bound the triples. Caps hold for triples in any case.
  std::uint32_t max_size = ContingencySet::max_size;
  /// The same work for the caps. Once it has run out, singles are reduced until the bound alone
  /// proves the caps, and no pair of capped members keeps a term.
  std::uint64_t remaining_cap_work_count = 2'000'000;
  /// Null before the first search. Every search must be for the same table and limits.
  std::shared_ptr<ExcessBound> bound;
  /// Whether bound has the table's pairs.
  bool has_pairs = false;
};

/// Calls reduce_entry for every set of up to proof.max_size armed events whose entry exceeds its
/// limit, until none is left that it can reduce, and returns the others. If those are many, it
/// omits sets whose excess is no larger than theirs. A loss of supply can occur repeatedly in a
/// set, unless it has a gain above 1. No pair may have a term or units. The result does not depend
/// on thread_count.
std::vector<ContingencySet> reduce_excessive_entries(const DraftTable& table,
                                                     const ShedLimits& limits,
                                                     std::size_t thread_count,
                                                     const ReduceEntry& reduce_entry,
                                                     ExcessProof& proof);

/// The same if reduce_entry only removes terms or units of pairs. It is one pass, since no other
/// entry rises. The terms of triples are left out. After the first call, no single may change, and
/// no pair may gain a term or a unit.
void reduce_excessive_terms(const DraftTable& table, const ShedLimits& limits,
                            std::size_t thread_count, const ReduceEntry& reduce_entry,
                            ExcessProof& proof);

/// The largest size, up to proof.max_size, to which the work proves every set within the surplus of
/// bound. That may be lower than in the earlier searches.
std::uint32_t find_max_proved_size(const ExcessBound& bound, std::size_t thread_count,
                                   const ExcessProof& proof);

}  // namespace ras
