#pragma once

#include "arming/case_verifier.hpp"
#include "arming/compute_table.hpp"

namespace ras {

struct VerificationSummary {
  /// The sets that are insecure or are predicted to be, in ascending order.
  std::vector<ContingencySet> insecure_cases;
  /// How many sets had a power flow, in full or by superposition.
  std::size_t case_count = 0;
};

/// Verifies every single, every pair, and then the triples that are coupled or are predicted to
/// overload, and amends the table for them. A term changes only the entries of its supersets, so a
/// verified entry stays as it is. unbalanced_cases, in ascending order, are insecure in any case.
VerificationSummary secure_table(const GridModel& model, DraftTable& table,
                                 const Settings& settings, const ComputeOptions& options,
                                 const std::vector<ContingencySet>& unbalanced_cases);

}  // namespace ras
