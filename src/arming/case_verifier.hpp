#pragma once

#include "arming/draft_table.hpp"

namespace ras {

struct VerificationResults {
  std::vector<Amendment> amendments;
  /// Insecure even with its amendment.
  std::vector<ContingencySet> insecure_cases;
  std::size_t case_count = 0;
};

/// Runs the power flow of one set's entry, and amends the entry if it falls short. Holds scratch
/// space, so each thread needs its own.
class CaseVerifier {
 public:
  explicit CaseVerifier(const DraftTable& table);

  /// Returns whether the case is secure.
  bool verify_case(const ContingencySet& contingencies, VerificationResults& results);

 private:
  bool is_balance_covered(const ContingencySet& contingencies) const;
  /// Each leaves the amended shed in entry_, and returns whether it is secure.
  bool deepen_relief_lists(const Outage& outage, Loading overload, Amendment& amendment);
  bool add_explicit_entry(const Outage& outage, Amendment& amendment);

  const DraftTable& table_;
  CaseEntry entry_;
  FlowVector flows_;
};

}  // namespace ras
