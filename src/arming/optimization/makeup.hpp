#pragma once

// The choice of feeders for a make-up or a manual shed, on the measured grid.

#include "arming/estimation/operating_point.hpp"
#include "arming/optimization/relief_bound.hpp"
#include "arming/types/settings.hpp"

namespace ras {

/// A shed may differ from the committed amount by 5%, of which the rest is left for load drift.
inline constexpr double max_shed_error = 0.03;

/// The feeders that the table makes available and that are sheddable in the state, in the priority
/// order of settings, which can be newer than the table. With no zone, those of the whole grid.
std::vector<FeederId> list_shed_candidates(const GridModel& model, const TableDetails& details,
                                           const Settings& settings, const GridSnapshot& state,
                                           std::optional<ZoneId> zone = {});

/// The first candidates, until their load reaches amount_mw or none is left.
std::vector<FeederId> select_by_priority(std::span<const double> feeder_mw,
                                         std::vector<FeederId> candidates, double amount_mw);

struct MakeupTarget {
  /// No branch is relieved further than this. For a line, the amount goes where a flow is furthest
  /// above it.
  std::vector<double> planned_flows_mw;
  /// The committed amount minus what has been shed, and the error that is accepted.
  double missing_mw = 0;
  double tolerance_mw = 0;
  /// The limit of the selection. Only an overload takes it beyond missing_mw + tolerance_mw.
  double max_mw = 0;
  bool has_lost_supply = false;
  /// A feeder relieves a branch if it does so by at least this fraction of its load.
  double min_relief = 0;
  /// What a table's entry has left. That table has applied the ReliefBound to each part of it.
  double entry_mw = 0;
  /// Bounds the load beyond missing_mw and entry_mw.
  ReliefBound relief_bound;
  std::vector<ContingencyId> contingencies;
  /// If not empty, the measured magnitudes, which replace the computed ones. A branch with NaN is
  /// not relieved.
  std::vector<double> measured_flows_mw;
};

struct MakeupSelection {
  /// The most useful first.
  std::vector<FeederId> feeders;
  /// Whether they restore both the amount and the relief.
  bool is_sufficient = true;
};

/// candidates are in priority order. last_resorts join them only if they do not suffice.
MakeupSelection select_makeup(const GridModel& model, const OperatingPoint& point,
                              std::vector<FeederId> candidates, const MakeupTarget& target,
                              std::span<const FeederId> last_resorts = {});

}  // namespace ras
