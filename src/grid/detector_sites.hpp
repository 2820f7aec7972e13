#pragma once

// Which detectors watch which elements.

#include "grid/grid_model.hpp"

namespace ras {

/// Its detector site, then its remote site if it has one.
std::vector<std::uint32_t> list_contingency_sites(const Contingency& contingency);

/// Contingency::detector_site, by contingency.
std::vector<std::uint32_t> list_first_sites(const GridModel& model);
std::map<ContingencyId, std::uint32_t> list_remote_sites(const GridModel& model);

/// Those that are not retired, in ascending order.
std::vector<ContingencyId> list_site_contingencies(const GridModel& model, std::uint32_t site);

/// Whether the contingency exists, and the node is a detector at one of its sites, and not retired.
bool is_watched_by(const GridModel& model, ContingencyId contingency, NodeId node);

/// Removes the site and renumbers the later ones, unless it is the only site of some contingency.
/// Returns whether it did.
bool try_remove_detector_site(GridModel& model, std::uint32_t site);

/// The power from which a new deployment treats the element as carrying power.
double get_standard_pickup_mw(const GridModel& model, const Contingency& contingency);

}  // namespace ras
