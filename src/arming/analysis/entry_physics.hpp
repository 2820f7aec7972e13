#pragma once

#include "arming/estimation/operating_point.hpp"
#include "grid/frequency_response.hpp"

namespace ras {

/// A full power flow of any set of contingencies, on the state that a table was computed for.
class EntryPhysics {
 public:
  /// The model must outlive this.
  EntryPhysics(const GridModel& model, const TableDetails& details,
               std::span<const ContingencyId> contingencies);

  const PowerFlow& get_power_flow() const { return power_flow_; }
  bool splits_grid() const { return splits_grid_; }
  /// The supply that the contingencies remove, beyond the table's balance headroom.
  double get_deficit_mw() const { return loss_mw_ - headroom_mw_; }

  FlowSolution solve_after_shed(std::span<const FeederId> shed_feeders) const;
  /// From the nominal frequency, with shed_mw shed shed_delay after the outages.
  FrequencyExtremes compute_frequency_extremes(double shed_mw) const;

 private:
  const GridModel& model_;
  OperatingPoint point_;
  PowerFlow power_flow_;
  bool splits_grid_ = false;
  double loss_mw_ = 0;
  double headroom_mw_;
};

}  // namespace ras
