#pragma once

// Brings a site's mapping file up to a changed model. Whatever the site has edited stays, and so
// does the layout of every data set that its equipment subscribes to.

#include <span>

#include "net/goose/station_lan_config.hpp"

namespace ras {

/// earlier_points and points are the substation's, in ascending order, in the model that the
/// mapping is for and in the new one. A retired feeder keeps its position in the command data sets.
StationLanConfig update_substation_mapping(StationLanConfig mapping, SubstationId substation,
                                           std::span<const PointId> earlier_points,
                                           std::span<const PointId> points);

/// earlier_standard and standard are the standard mappings for the same two models.
StationLanConfig update_detector_mapping(StationLanConfig mapping,
                                         const StationLanConfig& earlier_standard,
                                         const StationLanConfig& standard);

}  // namespace ras
