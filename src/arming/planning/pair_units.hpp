#pragma once

// Further units for a pair of lines that the units of its members, and any feeders, leave insecure.
// The usual case is two circuits of one plant. Such a pair sheds no relief of its own: it has only
// its members' feeders, and what the balance adds for its units.
//
// The bounds of the search for triples know only the units of singles. So that search still takes
// these pairs for insecure, and their triples are never verified.

#include "arming/analysis/case_verifier.hpp"
#include "arming/planning/single_planner.hpp"
#include "arming/types/compute_options.hpp"

namespace ras {

/// Whether the table searches for the units of pairs, and so needs every available unit. One that
/// leaves its triples to the background only verifies the kept ones.
bool searches_pair_units(const ComputeOptions& options);

/// Those of ComputeOptions::kept_triples. A new leader has none, and takes them from its kept plan.
const PairUnitSets& get_kept_pair_units(const ComputeOptions& options);

class PairUnitPlanner {
 public:
  /// Each table verifies every pair that has units, which bounds their number.
  static constexpr std::size_t max_pair_count = 512;

  /// trips is that of the table's outages. The arguments must outlive this.
  PairUnitPlanner(DraftTable& table, UnitTrips& trips, const ShedLimits& limits,
                  const BalanceConstraint& balance);

  /// Secures as many pairs of insecure_cases as it can. It must precede the first amendment of a
  /// triple.
  void arm_pairs(std::span<const ContingencySet> insecure_cases, const ComputeOptions& options,
                 const KeptSingles& kept);
  /// Takes the units from one pair within the set. Returns false if none has any.
  bool remove_units(const ContingencySet& contingencies);
  /// Replaces each secured pair in insecure_cases with its triples: all of them if the table
  /// verifies triples, and otherwise those whose third member loses supply or trips a unit.
  void update_alarms(std::span<const ContingencyId> participants, bool verifies_triples,
                     std::vector<ContingencySet>& insecure_cases) const;

  const PairUnitSets& get_pairs() const { return pairs_; }

 private:
  /// Gives each pair of insecure_cases its kept units, if they secure it.
  void restore_pairs(std::span<const ContingencySet> insecure_cases, const PairUnitSets& kept_pairs,
                     std::size_t thread_count);
  /// Returns whether it has secured the pair, and otherwise changes nothing.
  bool search_units(const ContingencySet& pair);
  bool can_have_units(const ContingencySet& pair) const;
  void select_units(const ContingencySet& pair, const UnitIndices& units);
  /// Selects the units, and computes entry_.
  std::optional<Loading> find_overload(const ContingencySet& pair, const UnitIndices& units);
  /// The unit that removes the most of the overload for its cost. nullopt if the units that the
  /// bounds still allow cannot remove it.
  std::optional<std::uint32_t> choose_unit(const ContingencySet& pair, const Loading& overload);
  /// Whether entry, with the selected units, keeps the frequency within its limits.
  bool is_within_bounds(const ContingencySet& pair, const CaseEntry& entry) const;
  /// Keeps the selected units if is_secure, and otherwise removes them.
  bool finish_pair(const ContingencySet& pair, const UnitIndices& units, bool is_secure);

  DraftTable& table_;
  UnitTrips& trips_;
  const ShedLimits& limits_;
  const BalanceConstraint& balance_;
  CaseEntry entry_;
  OverloadSearch search_;
  PairUnitSets pairs_;
};

}  // namespace ras
