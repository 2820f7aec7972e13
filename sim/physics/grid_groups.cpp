// The named groups of a generated grid.

#include <fmt/core.h>

#include <algorithm>
#include <span>

#include "sim/physics/grid_layout.hpp"

namespace ras::sim {
namespace {

constexpr std::size_t tower_line_count = 3;
/// With fewer, each zone is so large that the relief for several circuits causes over-frequency.
constexpr std::size_t min_zone_count = 24;

/// Adds nothing unless every element is monitored.
void add_group(GridModel& model, std::string name, ContingencyKind kind,
               std::span<const std::uint32_t> elements) {
  ContingencyGroup group{std::move(name)};
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    const Contingency& contingency = model.contingencies[id];
    if (contingency.kind == kind && std::ranges::count(elements, contingency.element) > 0) {
      group.contingencies.push_back(id);
    }
  }
  if (elements.size() > 1 && group.contingencies.size() == elements.size()) {
    model.groups.push_back(std::move(group));
  }
}

}  // namespace

void add_groups(GridLayout& layout) {
  GridModel& model = layout.model;
  add_group(model, "Bipole", ContingencyKind::interconnector,
            std::span(layout.interconnectors).subspan(1, 2));
  if (layout.zones.size() < min_zone_count) {
    return;
  }
  std::vector<std::uint32_t> right_of_way;
  std::vector<std::uint32_t> busbar = {layout.corridors.front().circuits[1]};
  for (std::size_t index = 0; index < layout.corridors.size(); ++index) {
    const Corridor& corridor = layout.corridors[index];
    if (index < tower_line_count) {
      add_group(model, fmt::format("Tower line {}", index), ContingencyKind::line,
                corridor.circuits);
    }
    if (index < ContingencyGroup::max_size) {
      right_of_way.push_back(corridor.circuits[0]);
    }
    // One whole corridor of the first zone, and one circuit of each of the next two.
    if (index % layout.zones.size() == 0 && corridor.rank < 3) {
      busbar.push_back(corridor.circuits[0]);
    }
  }
  add_group(model, "Busbar Z0", ContingencyKind::line, busbar);
  add_group(model, "Right of way", ContingencyKind::line, right_of_way);
}

}  // namespace ras::sim
