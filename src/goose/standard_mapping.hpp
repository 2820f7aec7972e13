#pragma once

// The point mappings that provisioning writes. A site edits them to match its equipment.

#include <span>

#include "config/station_lan_config.hpp"
#include "grid/grid_model.hpp"

namespace ras {

/// Subscribes to one control block for each feeder, and to station blocks with the frequency and
/// the generators and branch ends at the substation. Publishes real and test commands.
/// substation_points is the substation's element of list_substation_points.
StationLanConfig make_substation_lan_config(SubstationId substation,
                                            std::span<const PointId> substation_points,
                                            const StationLink& link);

/// Subscribes to one control block for each contingency of the detector site. Detectors A and B
/// differ only in their link.
StationLanConfig make_detector_lan_config(const GridModel& grid, std::uint32_t detector_site,
                                          const StationLink& link);

}  // namespace ras
