#include "arming/network/radial_losses.hpp"

namespace ras {

double get_lost_supply_mw(const GridModel& model, const RadialLines& radial_lines,
                          const FlowSolution& solution, ContingencyId id) {
  const Contingency& contingency = model.contingencies[id];
  const int sign = contingency.kind == ContingencyKind::line ? radial_lines.get_direction(id) : 1;
  return sign == 0 ? 0 : sign * get_element_flow_mw(contingency, solution);
}

OperatingPoint remove_lost_parts(const GridModel& model, const RadialLines& radial_lines,
                                 OperatingPoint point, std::span<const ContingencyId> lost) {
  for (const ContingencyId id : lost) {
    point.topology.set_in_service(model.contingencies[id], false);
    if (!radial_lines.is_radial(id)) {
      continue;
    }
    for (std::size_t unit = 0; unit < model.generators.size(); ++unit) {
      if (radial_lines.is_bus_behind(model.generators[unit].bus, id)) {
        point.topology.generators[unit] = false;
      }
    }
    for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
      if (radial_lines.is_bus_behind(model.feeders[feeder].bus, id)) {
        point.feeder_mw[feeder] = 0;
      }
    }
  }
  return point;
}

}  // namespace ras
