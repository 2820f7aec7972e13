#pragma once

#include "arming/analysis/case_verifier.hpp"
#include "arming/planning/pair_units.hpp"
#include "arming/planning/single_planner.hpp"
#include "arming/types/compute_options.hpp"

namespace ras {

struct VerificationSummary {
  /// The sets that are insecure. They are in no order, and can repeat, until the caller sorts them.
  std::vector<ContingencySet> insecure_cases;
  /// How many sets were solved or bounded.
  std::uint64_t case_count = 0;
  /// Every set of up to this size is secure, or contains one of insecure_cases.
  std::uint32_t max_verified_size = 1;
  /// Whether insecure_cases can include sets that there was no time to verify or amend.
  bool is_overdue = false;
  /// Of the search, for the caller to free later.
  std::shared_ptr<const void> working_memory;
};

/// Verifies every single, pair and triple, and amends the table within the limits. A term changes
/// only the entries of its supersets, so a verified entry stays as it is. unbalanced_cases, in
/// ascending order, are insecure in any case. pair_units is null if no unit is available.
VerificationSummary secure_table(const GridModel& model, DraftTable& table,
                                 const ShedLimits& limits, const ComputeOptions& options,
                                 const KeptSingles& kept,
                                 const std::vector<ContingencySet>& unbalanced_cases,
                                 PairUnitPlanner* pair_units, ExcessProof& proof);

}  // namespace ras
