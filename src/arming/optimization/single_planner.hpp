#pragma once

#include "arming/ac/ac_corrections.hpp"
#include "arming/optimization/draft_table.hpp"
#include "arming/optimization/shed_limits.hpp"

namespace ras {

/// Fills a table with its single entries, and trims them until no union of up to three exceeds the
/// limits.
class SinglePlanner {
 public:
  /// credited_ranks is, by contingency, what the local default sheds in any case. corrections may
  /// be null. The other arguments must outlive this; balance receives the losses that are trimmed.
  SinglePlanner(DraftTable& table, BalanceConstraint& balance, const ShedLimits& limits,
                std::vector<std::vector<Rank>> credited_ranks, const AcCorrections* corrections);

  /// Plans each contingency that is in service, as if it were armed, within its own limit.
  void plan_singles(std::size_t thread_count);
  /// Gives any room that is left to the singles that stay insecure.
  void trim_singles();

 private:
  void plan_single(ContingencyId id);
  double compute_relief_bound_mw(ContingencyId id) const;
  SingleEntry compute_bounded_entry(ContingencyId id) const;
  /// Computes the rule's credits.
  void store_single(ContingencyId id, ContingencyRule rule, SingleEntry single);
  void extend_insecure_singles();
  /// Lowers the loss of the member that is furthest above its supply less max_undershed_mw.
  bool trim_loss(const ContingencySet& contingencies, double excess_mw, double max_undershed_mw,
                 bool includes_single);
  bool remove_reserves(const ContingencySet& contingencies, double excess_mw);
  bool trim_relief(const ContingencySet& contingencies, double excess_mw);
  bool align_with_balance_list(const ContingencySet& contingencies);

  DraftTable& table_;
  BalanceConstraint& balance_;
  const ShedLimits& limits_;
  ShedPlan base_plan_;
  /// By contingency.
  std::vector<SingleGoal> goals_;
  double max_unreserved_mw_;
};

}  // namespace ras
