#include "grid/import/radial_infeeds.hpp"

#include <algorithm>

#include "grid/radial_lines.hpp"

namespace ras {

std::set<std::uint32_t> find_radial_infeeds(const GridModel& model,
                                            std::span<const double> branch_flow_mw,
                                            std::span<const std::uint32_t> branches) {
  constexpr double tolerance_mw = 1e-3;
  GridModel all_monitored{.buses = model.buses, .branches = model.branches};
  for (const std::uint32_t branch : branches) {
    all_monitored.contingencies.push_back({{}, ContingencyKind::line, branch});
  }
  const RadialLines radial_lines(all_monitored, Topology(model).branches);
  std::set<std::uint32_t> infeeds;
  for (const ContingencyId line : radial_lines.get_lines()) {
    const Branch& branch = model.branches[branches[line]];
    const double supply_mw = radial_lines.get_direction(line) * branch_flow_mw[branches[line]];
    const auto covers_line = [&](const Generator& unit) {
      return unit.is_in_service && unit.output_mw > supply_mw - tolerance_mw &&
             radial_lines.is_bus_behind(unit.bus, line);
    };
    const bool is_internal =
        model.buses[branch.from_bus].substation == model.buses[branch.to_bus].substation;
    if (supply_mw > 0 && !(is_internal && std::ranges::any_of(model.generators, covers_line))) {
      infeeds.insert(branches[line]);
    }
  }
  return infeeds;
}

}  // namespace ras
