#include "arming/estimation/operating_point.hpp"

#include <cmath>
#include <functional>

namespace ras {
namespace {

std::vector<bool> make_service_flags(std::size_t count, const std::vector<std::uint32_t>& open) {
  std::vector<bool> flags(count, true);
  for (const std::uint32_t index : open) {
    flags.at(index) = false;
  }
  return flags;
}

std::vector<std::uint32_t> list_open_elements(const std::vector<bool>& service_flags) {
  std::vector<std::uint32_t> open;
  for (std::uint32_t index = 0; index < service_flags.size(); ++index) {
    if (!service_flags[index]) {
      open.push_back(index);
    }
  }
  return open;
}

}  // namespace

OperatingPoint make_operating_point(const GridModel& model, const GridSnapshot& snapshot) {
  OperatingPoint point{.topology = Topology(model)};
  for (const PointState& feeder : snapshot.feeders) {
    point.feeder_mw.push_back(feeder.is_closed ? feeder.mw : 0);
  }
  for (std::size_t index = 0; index < model.generators.size(); ++index) {
    point.topology.generators[index] = snapshot.generators[index].is_closed;
    point.generator_mw.push_back(snapshot.generators[index].mw);
  }
  for (std::size_t index = 0; index < model.branches.size(); ++index) {
    point.topology.branches[index] = snapshot.branches[index].is_closed;
  }
  return point;
}

OperatingPoint make_operating_point(const GridModel& model, const TableDetails& details) {
  OperatingPoint point{.topology = Topology(model)};
  point.topology.branches = make_service_flags(model.branches.size(), details.open_branches);
  point.topology.generators = make_service_flags(model.generators.size(), details.open_generators);
  for (const std::int32_t load_kw : details.feeder_kw) {
    point.feeder_mw.push_back(load_kw / 1000.0);
  }
  point.generator_mw.assign(details.generator_mw.begin(), details.generator_mw.end());
  return point;
}

Islands find_snapshot_islands(const GridModel& model, const GridSnapshot& snapshot) {
  std::vector<bool> is_closed(snapshot.branches.size());
  std::transform(snapshot.branches.begin(), snapshot.branches.end(), is_closed.begin(),
                 std::mem_fn(&PointState::is_closed));
  return find_islands(model, is_closed);
}

OperatingPoint restrict_to_main_island(const GridModel& model, OperatingPoint point) {
  const Islands islands = find_islands(model, point.topology.branches);
  for (std::size_t index = 0; index < model.generators.size(); ++index) {
    if (islands.bus_islands[model.generators[index].bus] != 0) {
      point.topology.generators[index] = false;
      point.generator_mw[index] = 0;
    }
  }
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    if (islands.bus_islands[model.feeders[feeder].bus] != 0) {
      point.feeder_mw[feeder] = 0;
    }
  }
  return point;
}

void store_operating_point(const OperatingPoint& point, TableDetails& details) {
  for (const double load_mw : point.feeder_mw) {
    details.feeder_kw.push_back(static_cast<std::int32_t>(std::lround(load_mw * 1000)));
  }
  details.generator_mw.assign(point.generator_mw.begin(), point.generator_mw.end());
  details.open_branches = list_open_elements(point.topology.branches);
  details.open_generators = list_open_elements(point.topology.generators);
}

double get_element_flow_mw(const Contingency& contingency, const FlowSolution& solution) {
  if (contingency.is_retired) {
    return 0;
  }
  return contingency.kind == ContingencyKind::line
             ? solution.branch_flow_mw[contingency.element]
             : solution.generator_output_mw[contingency.element];
}

}  // namespace ras
