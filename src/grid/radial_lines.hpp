#pragma once

// A radial line is a line contingency that is the only connection of some buses to the rest of the
// main island. Those buses are behind it. Its loss takes from the main island what the line
// carried, and the units and the load behind it no longer affect the main island's frequency.

#include <optional>
#include <vector>

#include "grid/grid_model.hpp"

namespace ras {

class RadialLines {
 public:
  /// No line is radial.
  RadialLines() = default;
  RadialLines(const GridModel& model, const std::vector<bool>& is_branch_in_service);

  /// In ascending order.
  const std::vector<ContingencyId>& get_lines() const { return lines_; }
  /// The sign of the branch's flow while it supplies the main island; 0 unless id is radial.
  int get_direction(ContingencyId id) const {
    return id < parts_.size() ? parts_[id].direction : 0;
  }
  bool is_radial(ContingencyId id) const { return get_direction(id) != 0; }
  /// False unless line is radial.
  bool is_bus_behind(BusIndex bus, ContingencyId line) const;
  /// Whether the element of id, which is a supply or another radial line, is behind line.
  bool is_behind(ContingencyId id, ContingencyId line) const;
  /// The nearest line for which is_behind holds.
  std::optional<ContingencyId> find_nearest_line(ContingencyId id) const;

 private:
  struct Part {
    int direction = 0;
    /// The buses behind the line: a range of positions, or the main island outside that range.
    std::uint32_t begin = 0;
    std::uint32_t end = 0;
    bool is_complement = false;
    /// The bus of a supply, or the end of a radial line that stays in the main island.
    std::optional<BusIndex> bus;
  };

  /// By bus: its position in a depth-first order of the main island, or UINT32_MAX outside it.
  std::vector<std::uint32_t> positions_;
  /// By contingency.
  std::vector<Part> parts_;
  std::vector<ContingencyId> lines_;
};

}  // namespace ras
