#pragma once

#include "base/csv/csv_table.hpp"
#include "grid/grid_model.hpp"

namespace ras {

/// Whether a cell of the feeder register's zone column is the name of no zone of grid.
bool has_new_zone(const CsvTable& table, const GridModel& grid);

/// Puts each substation in the zone that its rows name. One without such a row stays in its zone if
/// the register names that zone or are_zones_in_service is set, and otherwise joins the zone of its
/// nearest neighbour. Zones that are left without a substation are removed. Throws InputError if
/// the rows of one substation disagree.
void define_zones(const CsvTable& table, bool are_zones_in_service, GridModel& grid);

/// zones is by substation. Gives each one that has none the zone of the nearest that has one,
/// counted in branches, or else fallback.
std::vector<ZoneId> complete_zones(const GridModel& grid, std::vector<std::optional<ZoneId>> zones,
                                   ZoneId fallback);

}  // namespace ras
