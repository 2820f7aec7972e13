#pragma once

#include "arming/optimization/draft_table.hpp"
#include "arming/optimization/shed_limits.hpp"

namespace ras {

/// By how much the entry of a set exceeds its limit. The bound of shed_bounds.hpp clears most sets,
/// and the others get their exact entry. Const methods may be called from several threads.
class ExcessBound {
 public:
  static constexpr double tolerance_mw = 1e-3;

  /// One contingency's part of the bound.
  struct Member {
    /// With its units.
    double loss_mw = 0;
    double reserve_mw = 0;
    double depth_mw = 0;
    double relief_mw = 0;
    bool can_repeat = false;

    /// The most that it adds to the load of a set.
    double get_share_mw() const { return loss_mw + reserve_mw + relief_mw; }
  };

  /// table and limits must outlive this.
  ExcessBound(const DraftTable& table, const ShedLimits& limits, std::size_t thread_count);

  const std::vector<ContingencyId>& get_armed_ids() const { return armed_; }
  const Member& get_member(ContingencyId id) const { return members_[id]; }
  /// Call it after the contingency's single entry has changed.
  void update_member(ContingencyId id);

  /// The pairs that had a term or units at the construction, in ascending order.
  const std::vector<ContingencySet>& get_amended_pairs() const { return amended_pairs_; }
  /// The most that those add to a load. Only if there is such a pair.
  double get_charge_mw(ContingencyId row, ContingencyId column) const {
    return pair_charges_mw_(row, column);
  }
  double find_max_charge_mw() const {
    return amended_pairs_.empty() ? 0 : pair_charges_mw_.maxCoeff();
  }

  /// Not positive for a set within its limit. entry is scratch space.
  double compute_excess_mw(const ContingencySet& set, CaseEntry& entry) const;

 private:
  void compute_pair_charges(std::size_t thread_count);
  void charge_pair_units(ContingencyId first);
  double bound_load_mw(const ContingencySet& set) const;

  const DraftTable& table_;
  const ShedLimits& limits_;
  /// By contingency.
  std::vector<Member> members_;
  std::vector<ContingencyId> armed_;
  std::vector<ContingencySet> amended_pairs_;
  /// Symmetric.
  Eigen::ArrayXXf pair_charges_mw_;
};

}  // namespace ras
