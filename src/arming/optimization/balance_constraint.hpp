#pragma once

// The table's balance rule is linear: shed the lost supply, less a headroom that keeps the
// frequency at the security limit. That ignores the delay of the shed and the inertia and governors
// that go with a lost unit. The gap to the first under-frequency stage normally absorbs both, and
// the frequency model is run for the losses that are large enough to doubt it.

#include "arming/estimation/separated_elements.hpp"
#include "arming/network/outage_model.hpp"
#include "arming/optimization/shed_order.hpp"
#include "grid/generator_fleet.hpp"
#include "grid/radial_lines.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {

using timing::shed_delay;

class BalanceConstraint {
 public:
  /// model and radial_lines must outlive this.
  BalanceConstraint(const GridModel& model, const OperatingPoint& point,
                    const GridSnapshot& snapshot, const FlowSolution& solution,
                    const Settings& settings, const RadialLines& radial_lines,
                    const SeparatedElements& separated, std::size_t thread_count);

  const OperatingPoint& get_main_island() const { return point_; }
  const RadialLines& get_radial_lines() const { return radial_lines_; }
  /// Whether the contingency is a radial line with load behind it, which its loss leaves
  /// unbalanced.
  bool separates_load(ContingencyId id) const { return separated_parts_[id].has_load; }
  double get_headroom_mw() const { return headroom_mw_; }
  /// What the balance rule counts: with the gain, and at most the contingency's cap.
  double get_loss_mw(ContingencyId id) const { return losses_mw_[id]; }
  /// What the single entry is sized for.
  double get_uncapped_loss_mw(ContingencyId id) const { return uncapped_losses_mw_[id]; }
  /// What the rule would count with a gain of 1.
  double get_supply_mw(ContingencyId id) const { return supplies_mw_[id]; }
  double get_real_loss_mw(ContingencyId id) const { return real_losses_mw_[id]; }
  /// The reported power at which the rule counts the whole supply: the real loss, or a lower cap.
  /// It is 0 for a line, whose entry does not depend on its report.
  double compute_power_mw(ContingencyId id) const;
  /// The least that the supply can report at its loss while the table still describes the grid.
  double compute_min_power_mw(ContingencyId id) const;
  /// The most that it can report then. id is a unit or an interconnector.
  double compute_max_power_mw(ContingencyId id) const;
  /// The larger of its shares of the inertia, and of the governors' response to a surplus.
  double get_lowering_share(ContingencyId id) const { return lowering_shares_[id]; }
  ResponseShares compute_unit_shares(UnitId unit) const;
  /// The frequency checks then count the units that each line trips. trips must outlive this.
  void set_unit_trips(const UnitTrips& trips) { unit_trips_ = &trips; }
  /// What a deficit can exceed the headroom by before it reaches the first under-frequency stage.
  double get_stage_gap_mw() const { return stage_gap_mw_; }
  /// Lowers what the balance rule counts, and with includes_single also the single entry's size.
  void limit_loss(ContingencyId id, double max_mw, bool includes_single);
  /// Load behind a radial line makes up for none of its loss. So the line's rule reaches deeper by
  /// what it passes of that in the balance list, and ends at the list's last other feeder.
  void skip_separated_load(ContingencyId line, std::span<const RankedFeeder> balance_list);
  /// The most that the entry of a triple leaves to the governors.
  double compute_max_unshed_mw() const;
  /// The generators take up a line's shed within seconds, so it cannot count towards a later loss
  /// of supply. One up to this size may, since the gap from the security limit to the first
  /// under-frequency stage absorbs it.
  double compute_max_unreserved_mw() const;
  /// The deficit of the largest triple.
  double compute_max_deficit_mw() const;

  /// The sets whose deficit exceeds sheddable_mw, or whose frequency falls to the first
  /// under-frequency stage in spite of the shed, in ascending order. Supersets are left out.
  std::vector<ContingencySet> list_insecure_cases(double sheddable_mw) const;
  /// The same for larger sets, as limits on their total loss.
  CascadeLimits compute_cascade_limits(double sheddable_mw) const;
  /// Whether the frequency stays above the first under-frequency stage, with the set's units.
  bool is_secure(const ContingencySet& contingencies, double sheddable_mw) const;

 private:
  /// Bounds on the sums over a set of losses.
  struct WorstCase {
    double inertia_share = 0;
    double governor_share = 0;
    double undershed_mw = 0;
  };

  struct SeparatedPart {
    std::vector<std::uint32_t> generators;
    double load_mw = 0;
    /// Whether any feeder consumes.
    bool has_load = false;
  };

  SeparatedPart find_separated_part(ContingencyId line) const;
  ResponseShares compute_shares(const FrequencyResponse& rest) const;
  /// By contingency, with the units that it trips.
  std::vector<double> list_shares(const std::vector<double>& own_shares,
                                  double ResponseShares::*member) const;
  double sum_unit_values(ContingencyId id, double AvailableUnit::*member) const;
  FrequencyResponse compute_response(std::span<const ContingencyId> lost, double shed_mw,
                                     const UnitSet& tripped_units = {}) const;
  /// The loss that the rule must assume for the contingency alone to be secure.
  double compute_effective_loss_mw(ContingencyId contingency) const;
  double compute_drop_hz(std::span<const ContingencyId> lost, double loss_mw, double shed_mw) const;
  /// A total of up to max_total_mw, below which any set of losses within worst is secure.
  double compute_safe_total_mw(const WorstCase& worst, double max_total_mw) const;

  const GridModel& model_;
  /// Of the main island.
  OperatingPoint point_;
  GeneratorFleet fleet_;
  const RadialLines& radial_lines_;
  const UnitTrips* unit_trips_ = nullptr;
  double load_mw_;
  FrequencyResponse intact_response_;
  double stage_gap_mw_ = 0;
  /// By contingency: what is behind a radial line.
  std::vector<SeparatedPart> separated_parts_;
  /// From the frequency at the event to just above the first under-frequency stage.
  double max_drop_hz_ = 0;
  double headroom_mw_ = 0;
  std::vector<double> losses_mw_;
  std::vector<double> uncapped_losses_mw_;
  std::vector<double> caps_mw_;
  std::vector<double> supplies_mw_;
  /// By contingency: with no gain.
  std::vector<double> real_losses_mw_;
  /// By contingency: the fractions of the grid's inertia and governor response that it removes.
  std::vector<double> inertia_shares_;
  std::vector<double> governor_shares_;
  std::vector<double> lowering_shares_;
  /// By contingency: the lowest measurement of its supply.
  std::vector<double> lowest_readings_mw_;
  /// By contingency: the part of its loss that the rule does not count.
  std::vector<double> undersheds_mw_;
  /// The singles that limit_loss has taken below their supply.
  std::vector<ContingencySet> trimmed_cases_;
};

}  // namespace ras
