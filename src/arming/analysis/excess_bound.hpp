#pragma once

// Bounds the load of the entry of up to three events by sums over its members and their pairs:
//
//   load <= the loads of the singles, less the two largest of their overlaps
//           + the charges of the pairs' terms
//           + if the balance has a remainder: that remainder, and by how much it can overshoot
//
//   remainder <= the members' losses, less their credits, + the credits that two members share
//                - the headroom
//
// journal/excess-bound.md has the proof. The bound takes under a nanosecond for each set, and
// leaves only those that are near their limit to their exact entry.

#include "arming/analysis/shed_bounds.hpp"
#include "arming/optimization/shed_limits.hpp"

namespace ras {

enum class LimitKind : std::uint8_t {
  /// The sum of the members' ShedLimits::caps_mw.
  caps,
  /// ShedLimits::compute_uncapped_shed_mw.
  surplus,
};

/// The sets of the members first <= second <= third, for every third. A member's index is its ID
/// plus 1. Index 0 is no member, so a pair has first = 0, and a single second = 0 too.
struct SetRow {
  std::uint32_t first = 0;
  std::uint32_t second = 0;

  ContingencySet make_set(std::uint32_t third) const;
};

/// By how much the entry of a set exceeds a limit. Const methods may be called from several
/// threads.
class ExcessBound {
 public:
  static constexpr double tolerance_mw = 1e-3;

  /// table and limits must outlive this. It has only the single entries at first.
  ExcessBound(const DraftTable& table, const ShedLimits& limits, std::size_t thread_count);

  const DraftTable& get_table() const { return table_; }
  const ShedLimits& get_limits() const { return limits_; }
  std::uint32_t get_index_count() const { return members_.size(); }
  /// Follows the single entries that have changed. It must precede add_pairs.
  void update_members();
  void update_member(ContingencyId id);
  /// Adds the terms and the units of the table's pairs, once. The bound stays valid if some of them
  /// are removed later.
  void add_pairs(const TermCharges& charges);

  /// By index, for bound_row_mw: half of the most that any third member adds to its sets.
  Eigen::ArrayXf compute_third_shares_mw(LimitKind kind) const;
  /// An upper bound on every result of bound_excesses, in constant time.
  float bound_row_mw(LimitKind kind, SetRow row, const Eigen::ArrayXf& third_shares_mw) const;
  /// Sets excesses_mw from index row.second on to upper bounds on compute_excess_mw, and returns
  /// the largest. They are minus infinity for a set with a member that is not armed, or that occurs
  /// twice and is no loss of supply with a gain of at most 1.
  float bound_excesses(LimitKind kind, SetRow row, Eigen::ArrayXf& excesses_mw) const;
  float bound_excess_mw(LimitKind kind, const ContingencySet& triple) const;
  /// Not positive for a set within its limit. entry is scratch space.
  double compute_excess_mw(LimitKind kind, const ContingencySet& set, CaseEntry& entry) const;

 private:
  struct Credit {
    std::uint32_t segment = 0;
    /// In balance units. The reserve is the part that counts towards no loss.
    float amount = 0;
    float reserve = 0;
  };

  struct Member {
    /// As describe_member saw them, without the units of pairs.
    ContingencyRule rule;
    RankSet ranks;
    std::vector<Credit> credits;
    bool is_armed = false;
    bool can_repeat = true;
  };

  ContingencyRule copy_single_rule(ContingencyId id) const;
  void describe_member(ContingencyId id);
  /// Fills the column of the member, up to end_index.
  void describe_pairs(ContingencyId id, std::uint32_t end_index);
  double compute_lost_allowance_mw(ContingencyId id, ContingencyId other) const;
  void add_pair_charge(ContingencyId first, ContingencyId second, double charge_mw);
  void charge_pair_units(ContingencyId first);
  const Eigen::ArrayXf& get_shares_mw(LimitKind kind) const {
    return kind == LimitKind::caps ? cap_shares_mw_ : surplus_shares_mw_;
  }
  /// The terms of the bound that do not depend on the third member.
  struct RowTerms;
  RowTerms sum_row_terms(LimitKind kind, SetRow row) const;

  const DraftTable& table_;
  const ShedLimits& limits_;
  /// These are by index.
  std::vector<Member> members_;
  /// The load of the single entry, less what the member adds to the limit.
  Eigen::ArrayXf cap_shares_mw_;
  Eigen::ArrayXf surplus_shares_mw_;
  /// In balance units: the loss, with that of its units, less the credits that count towards it.
  Eigen::ArrayXf uncredited_losses_;
  /// The most by which the balance list can shed more than the remainder, beside this entry.
  Eigen::ArrayXf overshoots_mw_;
  /// These are symmetric. The load that both single entries have.
  Eigen::ArrayXXf overlaps_mw_;
  /// In balance units: the credits of both, which the balance counts once.
  Eigen::ArrayXXf shared_credits_;
  /// What the pair's terms and units add to a load, and what the pair takes from the limit.
  Eigen::ArrayXXf charges_mw_;
};

}  // namespace ras
