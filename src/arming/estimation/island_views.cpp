#include "arming/estimation/island_views.hpp"

#include <algorithm>
#include <ranges>

namespace ras {

IslandViews::IslandViews(const GridModel& model, const OperatingPoint& point)
    : model_(model), branches_(point.topology.branches), islands_(find_islands(model, branches_)) {
  std::vector<bool> has_governor(islands_.first_buses.size());
  std::vector<bool> has_load(has_governor.size());
  for (std::size_t unit = 0; unit < model.generators.size(); ++unit) {
    if (point.topology.generators[unit] && model.generators[unit].participation > 0) {
      has_governor[islands_.bus_islands[model.generators[unit].bus]] = true;
    }
  }
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    if (point.feeder_mw[feeder] > 0) {
      has_load[islands_.bus_islands[model.feeders[feeder].bus]] = true;
    }
  }
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    const Contingency& contingency = model.contingencies[id];
    if (contingency.is_retired) {
      continue;
    }
    const bool is_line = contingency.kind == ContingencyKind::line;
    const std::uint32_t island =
        islands_.bus_islands[is_line ? model.branches[contingency.element].from_bus
                                     : model.generators[contingency.element].bus];
    if (island != 0 && has_governor[island] && has_load[island] &&
        (!is_line || contains_bus(island, model.branches[contingency.element].to_bus))) {
      contingencies_[island].push_back(id);
    }
  }
  // A bus that has no branch at all cannot become the main island.
  std::erase_if(contingencies_, [&](const auto& item) {
    const std::vector<bool> is_closed = mark_closed_branches(item.first);
    return std::ranges::count(is_closed, true) == 0;
  });
}

bool IslandViews::has_contingency(ContingencyId id) const {
  return std::ranges::any_of(std::views::values(contingencies_), [&](const auto& members) {
    return std::ranges::binary_search(members, id);
  });
}

std::vector<bool> IslandViews::mark_closed_branches(std::uint32_t island) const {
  std::vector<bool> is_closed(branches_.size());
  std::optional<std::size_t> tie;
  for (std::size_t index = 0; index < branches_.size(); ++index) {
    const Branch& branch = model_.branches[index];
    is_closed[index] = branches_[index] && contains_bus(island, branch.from_bus);
    if (contains_bus(island, branch.from_bus) != contains_bus(island, branch.to_bus)) {
      tie = index;
    }
  }
  // The main island is the one with the most buses, so a single bus needs one more, with no load.
  if (tie && std::ranges::count(islands_.bus_islands, island) == 1) {
    is_closed[*tie] = true;
  }
  return is_closed;
}

GridSnapshot IslandViews::restrict_snapshot(GridSnapshot snapshot, std::uint32_t island) const {
  const std::vector<bool> is_closed = mark_closed_branches(island);
  for (std::size_t index = 0; index < is_closed.size(); ++index) {
    if (snapshot.branches[index].is_closed != is_closed[index]) {
      snapshot.branches[index] = {.is_closed = is_closed[index], .is_trusted = false};
    }
  }
  for (std::size_t unit = 0; unit < model_.generators.size(); ++unit) {
    if (!contains_bus(island, model_.generators[unit].bus)) {
      snapshot.generators[unit] = {.is_closed = false};
    }
  }
  // The main table can open any of these, so they count as shed within their zones' caps.
  for (FeederId feeder = 0; feeder < model_.feeders.size(); ++feeder) {
    if (PointState& state = snapshot.feeders[feeder];
        !contains_bus(island, model_.feeders[feeder].bus)) {
      state = {.is_closed = false, .max_mw = std::max(state.mw, state.max_mw)};
    }
  }
  const auto is_outside = [&](ContingencyId id) {
    return !std::ranges::binary_search(contingencies_.at(island), id);
  };
  std::erase_if(snapshot.returning_contingencies, is_outside);
  std::erase_if(snapshot.recent_imbalances, [&](const Imbalance& imbalance) {
    return imbalance.contingency && is_outside(*imbalance.contingency);
  });
  const auto measured = std::ranges::find(snapshot.island_frequencies, islands_.first_buses[island],
                                          &IslandFrequency::first_bus);
  const bool is_measured = measured != snapshot.island_frequencies.end();
  snapshot.frequency_hz = is_measured ? measured->frequency_hz : model_.frequency.nominal_hz;
  snapshot.frequency_trend = is_measured ? measured->trend : std::nullopt;
  // With no meter, the island may be using its headroom already.
  snapshot.has_recent_loss |= !is_measured && snapshot.time != TimePoint{};
  snapshot.reserved_surplus_mw = 0;
  return snapshot;
}

TableDetails IslandViews::restrict_details(const TableDetails& details,
                                           std::uint32_t island) const {
  OperatingPoint point = make_operating_point(model_, details);
  point.topology.branches = mark_closed_branches(island);
  for (std::size_t unit = 0; unit < model_.generators.size(); ++unit) {
    if (!contains_bus(island, model_.generators[unit].bus)) {
      point.topology.generators[unit] = false;
    }
  }
  for (FeederId feeder = 0; feeder < model_.feeders.size(); ++feeder) {
    if (!contains_bus(island, model_.feeders[feeder].bus)) {
      point.feeder_mw[feeder] = 0;
    }
  }
  TableDetails restricted{.contingencies = details.contingencies};
  store_operating_point(point, restricted);
  return restricted;
}

}  // namespace ras
