#include "grid/radial_lines.hpp"

#include <algorithm>

#include "grid/islands.hpp"

namespace ras {
namespace {

constexpr std::uint32_t no_position = UINT32_MAX;

/// A depth-first search. A branch is a bridge if no other branch leaves the subtree below it.
struct BridgeSearch {
  BridgeSearch(const GridModel& model, const std::vector<bool>& is_branch_in_service, BusIndex root)
      : positions(model.buses.size(), no_position),
        subtree_ends(model.buses.size()),
        lower_buses(model.branches.size()) {
    std::vector<std::vector<std::uint32_t>> bus_branches(model.buses.size());
    for (std::uint32_t index = 0; index < model.branches.size(); ++index) {
      if (is_branch_in_service[index]) {
        bus_branches[model.branches[index].from_bus].push_back(index);
        bus_branches[model.branches[index].to_bus].push_back(index);
      }
    }
    struct Frame {
      BusIndex bus = 0;
      std::optional<std::uint32_t> parent_branch;
      /// The lowest position that a branch from the subtree reaches, other than parent_branch.
      std::uint32_t min_position = 0;
    };
    positions[root] = bus_count++;
    for (std::vector<Frame> stack = {{root}}; !stack.empty();) {
      const Frame frame = stack.back();
      std::vector<std::uint32_t>& branches = bus_branches[frame.bus];
      if (branches.empty()) {
        stack.pop_back();
        subtree_ends[frame.bus] = bus_count;
        if (frame.parent_branch) {
          stack.back().min_position = std::min(stack.back().min_position, frame.min_position);
          if (frame.min_position == positions[frame.bus]) {
            lower_buses[*frame.parent_branch] = frame.bus;
          }
        }
        continue;
      }
      const std::uint32_t index = branches.back();
      branches.pop_back();
      const Branch& branch = model.branches[index];
      const BusIndex other = branch.from_bus == frame.bus ? branch.to_bus : branch.from_bus;
      if (positions[other] == no_position) {
        positions[other] = bus_count++;
        stack.push_back({other, index, positions[other]});
      } else if (index != frame.parent_branch) {
        stack.back().min_position = std::min(frame.min_position, positions[other]);
      }
    }
  }

  std::uint32_t bus_count = 0;
  /// By bus. Its subtree has the positions from its own up to its subtree_ends.
  std::vector<std::uint32_t> positions;
  std::vector<std::uint32_t> subtree_ends;
  /// By branch: for a bridge, its end that is further from the root.
  std::vector<std::optional<BusIndex>> lower_buses;
};

}  // namespace

RadialLines::RadialLines(const GridModel& model, const std::vector<bool>& is_branch_in_service)
    : parts_(model.contingencies.size()) {
  // Of two equal parts, find_islands takes the one with the lowest bus, and so with this root.
  BridgeSearch search(model, is_branch_in_service,
                      find_islands(model, is_branch_in_service).first_buses.front());
  for (ContingencyId id = 0; id < parts_.size(); ++id) {
    const Contingency& contingency = model.contingencies[id];
    Part& part = parts_[id];
    if (contingency.is_retired) {
      continue;
    }
    if (contingency.kind != ContingencyKind::line) {
      part.bus = model.generators[contingency.element].bus;
    } else if (const std::optional<BusIndex> lower = search.lower_buses[contingency.element]) {
      const Branch& branch = model.branches[contingency.element];
      part.begin = search.positions[*lower];
      part.end = search.subtree_ends[*lower];
      part.is_complement = 2 * (part.end - part.begin) > search.bus_count;
      const bool is_from_bus_behind = (branch.from_bus == *lower) != part.is_complement;
      part.direction = is_from_bus_behind ? 1 : -1;
      part.bus = is_from_bus_behind ? branch.to_bus : branch.from_bus;
      lines_.push_back(id);
    }
  }
  positions_ = std::move(search.positions);
}

bool RadialLines::is_bus_behind(BusIndex bus, ContingencyId line) const {
  if (!is_radial(line) || positions_[bus] == no_position) {
    return false;
  }
  const Part& part = parts_[line];
  return (positions_[bus] >= part.begin && positions_[bus] < part.end) != part.is_complement;
}

bool RadialLines::is_behind(ContingencyId id, ContingencyId line) const {
  const std::optional<BusIndex> bus = id < parts_.size() ? parts_[id].bus : std::nullopt;
  return bus && is_bus_behind(*bus, line);
}

std::optional<ContingencyId> RadialLines::find_nearest_line(ContingencyId id) const {
  std::optional<ContingencyId> nearest;
  for (const ContingencyId line : lines_) {
    if (is_behind(id, line) && (!nearest || is_behind(line, *nearest))) {
      nearest = line;
    }
  }
  return nearest;
}

}  // namespace ras
