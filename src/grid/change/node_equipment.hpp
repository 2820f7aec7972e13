#pragma once

// Which part of the model is in a node's own files, and so does not reach it over the WAN.

#include "grid/grid_model.hpp"

namespace ras {

/// For each active detector and substation, a digest of its own equipment: a substation's zone,
/// points and under-frequency stages, and a detector's elements. It is never 0. Node files store
/// it, so the function must not change.
std::map<NodeId, std::uint32_t> compute_equipment_digests(const GridModel& model);

/// Whether a node of the role lacks an address or a key, if its files are for the model provisioned
/// and current is a successor of that.
bool needs_new_routes(const GridModel& provisioned, const GridModel& current, Role role,
                      bool is_multicast);

}  // namespace ras
