#pragma once

#include <unordered_map>

#include "arming/optimization/relief_list.hpp"

namespace ras {

struct ListWeight {
  /// From ReliefLists.
  const DraftConstraint* list = nullptr;
  std::uint32_t weight = 0;
  /// With the weight added.
  std::uint64_t level = 0;
};

/// What one pair or triple needs beyond what the terms of its subsets shed.
struct Amendment {
  ContingencySet contingencies;
  std::vector<ListWeight> weights;
  /// An explicit entry, if it is not empty.
  ShedPlan plan;
  /// Of the whole entry, with this amendment.
  double load_mw = 0;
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
  /// outages and order must outlive the table. Its single entries are empty at first.
  DraftTable(const OutageModel& outages, const ShedOrder& order, CommonSection common);
  DraftTable(const DraftTable&) = delete;
  DraftTable& operator=(const DraftTable&) = delete;

  const OutageModel& get_outages() const { return outages_; }
  const ShedOrder& get_order() const { return order_; }
  const CommonSection& get_common() const { return common_; }
  const std::vector<SingleEntry>& get_singles() const { return singles_; }
  const std::vector<DraftConstraint>& get_constraints() const { return constraints_; }
  ReliefLists& get_relief_lists() const { return relief_lists_; }
  /// The level that entry has reached in one of the relief lists.
  std::uint64_t get_level(const DraftConstraint& list, const CaseEntry& entry) const;

  /// A term applies only if all of its contingencies are armed.
  bool can_have_terms(const ContingencySet& contingencies) const {
    return std::ranges::all_of(contingencies, [&](ContingencyId id) {
      return common_.contingencies[id].state == ContingencyState::armed;
    });
  }

  /// The most that the contingency adds to a balance level, apart from the reserves of a line that
  /// trips no unit.
  std::uint64_t get_max_loss(ContingencyId id) const { return max_losses_[id]; }
  /// The most that the units of the pairs whose lower ID is first add to that.
  std::uint64_t get_max_pair_loss(ContingencyId first) const { return max_pair_losses_[first]; }
  /// The loss that the balance counts for the set, with each of its units once.
  std::uint64_t compute_loss(const ContingencySet& contingencies) const;

  CaseEntry make_case_entry() const { return {Shed(outages_, order_)}; }
  /// Applies the entry rule, as table/entry.hpp will to the finished table. The terms of triples
  /// are left out, and a single entry counts even if its contingency is not armed.
  void compute_entry(const ContingencySet& contingencies, CaseEntry& entry) const;

  /// The same with no term of a pair, but with the balance for its units.
  void compute_unamended_entry(const ContingencySet& contingencies, CaseEntry& entry) const;

  /// The two halves of compute_entry. More members may be added in between.
  void compute_members(const ContingencySet& contingencies, CaseEntry& entry) const;
  void compute_effect(const ContingencySet& contingencies, CaseEntry& entry) const;

  /// Replaces corrections with the difference between the load of members and the sum of the loads
  /// of the contingencies' single entries, which members must contain.
  void list_corrections(const ContingencySet& contingencies, const RankSet& members,
                        std::vector<BusInjection>& corrections) const;

  /// How many ranks the balance selects.
  std::size_t compute_balance_depth(const ContingencySet& contingencies) const;
  /// The load that the balance and the single entries select, with no term of a pair.
  double compute_unamended_load_mw(const ContingencySet& contingencies) const;
  void insert_unamended_members(const ContingencySet& contingencies, RankSet& members) const;
  void insert_single_members(const ContingencySet& contingencies, RankSet& members) const;
  /// Inserts into entry what the triple's terms select beyond those of pair_entry.
  void insert_added_terms(const ContingencySet& triple, const CaseEntry& pair_entry,
                          CaseEntry& entry) const;
  /// The set's loss beyond the headroom.
  double compute_deficit_mw(const ContingencySet& contingencies) const;

  /// The load that a triple's entry needs for each of its losses of supply to be shed for in full
  /// if it comes last. The generators have then taken up what the other two's terms have shed.
  double compute_min_load_mw(const ContingencySet& triple) const;

  /// The members that a third contingency adds to pair_entry, which is the entry of the other two.
  void compute_added_members(const ContingencySet& triple, ContingencyId third,
                             const CaseEntry& pair_entry, CaseEntry& entry) const;

  /// Must precede the first amendment. Threads may set different contingencies at once.
  void set_single(ContingencyId id, ContingencyRule rule, SingleEntry single);
  void set_pair_units(ContingencyId first, const std::vector<PairUnits>& pairs);
  void add_amendments(std::span<const Amendment> amendments, std::size_t thread_count = 1);
  /// Must precede the first amendment of a triple. Returns false if the pair has none.
  bool remove_amendment(const ContingencySet& pair);
  /// The load of the entry of a pair that has an amendment, and otherwise 0.
  double get_amended_load_mw(const ContingencySet& pair) const;
  /// With the load of each one's entry.
  const std::vector<std::pair<ContingencySet, double>>& get_amended_triples() const {
    return amended_triples_;
  }

 private:
  struct PairWeight {
    ContingencyId second = 0;
    std::uint32_t constraint = 0;
    std::uint32_t weight = 0;
  };

  struct NewTerm {
    DraftTerm draft;
    /// Into constraints_.
    std::uint32_t constraint = 0;
    /// One of these is null.
    const DraftConstraint* list = nullptr;
    const ShedPlan* plan = nullptr;
  };

  /// Adds the constraints that the amendments need, empty. The result is in their order.
  std::vector<NewTerm> add_constraints(std::span<const Amendment> amendments);
  void add_term(const NewTerm& term);
  void store_amended_loads(std::span<const Amendment> amendments);
  void insert_balance_members(const ContingencySet& contingencies, RankSet& members) const;
  void compute_levels(const ContingencySet& contingencies, CaseEntry& entry) const;

  const OutageModel& outages_;
  const ShedOrder& order_;
  CommonSection common_;
  std::vector<SingleEntry> singles_;
  /// By contingency.
  std::vector<std::uint64_t> max_losses_;
  std::vector<std::uint64_t> max_pair_losses_;
  mutable ReliefLists relief_lists_;
  std::vector<DraftConstraint> constraints_;
  /// For each relief list that has a term, the index of its copy in constraints_.
  std::unordered_map<const DraftConstraint*, std::uint32_t> list_indices_;
  /// By the first contingency, in ascending order of the second.
  std::vector<std::vector<PairWeight>> pair_weights_;
  /// The row is the larger ID. It is empty until the first amendment.
  Eigen::ArrayXXd amended_pair_loads_mw_;
  std::vector<std::pair<ContingencySet, double>> amended_triples_;
};

}  // namespace ras
