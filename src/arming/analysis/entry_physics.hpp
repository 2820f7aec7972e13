#pragma once

#include "arming/estimation/operating_point.hpp"
#include "grid/frequency_response.hpp"

namespace ras {

/// A full power flow of any set of contingencies, on the state that a table was computed for.
class EntryPhysics {
 public:
  /// units are those that the entry trips. The model must outlive this.
  EntryPhysics(const GridModel& model, const TableDetails& details,
               std::span<const ContingencyId> contingencies, const UnitSet& units = {});
  /// Faster for many sets: intact is the power flow of the table's own topology.
  EntryPhysics(const GridModel& model, const TableDetails& details, const PowerFlow& intact,
               std::span<const ContingencyId> contingencies, const UnitSet& units);

  const PowerFlow& get_power_flow() const { return power_flow_; }
  /// Whether load leaves the main island, or another island loses a supply. Nothing balances those.
  bool splits_grid() const { return splits_grid_; }
  bool is_in_main_island(FeederId feeder) const {
    return power_flow_.get_island(model_.feeders[feeder].bus) == 0;
  }
  /// The load of the feeders that stay in the main island.
  double sum_main_island_mw(std::span<const FeederId> feeders) const;
  /// The supply that the contingencies and the units remove from the main island, beyond the
  /// table's balance headroom.
  double get_deficit_mw() const { return loss_mw_ - headroom_mw_; }

  /// The branches that have left the main island have no flow.
  FlowSolution solve_after_shed(std::span<const FeederId> shed_feeders) const;
  /// From the nominal frequency, with shed_mw shed shed_delay after the outages.
  FrequencyExtremes compute_frequency_extremes(double shed_mw) const;

 private:
  const GridModel& model_;
  OperatingPoint point_;
  PowerFlow power_flow_;
  /// By bus: whether the contingencies have taken it out of the main island.
  std::vector<bool> is_separated_;
  bool splits_grid_ = false;
  double loss_mw_ = 0;
  double headroom_mw_;
};

}  // namespace ras
