#pragma once

#include <memory>
#include <mutex>

#include "arming/relief_list.hpp"

namespace ras {

struct ConstraintWeight {
  std::uint32_t constraint = 0;
  std::uint32_t weight = 0;
};

/// What one pair or triple needs beyond what its subsets and the additive rule shed.
struct Amendment {
  ContingencySet contingencies;
  std::vector<ConstraintWeight> weights;
  /// An explicit entry, if it is not empty.
  ShedPlan plan;
};

/// The entry of one set, and the scratch space to compute it.
struct CaseEntry {
  Shed shed;
  /// By constraint.
  std::vector<std::uint64_t> levels;
  /// The constraints whose level is not 0.
  std::vector<std::uint32_t> active_constraints;
};

/// A table while it is being built, indexed so that an entry and its flows take microseconds.
/// Const methods may be called from several threads.
class DraftTable {
 public:
  /// Every contingency of common that is in service must be armed. outages and order must outlive
  /// the table.
  DraftTable(const OutageModel& outages, const ShedOrder& order, CommonSection common,
             std::vector<SingleEntry> singles);
  DraftTable(const DraftTable&) = delete;
  DraftTable& operator=(const DraftTable&) = delete;

  const OutageModel& get_outages() const { return outages_; }
  const ShedOrder& get_order() const { return order_; }
  const CommonSection& get_common() const { return common_; }
  const std::vector<SingleEntry>& get_singles() const { return singles_; }
  const std::vector<ContingencyId>& get_participants() const { return participants_; }
  /// Includes empty slots.
  const std::vector<DraftConstraint>& get_constraints() const { return constraints_; }

  /// Adds the additive rule for the participants, which must not be empty. Call it once, before
  /// find_relief_list.
  void add_branch_constraints(std::vector<ContingencyId> participants, std::size_t thread_count);
  /// The index of the constraint that relieves the loading. Builds its list on first use.
  std::uint32_t find_relief_list(const Loading& loading) const;

  CaseEntry make_case_entry() const { return {Shed(outages_, order_)}; }
  /// Applies the entry rule, as table/entry.hpp will to the finished table. The terms of triples
  /// are left out: no larger set is verified.
  void compute_entry(const ContingencySet& contingencies, CaseEntry& entry) const;

  void add_amendment(const Amendment& amendment);

 private:
  struct PairWeight {
    ContingencyId second = 0;
    ConstraintWeight weight;
  };

  void index_term(std::uint32_t constraint, const Term& term);
  void compute_levels(const ContingencySet& contingencies, CaseEntry& entry) const;
  void compute_effect(const ContingencySet& contingencies, std::size_t balance_depth,
                      Shed& shed) const;

  const OutageModel& outages_;
  const ShedOrder& order_;
  CommonSection common_;
  std::vector<SingleEntry> singles_;
  std::vector<ContingencyId> participants_;
  std::optional<ReliefListBuilder> builder_;
  /// Two relief lists for each monitored branch, and then the explicit entries.
  mutable std::vector<DraftConstraint> constraints_;
  mutable std::vector<std::once_flag> build_flags_;
  std::vector<std::vector<ConstraintWeight>> single_weights_;
  /// By the first contingency, in ascending order of the second.
  std::vector<std::vector<PairWeight>> pair_weights_;
};

}  // namespace ras
