#pragma once

// A branch's direction is only a convention of its file, but its meters and relays are wired for
// it. So a branch keeps the direction that it has in service.

#include <span>

#include "grid/grid_model.hpp"

namespace ras {

/// Exchanges the ends of the branches with these indices. The DC and AC networks stay the same.
void reverse_branches(std::span<const std::size_t> indices, GridModel& model);

/// The indices of the branches that proposed lists from the other substation than current does.
/// substation_ids has the ID in current of each substation of proposed. Branches without asset keys
/// count only if each model has one direction between their substations.
std::vector<std::size_t> list_reversed_branches(const GridModel& current, const GridModel& proposed,
                                                std::span<const SubstationId> substation_ids);

}  // namespace ras
