#pragma once

#include "arming/case_verifier.hpp"

namespace ras {

/// Verifies every pair of the table's participants and then their coupled triples, and amends the
/// table. A term changes only the entries of its supersets, so a verified entry stays as it is.
/// Appends the minimal insecure sets to results.
void secure_combinations(DraftTable& table, std::size_t thread_count, VerificationResults& results);

}  // namespace ras
