#pragma once

// The point mappings that provisioning writes. A site edits them to match its equipment.

#include <span>

#include "grid/grid_model.hpp"
#include "net/goose/station_lan_config.hpp"

namespace ras {

/// Subscribes to one control block for each feeder, and to station blocks with the frequency and
/// the generators and branch ends at the substation. Publishes real and test commands.
/// substation_points is the substation's element of list_substation_points.
StationLanConfig make_substation_lan_config(SubstationId substation,
                                            std::span<const PointId> substation_points,
                                            const StationLink& link);

/// Subscribes to two control blocks of each relay, for each element that the site watches.
/// Detectors A and B differ only in their link.
StationLanConfig make_detector_lan_config(const GridModel& grid, std::uint32_t detector_site,
                                          const StationLink& link,
                                          std::size_t relay_count = max_relay_count,
                                          bool has_voltage = false);

// These add the same control blocks to an existing mapping, under references and APPIDs that it
// does not use.
void add_substation_points(SubstationId substation, std::span<const PointId> substation_points,
                           StationLanConfig& config);
void add_unit_commands(SubstationId substation, const UnitSet& units, bool is_test,
                       StationLanConfig& config);
void add_monitored_element(const ElementSettings& settings, std::size_t relay_count,
                           bool has_voltage, StationLanConfig& config);

}  // namespace ras
