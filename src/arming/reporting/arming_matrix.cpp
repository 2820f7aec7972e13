#include "arming/reporting/arming_matrix.hpp"

#include "scheme/table/entry.hpp"

namespace ras {

ArmingMatrix compute_arming_matrix(const GridModel& grid, const ComputedTable& computed) {
  const std::vector<double> zeros(grid.zones.size());
  ArmingMatrix matrix;
  for (ContingencyId contingency = 0; contingency < grid.contingencies.size(); ++contingency) {
    ArmingMatrix::Row row{get_test_entry(computed.table, contingency), zeros,
                          get_test_units(computed.table.common, contingency)};
    for (const FeederId feeder : row.feeders) {
      const ZoneId zone = grid.get_feeder_zone(feeder);
      const double load_mw = computed.details.feeder_kw.at(feeder) / 1000.0;
      row.zone_mw[zone] += load_mw;
    }
    matrix.rows.push_back(std::move(row));
  }
  return matrix;
}

}  // namespace ras
