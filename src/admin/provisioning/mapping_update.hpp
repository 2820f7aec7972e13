#pragma once

// Brings a site's mapping file up to a changed model. Whatever the site has edited stays, and so
// does the layout of every data set that its equipment subscribes to.

#include <functional>
#include <set>
#include <span>

#include "config/node_file.hpp"

namespace ras {

/// Includes a point of the kind contingency for each element that has relays.
std::set<PointId> list_mapped_points(const StationLanConfig& mapping);

/// earlier_points and points are the substation's, in ascending order, in the model that the
/// mapping is for and in the new one. A retired feeder keeps its position in the command data sets.
StationLanConfig update_substation_mapping(StationLanConfig mapping, SubstationId substation,
                                           std::span<const PointId> earlier_points,
                                           std::span<const PointId> points);

/// Publishes the real and the test command of each of the file's units that mapping lacks. A unit
/// that is no longer registered keeps its position, like a retired feeder.
void add_missing_unit_commands(const NodeFile& file, StationLanConfig& mapping);

/// earlier_standard and standard are the standard mappings for the same two models.
StationLanConfig update_detector_mapping(StationLanConfig mapping,
                                         const StationLanConfig& earlier_standard,
                                         const StationLanConfig& standard);

/// Gives each point and element that updated adds to previous the mapping that it has in the first
/// of the copies that maps it, instead of the standard one. That is not done if the site has
/// changed one of its data sets since, or mapped one of its signals to other equipment. Returns a
/// note for each such point or element. load_copies is called only if something was added.
std::vector<std::string> restore_commissioned_mappings(
    const StationLanConfig& previous,
    const std::function<std::vector<StationLanConfig>()>& load_copies, StationLanConfig& updated);

}  // namespace ras
