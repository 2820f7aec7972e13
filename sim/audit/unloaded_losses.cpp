#include "sim/audit/unloaded_losses.hpp"

#include "grid/islands.hpp"
#include "grid/power_flow.hpp"

namespace ras::sim::audit {
namespace {

Loss make_opening(const GridModel& grid, ContingencyId id, TimePoint time) {
  const std::uint32_t site = grid.contingencies[id].detector_site;
  return {.event_id = fmt::format("{}-0", id),
          .time = time,
          .contingency = id,
          .voted_at = time,
          .is_unloaded = true,
          .detectors = {{Role::detector, 2 * site}, {Role::detector, 2 * site + 1}}};
}

/// The other contingencies whose element the loss of line takes out of the main island.
std::vector<ContingencyId> list_separated_elements(const GridModel& grid, ContingencyId line) {
  if (grid.contingencies[line].kind != ContingencyKind::line) {
    return {};
  }
  Topology topology(grid);
  const Islands before = find_islands(grid, topology.branches);
  topology.set_in_service(grid.contingencies[line], false);
  const Islands after = find_islands(grid, topology.branches);
  std::vector<ContingencyId> separated;
  for (ContingencyId id = 0; id < grid.contingencies.size(); ++id) {
    const Contingency& other = grid.contingencies[id];
    const BusIndex bus = other.kind == ContingencyKind::line ? grid.branches[other.element].from_bus
                                                             : grid.generators[other.element].bus;
    if (id != line && before.bus_islands[bus] == 0 && after.bus_islands[bus] != 0) {
      separated.push_back(id);
    }
  }
  return separated;
}

}  // namespace

bool is_separated_by(const GridModel& grid, ContingencyId id, ContingencyId line) {
  return std::ranges::binary_search(list_separated_elements(grid, line), id);
}

void list_separations(const GridModel& grid, const std::vector<Loss>& losses,
                      std::vector<Opening>& openings) {
  for (const Loss& loss : losses) {
    for (const ContingencyId id : list_separated_elements(grid, loss.contingency)) {
      if (std::ranges::none_of(openings, [&](const Opening& opening) {
            return opening.loss.contingency == id &&
                   std::chrono::abs(opening.loss.time - loss.time) <= 1s;
          })) {
        openings.push_back({make_opening(grid, id, loss.time)});
      }
    }
  }
}

void list_unloaded_lines(const nlohmann::json& command, const GridModel& grid,
                         std::vector<Opening>& openings) {
  if (command.at("operated") != true || command.value("test", false)) {
    return;
  }
  const BusIndex bus =
      grid.generators[read_index(command.at("actuator"), "actuator", grid.generators.size())].bus;
  const TimePoint time = read_time(command);
  for (ContingencyId id = 0; id < grid.contingencies.size(); ++id) {
    const auto is_listed = [&](const Opening& opening) {
      return opening.loss.contingency == id && std::chrono::abs(opening.loss.time - time) <= 1s;
    };
    Topology topology(grid);
    topology.set_in_service(grid.contingencies[id], false);
    if (grid.contingencies[id].kind == ContingencyKind::line &&
        std::ranges::none_of(openings, is_listed) &&
        find_islands(grid, topology.branches).bus_islands[bus] != 0) {
      Opening& opening = openings.emplace_back(Opening{make_opening(grid, id, time), true});
      opening.loss.history_step.is_commanded = true;
    }
  }
}

void list_openings(const nlohmann::json& step, const GridModel& grid,
                   std::vector<Opening>& openings) {
  if (step.at("action") != "trip") {
    return;
  }
  const nlohmann::json ids = step.value("contingencies", nlohmann::json::array());
  auto offsets_ms = step.value("offsets_ms", std::vector<std::int32_t>());
  offsets_ms.resize(ids.size());
  for (std::size_t index = 0; index < ids.size(); ++index) {
    const ContingencyId id = read_index(ids.at(index), "contingency", grid.contingencies.size());
    Opening opening{make_opening(grid, id, read_time(step) + offsets_ms[index] * 1ms),
                    // The records of the previous release do not say.
                    !step.contains("near_pickup")};
    for (const nlohmann::json& element : step.value("near_pickup", nlohmann::json::array())) {
      if (element.at("contingency") == id) {
        opening.may_be_near_pickup = true;
        opening.loss.power_kw = static_cast<std::int32_t>(
            1000 * std::clamp(element.at("power_mw").get<double>(), -1e6, 1e6));
      }
    }
    openings.push_back(std::move(opening));
  }
}

void add_unloaded_losses(const std::vector<Opening>& openings, std::vector<Loss>& losses) {
  for (const auto& [opening, may_be_near_pickup] : openings) {
    bool has_other_loss = false;
    bool is_recorded = false;
    for (const Loss& loss : losses) {
      if (!loss.is_unloaded && std::chrono::abs(loss.time - opening.time) <= 1s) {
        (loss.contingency == opening.contingency ? is_recorded : has_other_loss) = true;
      }
    }
    if ((has_other_loss || may_be_near_pickup) && !is_recorded) {
      losses.push_back(opening);
    }
  }
}

}  // namespace ras::sim::audit
