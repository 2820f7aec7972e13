#pragma once

// Faults that were applied to the real machines, as the audit and paths.jsonl need them.

#include <nlohmann/json.hpp>

#include "sim/multihost/host_inventory.hpp"
#include "sim/runner/availability.hpp"

namespace ras::sim {

struct HostFault {
  TimePoint time{};
  /// "kill", "power_loss", "restart", "partition" (from all other hosts) or "heal".
  std::string action;
  std::vector<std::uint32_t> hosts;
};

/// Throws InputError.
std::vector<HostFault> load_host_faults(const std::filesystem::path& path,
                                        const HostInventory& inventory);

/// Returns the fault's line of steps.jsonl, and records its effect on the nodes and the network.
nlohmann::json apply_host_fault(const HostFault& fault, const HostMap& hosts, NetworkModel& network,
                                AvailabilityHistory& availability);

}  // namespace ras::sim
