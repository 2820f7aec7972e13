#pragma once

#include "arming/calculation/compute_table.hpp"
#include "arming/local_default/load_range.hpp"

namespace ras {

/// Adds what a live table's singles shed beyond the shares, at each of the levels. Flows are linear
/// in the load level and in the shed, so amounts between two levels secure the levels between.
void add_default_quotas(const GridModel& model, const Settings& settings,
                        std::span<const StudiedLoad> levels, ComputeOptions options,
                        LocalDefault& local_default);

/// Reduces the quotas until every contingency is within its cap, and any three are within the
/// surplus that the frequency allows at each of the levels. Sets the reliefs and the allowances.
void bound_default_quotas(const GridModel& model, const Settings& settings,
                          std::span<const StudiedLoad> levels, LocalDefault& local_default);

}  // namespace ras
