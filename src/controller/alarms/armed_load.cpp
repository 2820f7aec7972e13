#include "controller/alarms/armed_load.hpp"

#include "controller/alarms/protection_state.hpp"
#include "scheme/table/entry.hpp"

namespace ras {

std::vector<ContingencyId> list_inactive_contingencies(const GridModel& model,
                                                       const ComputedTable& computed,
                                                       const FieldHealth& field) {
  std::vector<ContingencyId> inactive;
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    if (is_out_of_service(model, computed, id) || is_detection_lost(model, field, id)) {
      inactive.push_back(id);
    }
  }
  return inactive;
}

ArmedLoad compute_armed_load(const GridModel& model, const ComputedTable& computed,
                             const ArmingMatrix& matrix, std::span<const ContingencyId> inactive) {
  ArmedLoad load{std::vector<bool>(model.contingencies.size()),
                 std::vector<double>(model.zones.size())};
  std::vector<bool> is_counted(model.feeders.size());
  for (ContingencyId id = 0; id < matrix.rows.size(); ++id) {
    if (get_contingency_state(computed.table.common, id) != ContingencyState::armed ||
        std::ranges::binary_search(inactive, id)) {
      continue;
    }
    load.is_armed[id] = true;
    for (const UnitId unit : matrix.rows[id].units) {
      load.units[unit] = computed.details.generator_mw.at(get_generator_index(unit));
    }
    for (const FeederId feeder : matrix.rows[id].feeders) {
      if (!is_counted[feeder]) {
        is_counted[feeder] = true;
        load.zone_mw[model.get_feeder_zone(feeder)] +=
            computed.details.feeder_kw.at(feeder) / 1000.0;
      }
    }
  }
  return load;
}

}  // namespace ras
