#include "arming/network/radial_supplies.hpp"

#include <map>
#include <ranges>
#include <set>

#include "grid/islands.hpp"
#include "grid/radial_lines.hpp"

namespace ras {
namespace {

class RadialSupplyCollector {
 public:
  RadialSupplyCollector(const GridModel& model, const std::vector<bool>& is_branch_closed)
      : model_(model),
        is_branch_closed_(is_branch_closed),
        islands_(find_islands(model, is_branch_closed).bus_islands) {
    for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
      if (const Contingency& contingency = model.contingencies[id];
          contingency.kind == ContingencyKind::line && !contingency.is_retired) {
        lines_.emplace(contingency.element, id);
      }
    }
    for (std::uint32_t branch = 0; branch < model.branches.size(); ++branch) {
      if (!is_branch_closed[branch] && !model.branches[branch].is_retired) {
        open_branches_.push_back(branch);
      }
    }
    for (const Generator& unit : model.generators) {
      sources_.emplace_back(unit.bus, unit.is_retired ? 0 : std::max(0.0, unit.capacity_mw));
    }
    for (const Feeder& feeder : model.feeders) {
      if (feeder.load_mw < 0 && !feeder.is_retired) {
        sources_.emplace_back(feeder.bus, -feeder.load_mw);
      }
    }
  }

  std::vector<RadialSupplyDetails> collect_supplies() {
    const RadialLines radial_lines(model_, is_branch_closed_);
    for (const ContingencyId line : radial_lines.get_lines()) {
      add_area([&](BusIndex bus) { return radial_lines.is_bus_behind(bus, line); },
               {model_.contingencies[line].element});
    }
    std::set<std::uint32_t> adjacent_islands;
    for (const std::uint32_t index : open_branches_) {
      const Branch& branch = model_.branches[index];
      const auto [near, far] = std::minmax(islands_[branch.from_bus], islands_[branch.to_bus]);
      if (near == 0 && far != 0 && lines_.contains(index) && adjacent_islands.insert(far).second) {
        add_area([&, island = far](BusIndex bus) { return islands_[bus] == island; }, {});
      }
    }
    const auto values = supplies_ | std::views::values;
    return {values.begin(), values.end()};
  }

 private:
  /// ties has the closed branch between the area and the rest of the main island, if any.
  void add_area(const auto& contains_bus, std::vector<std::uint32_t> ties) {
    RadialSupplyDetails area;
    for (const auto& [bus, capacity_mw] : sources_) {
      area.capacity_mw += contains_bus(bus) ? capacity_mw : 0;
    }
    if (area.capacity_mw == 0) {
      return;
    }
    for (ContingencyId id = 0; ties.empty() && id < model_.contingencies.size(); ++id) {
      if (const Contingency& other = model_.contingencies[id];
          other.kind != ContingencyKind::line && !other.is_retired &&
          contains_bus(model_.generators[other.element].bus)) {
        area.separated_supplies.push_back(id);
      }
    }
    std::ranges::copy_if(open_branches_, std::back_inserter(ties), [&](std::uint32_t index) {
      const Branch& branch = model_.branches[index];
      const bool has_from_bus = contains_bus(branch.from_bus);
      return has_from_bus != contains_bus(branch.to_bus) &&
             islands_[has_from_bus ? branch.to_bus : branch.from_bus] == 0;
    });
    for (const std::uint32_t tie : ties) {
      if (const auto line = lines_.find(tie); line != lines_.end()) {
        area.supply = {line->second, !contains_bus(model_.branches[tie].from_bus),
                       !is_branch_closed_[tie]};
        add_parallel_ties(tie, ties, area.supply);
        supplies_.emplace(line->second, area);
      }
    }
  }

  void add_parallel_ties(std::uint32_t own_tie, std::span<const std::uint32_t> ties,
                         RadialSupply& supply) const {
    for (const std::uint32_t tie : ties) {
      if (const auto line = lines_.find(tie); line == lines_.end()) {
        supply.has_unmonitored_parallel = true;
      } else if (tie != own_tie) {
        supply.parallel_lines.push_back(line->second);
      }
    }
  }

  const GridModel& model_;
  const std::vector<bool>& is_branch_closed_;
  /// By bus.
  std::vector<std::uint32_t> islands_;
  /// By branch.
  std::map<std::uint32_t, ContingencyId> lines_;
  std::vector<std::uint32_t> open_branches_;
  /// Each with its capacity in MW.
  std::vector<std::pair<BusIndex, double>> sources_;
  std::map<ContingencyId, RadialSupplyDetails> supplies_;
};

}  // namespace

std::vector<RadialSupplyDetails> list_radial_supplies(const GridModel& model,
                                                      const std::vector<bool>& is_branch_closed) {
  return RadialSupplyCollector(model, is_branch_closed).collect_supplies();
}

}  // namespace ras
