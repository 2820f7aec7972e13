#pragma once

// What each node is given from the grid model, apart from files, keys and addresses.

#include "arming/reporting/computed_image.hpp"
#include "config/node_config.hpp"
#include "grid/grid_model.hpp"
#include "scheme/protocol/table_fragments.hpp"
#include "scheme/table/arming_table.hpp"

namespace ras {

SchemeLayout make_scheme_layout(const GridModel& grid, std::uint32_t controller_count);
std::vector<std::vector<FeederConfig>> group_feeders_by_substation(const GridModel& grid);
std::vector<std::vector<UnitConfig>> group_units_by_substation(const GridModel& grid);
/// The snapshot time is the epoch, so that every default that the controllers commit is newer.
TableImage make_default_image(const ComputedTable& computed,
                              const OutputSwitch& output_switch = {});

}  // namespace ras
