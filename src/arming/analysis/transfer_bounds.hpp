#pragma once

// Bounds on the transfers of outage_model.hpp over all triples. For each member c of a set,
//
//   t[c] = power of c after the shed + sum over the other members d of coupling(c, d) * t[d]
//
// The power is an interval, from the ShedEnvelope and the drift. The triples that contain a
// strongly coupled pair are solved for those intervals. In all others the system is diagonally
// dominant, which bounds it.

#include "arming/analysis/search_scope.hpp"

namespace ras {

/// Intervals, elementwise.
template <typename Array>
struct Intervals {
  Array center;
  Array radius;

  float get_max_product(Eigen::Index index, float factor) const {
    return factor * center[index] + std::abs(factor) * radius[index];
  }
  static Intervals from_bounds(const Array& lower, const Array& upper) {
    return {(lower + upper) / 2, (upper - lower) / 2};
  }
};

using IntervalVector = Intervals<Eigen::ArrayXf>;
using IntervalMatrix = Intervals<Eigen::ArrayXXf>;

/// What a third contingency can do to the transfers of one pair. The vectors are by that third.
struct ThirdBounds {
  /// The inverse of the pair's coupling matrix.
  Eigen::Matrix2f inverse_coupling = Eigen::Matrix2f::Identity();
  /// The exact power of each member after the pair's shed.
  Eigen::Vector2f powers_mw = Eigen::Vector2f::Zero();
  /// How far drift can move those powers, where that is not in power_changes_mw.
  Eigen::Vector2f power_drifts_mw = Eigen::Vector2f::Zero();
  /// The change of each member's power by the feeders that the third adds to the entry.
  std::array<IntervalVector, 2> power_changes_mw;
  /// The third's own transfer.
  IntervalVector transfers_mw;
  /// The determinant of the triple's coupling matrix over that of the pair's.
  Eigen::ArrayXf pivots;
  /// 1 if the third can extend the pair's own lists, and otherwise 0.
  Eigen::ArrayXf extends_lists;
};

class TransferBounds {
 public:
  /// The scope must outlive this.
  explicit TransferBounds(const SearchScope& scope);

  /// The triples of the scope that split the grid. No bound holds for them.
  const std::vector<ContingencySet>& get_splitting_triples() const { return splitting_triples_; }
  /// By contingency: its transfer in any other triple of the scope.
  const IntervalVector& get_transfers_mw() const { return transfers_mw_; }
  /// By other contingency d: coupling(contingency, d).
  auto get_couplings_into(ContingencyId contingency) const {
    return transposed_couplings_.col(contingency);
  }
  /// Element (d, c): the power of c in a triple differs from its power as a single by at most the
  /// sum of these shares over the two other members d.
  const IntervalMatrix& get_power_shares_mw() const { return power_shares_mw_; }
  const EntryWeights& get_single_weights(ContingencyId contingency) const {
    return single_weights_[contingency];
  }
  std::span<const ShedLoad> get_single_loads(ContingencyId contingency) const {
    return single_loads_[contingency];
  }

  /// After the contingency's own feeders and units.
  float get_single_power_mw(ContingencyId contingency) const {
    return single_powers_mw_[contingency];
  }

  /// The effect of an entry's feeders on the power of a contingency's element.
  float compute_shed_effect_mw(ContingencyId contingency, const EntryWeights& entry) const {
    return entry.compute_effect(prefix_sums_.col(contingency));
  }
  float compute_power_mw(ContingencyId contingency, const EntryWeights& entry) const {
    return unshed_powers_mw_[contingency] + compute_shed_effect_mw(contingency, entry);
  }
  /// entry is the pair's. The pair must not split the grid.
  void compute_third_bounds(const ContingencySet& pair, const EntryWeights& entry,
                            ThirdBounds& bounds) const;

 private:
  /// By contingency.
  struct Range {
    Eigen::ArrayXf lower;
    Eigen::ArrayXf upper;
  };

  void compute_element_ranges();
  void compute_power_shares();
  IntervalVector compute_power_bounds() const;
  void bound_weak_triples(const IntervalVector& powers_mw, Range& range) const;
  void bound_strong_triples(const IntervalVector& powers_mw, Range& range);
  void include_strong_pair(const ContingencySet& pair, const IntervalVector& powers_mw,
                           Range& range, std::vector<ContingencySet>& splitting_triples) const;
  /// Requires the members' powers in bounds, and the third's power in bounds.transfers_mw.
  void solve_thirds(const ContingencySet& pair, ThirdBounds& bounds) const;
  void compute_power_changes(ContingencyId member, ContingencyId other,
                             const Eigen::ArrayXf& extends_lists, IntervalVector& changes_mw) const;

  const SearchScope& scope_;
  /// Element (c, d) is coupling(c, d); the diagonal is 0.
  Eigen::ArrayXXf couplings_;
  Eigen::ArrayXXf transposed_couplings_;
  /// 1 for a loss of supply or a line that trips units, and otherwise 0.
  Eigen::ArrayXf loses_supply_;
  /// Gains included, if the scope applies them.
  Eigen::ArrayXf unshed_powers_mw_;
  Eigen::ArrayXf single_powers_mw_;
  /// How far drift can move single_powers_mw_.
  Eigen::ArrayXf single_drifts_mw_;
  std::vector<EntryWeights> single_weights_;
  std::vector<std::vector<ShedLoad>> single_loads_;
  /// One column for each element.
  Eigen::ArrayXXf prefix_sums_;
  /// Element (c, part): the effect of any subset of the part on the power of c.
  IntervalMatrix part_effects_mw_;
  /// Element (c, d): the effect of the entry of d, and of the envelope of both, on the power of c.
  IntervalMatrix partner_effects_mw_;
  IntervalMatrix transposed_partner_effects_mw_;
  IntervalMatrix power_shares_mw_;
  IntervalVector transfers_mw_;
  std::vector<ContingencySet> splitting_triples_;
};

}  // namespace ras
