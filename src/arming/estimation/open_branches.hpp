#pragma once

#include "arming/estimation/telemetry_store.hpp"

namespace ras {

/// The branches that read closed and carry no power, although the power flow loads them, and whose
/// flow the other branches have taken over. Their contacts are false or not mapped.
std::vector<std::uint32_t> find_open_branches(const GridModel& model, const TelemetryStore& store,
                                              const GridSnapshot& snapshot);

}  // namespace ras
