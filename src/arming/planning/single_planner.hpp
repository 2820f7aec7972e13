#pragma once

#include "arming/analysis/excess_search.hpp"
#include "arming/optimization/draft_table.hpp"
#include "arming/optimization/shed_limits.hpp"
#include "arming/optimization/table_plan.hpp"
#include "arming/types/ac_corrections.hpp"

namespace ras {

/// Of the safe surplus, for relief that security does not depend on. Three such entries fit.
inline constexpr double optional_relief_share = 0.25;

/// How the singles of a table follow those of its predecessor.
struct KeptSingles {
  /// Null if every entry is planned from nothing.
  const TablePlan* plan = nullptr;
  TimePoint snapshot_time{};
  /// Whether only drift separates the two snapshots.
  bool is_steady = false;
};

/// Fills a table with its single entries, and trims them until no union of up to three exceeds the
/// limits.
class SinglePlanner {
 public:
  /// credited_ranks is, by contingency, what the local default sheds in any case. corrections and
  /// unit_trips may be null. The other arguments must outlive this; balance receives the losses
  /// that are trimmed, and unit_trips, which is that of the table's outages, the selected units.
  SinglePlanner(const GridModel& model, DraftTable& table, BalanceConstraint& balance,
                const ShedLimits& limits, std::vector<std::vector<Rank>> credited_ranks,
                const AcCorrections* corrections, UnitTrips* unit_trips,
                const KeptSingles& kept = {});

  /// Plans each contingency that is in service, as if it were armed, within its own limit.
  void plan_singles(std::size_t thread_count);
  /// Follows plan_singles, and requires unit_trips. Each line trips the candidate that secures it
  /// at the lowest cost, or no unit if that is cheaper. max_work_count is for an ExcessProof.
  void arm_units(const UnitCandidates& candidates, std::size_t thread_count,
                 std::uint64_t max_work_count);
  using SearchUnits = std::function<std::vector<UnitSet>(ContingencyId)>;
  /// Follows arm_units, and requires a kept plan. The lines that only this table leaves insecure
  /// get further candidates from search_units.
  void rearm_failed_lines(const SearchUnits& search_units, std::size_t thread_count);
  /// Gives any room that is left to the singles that stay insecure. Before that it stores the
  /// entries in next_plan, unless that is null.
  void trim_singles(TablePlan* next_plan, std::size_t thread_count, ExcessProof& proof);

  struct UnitPlan {
    SingleEntry entry;
    /// In MW of customer load in the cheapest zone. Infinite unless the entry is secure, and within
    /// every bound.
    double cost = 0;
  };

  /// Whether the contingency is a line in service that has a parallel path.
  bool can_trip_units(ContingencyId id) const;
  /// Selects the units for the line, and plans its feeders. The table is unchanged.
  UnitPlan plan_with_units(ContingencyId id, const UnitIndices& units);
  /// What the line's entry starts with.
  Shed make_initial_shed(ContingencyId id) const;
  /// The deficit that a line's own entry may leave.
  double get_single_headroom_mw() const;
  /// For the overload with no shed and no unit. It also bounds the load that makes up for units.
  double compute_relief_bound_mw(ContingencyId id) const;

 private:
  /// A trim removes at least this share of an entry's relief or of a mean feeder, which bounds the
  /// number of trims.
  static constexpr double min_trim_share = 0.1;

  /// Null if the previous table has none.
  const KeptSingle* find_kept_single(ContingencyId id) const;
  bool needs_review(ContingencyId id) const;
  /// The kept feeders apply only with the units that they were planned for.
  void apply_kept_single(ContingencyId id, const UnitSet& units);
  /// Selects the kept units, and restores the bound that has left the entry insecure.
  void start_kept_single(ContingencyId id);
  /// Whether the line's entry is compared with its candidates in this table.
  bool needs_comparison(ContingencyId id) const;
  void store_plan(TablePlan& plan) const;

  /// Returns whether every union is then within the limits.
  bool reduce_singles(std::size_t thread_count, ExcessProof& proof);
  void plan_single(ContingencyId id);
  void apply_ac_corrections(ContingencyId id, const UnitSet& units);
  void compare_candidates(ContingencyId id);
  /// Gives one member the candidate that lowers its surplus at the lowest price, if one does.
  bool replace_units(const ContingencySet& contingencies);
  /// Takes one member towards its baseline. Returns false if all of them are there.
  bool revert_to_baseline(const ContingencySet& contingencies, double excess_mw);
  void select_units(ContingencyId id, const UnitIndices& units);
  /// nullopt if no feeders keep the frequency within its limits with the selected units.
  std::optional<SingleEntry> compute_unit_entry(ContingencyId id);
  /// By how much the deficit exceeds max_silent_deficit_mw_ if one substation does not act.
  double compute_silent_excess_mw(ContingencyId id, const SingleEntry& entry) const;
  SingleEntry compute_bounded_entry(ContingencyId id) const;
  /// Computes the rule's credits.
  void store_single(ContingencyId id, ContingencyRule rule, SingleEntry single);
  void extend_insecure_singles(std::size_t thread_count, ExcessProof& proof);
  /// Lowers the loss of the member that is furthest above its supply less max_undershed_mw.
  bool trim_loss(const ContingencySet& contingencies, double excess_mw, double max_undershed_mw,
                 bool includes_single);
  bool remove_reserves(const ContingencySet& contingencies, double excess_mw);
  bool trim_relief(const ContingencySet& contingencies, double excess_mw);
  bool align_with_balance_list(const ContingencySet& contingencies);

  const GridModel& model_;
  DraftTable& table_;
  BalanceConstraint& balance_;
  const ShedLimits& limits_;
  const AcCorrections* corrections_;
  UnitTrips* unit_trips_;
  KeptSingles kept_;
  ShedPlan base_plan_;
  /// By contingency.
  std::vector<SingleGoal> goals_;
  double max_unreserved_mw_;
  /// The rest is set only with unit_trips_. By contingency, from arm_units on.
  std::vector<UnitBaseline> baselines_;
  UnitCandidates candidates_;
  /// By rank: the cost of 1 MW.
  std::vector<double> rank_costs_;
  /// The largest deficit that stays above the first under-frequency stage.
  double max_silent_deficit_mw_ = 0;
};

}  // namespace ras
