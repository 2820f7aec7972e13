#pragma once

#include <span>

#include "arming/estimation/grid_snapshot.hpp"
#include "grid/power_flow.hpp"

namespace ras {

/// What devices other than a supply's own meter say about its output.
struct SupplyEvidence {
  std::optional<float> relay_mw;
  /// The output with which the measurements at its bus add up to 0.
  std::optional<float> bus_balance_mw;
  /// The meter has repeated one value for seconds, which may or may not be a fault.
  bool is_meter_constant = false;
};

/// Completes a snapshot whose feeders and generators are screened: replaces their untrusted
/// values, merges the two ends of each branch, sets the frequency and alarms topology changes.
/// open_relays report their element open, which counts where its own points are not trusted.
void complete_snapshot(const GridModel& model, std::span<const PointState> from_ends,
                       std::span<const PointState> to_ends, std::span<const PointState> frequencies,
                       std::span<const ContingencyId> open_relays,
                       std::span<const SupplyEvidence> evidence, GridSnapshot& snapshot);

/// Absent for a singular network, which the calculation of the table reports.
std::optional<PowerFlow> try_factor_network(const GridModel& model, const Topology& topology);

/// The supply that an element that is out of service would carry after its return; 0 for a line.
double estimate_returning_supply_mw(const GridModel& model, const GridSnapshot& snapshot,
                                    const Contingency& contingency);

/// A crew can close feeders at a substation that the controllers do not hear. For each zone, takes
/// its silent open feeders as closed if that explains the measured flows much better.
void infer_silent_recloses(const GridModel& model, GridSnapshot& snapshot);

}  // namespace ras
