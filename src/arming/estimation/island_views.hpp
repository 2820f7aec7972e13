#pragma once

#include <map>

#include "arming/estimation/operating_point.hpp"
#include "grid/islands.hpp"

namespace ras {

/// The islands of one state, other than the main one. A view of an island is that state with
/// everything else out of service, so that any study of the main island applies to it.
class IslandViews {
 public:
  /// model must outlive this.
  IslandViews(const GridModel& model, const OperatingPoint& point);

  /// By island, for each one that has a governor, a load and a contingency; in ascending order. A
  /// line that is open belongs to an island only if both of its ends do.
  const std::map<std::uint32_t, std::vector<ContingencyId>>& get_contingencies() const {
    return contingencies_;
  }
  /// Whether get_contingencies lists it.
  bool has_contingency(ContingencyId id) const;

  GridSnapshot restrict_snapshot(GridSnapshot snapshot, std::uint32_t island) const;
  /// Has only the members that give the state.
  TableDetails restrict_details(const TableDetails& details, std::uint32_t island) const;

 private:
  bool contains_bus(std::uint32_t island, BusIndex bus) const {
    return islands_.bus_islands[bus] == island;
  }
  std::vector<bool> mark_closed_branches(std::uint32_t island) const;

  const GridModel& model_;
  std::vector<bool> branches_;
  Islands islands_;
  std::map<std::uint32_t, std::vector<ContingencyId>> contingencies_;
};

}  // namespace ras
