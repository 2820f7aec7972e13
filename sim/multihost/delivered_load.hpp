#pragma once

#include "sim/multihost/host_faults.hpp"
#include "sim/runner/load_meter.hpp"

namespace ras::sim {

/// Compares each controller's telemetry rate with the scenario's, less the modelled loss. A second
/// of the log counts only if no fault kept any zone's telemetry from that controller. The faults
/// are in time order, and include the restarts.
LoadReport measure_delivered_load(const Scenario& scenario, const HostInventory& inventory,
                                  std::span<const HostFault> faults, TimePoint start_time,
                                  std::span<const nlohmann::json> log_records);

}  // namespace ras::sim
