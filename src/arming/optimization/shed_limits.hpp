#pragma once

#include "arming/network/load_cuts.hpp"
#include "arming/optimization/balance_constraint.hpp"
#include "arming/optimization/relief_bound.hpp"
#include "grid/radial_lines.hpp"

namespace ras {

/// The most load that the entry of a set may shed. The vectors are by contingency.
struct ShedLimits {
  /// Cuts count for at most this share of the safe surplus. A larger area would leave no room for
  /// any relief, although its loss raises the frequency whatever the table does.
  static constexpr double max_cut_share = 0.5;

  /// The surplus that takes the frequency to its upper limit, with every unit in service.
  double surplus_mw = 0;
  /// The supply that is lost, with no gain.
  std::vector<double> losses_mw;
  /// What an event adds to surplus_mw: its loss, less the part of the frequency response that goes
  /// with the unit and with the load that is shed for it.
  std::vector<double> allowances_mw;
  /// That part of the response, as a share of surplus_mw.
  std::vector<double> response_shares;
  /// The operators' caps; infinite for none.
  std::vector<double> caps_mw;
  /// The cuts of two or three lines whose lowest ID this is. Their import uses up surplus_mw.
  std::vector<std::vector<LoadCut>> cuts;
  /// What an interconnector, a unit or a radial line with no load behind it takes from the grid.
  /// Its loss uses up surplus_mw as a cut does.
  std::vector<double> exports_mw;
  /// The most of a pair's relief that may count towards a later loss of supply.
  double max_miscounted_mw = 0;
  ReliefBound relief_bound;
  RadialLines radial_lines;
  /// The share of a shed that it takes from the surplus, because its damping goes with it.
  double damping_share = 0;
  /// Null if no entry trips a unit. It must outlive this.
  const UnitTrips* unit_trips = nullptr;

  /// The part of exports_mw that allowances_mw has, so that a large export leaves room for relief.
  double limit_export_mw(double export_mw) const;
  /// What a unit's trip adds to surplus_mw, as in allowances_mw, and the sum over a set's units.
  double compute_allowance_mw(const AvailableUnit& unit) const;
  double compute_unit_allowance_mw(const ContingencySet& contingencies) const;
  double compute_allowance_mw(const UnitIndices& units) const;
  double sum_caps_mw(const ContingencySet& contingencies) const;
  /// These two leave reserved_mw of the surplus unused. The second is within the caps too.
  double compute_uncapped_shed_mw(const ContingencySet& contingencies,
                                  double reserved_mw = 0) const;
  double compute_max_shed_mw(const ContingencySet& contingencies, double reserved_mw = 0) const;
};

/// The limits for a frequency within its ordinary wander.
ShedLimits make_shed_limits(const GridModel& model, const GridSnapshot& snapshot,
                            const Settings& settings, const BalanceConstraint& balance,
                            std::span<const LoadCut> cuts);

}  // namespace ras
