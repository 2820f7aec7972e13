#pragma once

// The table's balance rule is linear: shed the lost supply, less a headroom that keeps the
// frequency at the security limit. That ignores the delay of the shed and the inertia and governors
// that go with a lost unit. The gap to the first under-frequency stage normally absorbs both, and
// the frequency model is run for the losses that are large enough to doubt it.

#include "arming/outage_model.hpp"
#include "grid/frequency_response.hpp"
#include "protocol/timing.hpp"

namespace ras {

/// A three-cycle breaker at 60 Hz interrupts its current this long after the command.
inline constexpr Duration breaker_time = 50ms;
/// A held trip uses nearly all of its deadline, so the frequency must be secure with all of it.
inline constexpr Duration shed_delay = timing::trip_deadline + breaker_time;

/// Every power is in MW of the operating point's feeders, and holds at every load level.
class BalanceConstraint {
 public:
  /// model and point must outlive this.
  BalanceConstraint(const GridModel& model, const OperatingPoint& point,
                    const GridSnapshot& snapshot, const std::vector<LoadLevel>& levels,
                    const Settings& settings);

  double get_headroom_mw() const { return headroom_mw_; }
  /// Gain included.
  double get_loss_mw(ContingencyId contingency) const { return losses_mw_[contingency]; }
  /// The deficit of the largest triple.
  double compute_max_deficit_mw() const;

  /// The sets whose deficit exceeds sheddable_mw, or whose frequency falls to the first
  /// under-frequency stage in spite of the shed, in ascending order. Supersets are left out.
  std::vector<ContingencySet> list_insecure_cases(double sheddable_mw) const;
  /// The same for larger sets, as limits on their total loss.
  CascadeLimits compute_cascade_limits(double sheddable_mw) const;

 private:
  struct Level {
    double feeder_scale = 1;
    double load_mw = 0;
    /// By contingency, with no gain.
    std::vector<double> losses_mw;
  };

  /// Bounds on the sums over a set of losses.
  struct WorstCase {
    double inertia_share = 0;
    double governor_share = 0;
    double undershed_mw = 0;
  };

  void compute_response_shares();
  FrequencyResponse compute_response(const Level& level, std::span<const ContingencyId> lost,
                                     double shed_mw) const;
  /// The loss that the rule must assume for the contingency alone to be secure.
  double compute_effective_loss_mw(const Level& level, ContingencyId contingency) const;
  double compute_drop_hz(const Level& level, std::span<const ContingencyId> lost, double loss_mw,
                         double shed_mw) const;
  bool is_secure(const ContingencySet& contingencies, double sheddable_mw) const;
  /// A total of up to max_total_mw, below which any set of losses within worst is secure.
  double compute_safe_total_mw(const WorstCase& worst, double max_total_mw) const;

  const GridModel& model_;
  const OperatingPoint& point_;
  std::vector<Level> levels_;
  /// From the frequency at the event to just above the first under-frequency stage.
  double max_drop_hz_;
  double headroom_mw_;
  std::vector<double> losses_mw_;
  /// By contingency: the largest over the levels, with no gain.
  std::vector<double> real_losses_mw_;
  /// By contingency: the fractions of the grid's inertia and governor response that it removes.
  std::vector<double> inertia_shares_;
  std::vector<double> governor_shares_;
  /// By contingency: the part of its loss that the rule does not count.
  std::vector<double> undersheds_mw_;
};

}  // namespace ras
