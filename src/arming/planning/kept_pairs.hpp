#pragma once

#include "arming/analysis/case_verifier.hpp"
#include "arming/network/pair_set.hpp"
#include "arming/planning/single_planner.hpp"

namespace ras {

/// amendments are in ascending order. Null if the set has none.
const KeptAmendment* find_amendment(std::span<const KeptAmendment> amendments,
                                    const ContingencySet& set);

/// Decides how each pair follows the previous table. A linear program takes as long as the check of
/// a hundred pairs, so a table solves one only for a pair that has become insecure, and for a
/// bounded number of reviews.
class KeptPairs {
 public:
  /// table and kept must outlive this. kept.plan may be null.
  KeptPairs(const DraftTable& table, const KeptSingles& kept);

  /// The pairs of the participants that need check_pair, in the order in which that is fastest.
  std::vector<ContingencySet> list_dependent_pairs(std::span<const ContingencyId> participants,
                                                   std::size_t thread_count) const;
  /// With no linear program. A pair that needs one is only added to results.failed_pairs or to
  /// results.reviewed_pairs.
  void check_pair(CaseVerifier& verifier, const ContingencySet& pair,
                  VerificationResults& results) const;
  /// Removes at most max_count of the reviewed pairs, and returns them. Later tables take the
  /// others.
  std::vector<ContingencySet> extract_due_pairs(std::vector<ContingencySet>& reviewed_pairs,
                                                std::size_t max_count) const;
  /// Leaves one of the reviewed pairs as it was.
  void keep_pair(CaseVerifier& verifier, const ContingencySet& pair,
                 VerificationResults& results) const;

 private:
  const KeptAmendment* find_pair_amendment(const ContingencySet& pair) const;

  const DraftTable& table_;
  const KeptSingles& kept_;
  /// By first member, and one more for the end: the index of its first pair amendment in the plan.
  std::vector<std::size_t> amendment_offsets_;
  PairSet amended_pairs_;
  PairSet insecure_pairs_;
};

}  // namespace ras
