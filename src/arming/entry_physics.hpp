#pragma once

#include "arming/operating_point.hpp"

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
  double get_deficit_mw() const { return deficit_mw_; }

  FlowSolution solve_after_shed(std::span<const FeederId> shed_feeders) const;

 private:
  OperatingPoint point_;
  PowerFlow power_flow_;
  bool splits_grid_ = false;
  double deficit_mw_ = 0;
};

}  // namespace ras
