#include "sim/audit/unloaded_losses.hpp"

namespace ras::sim::audit {

void list_openings(const nlohmann::json& step, const GridModel& grid, std::vector<Loss>& openings) {
  if (step.at("action") != "trip") {
    return;
  }
  const nlohmann::json ids = step.value("contingencies", nlohmann::json::array());
  auto offsets_ms = step.value("offsets_ms", std::vector<std::int32_t>());
  offsets_ms.resize(ids.size());
  for (std::size_t index = 0; index < ids.size(); ++index) {
    const ContingencyId id = read_index(ids.at(index), "contingency", grid.contingencies.size());
    const TimePoint time = read_time(step) + offsets_ms[index] * 1ms;
    const std::uint32_t site = grid.contingencies[id].detector_site;
    openings.push_back({.event_id = fmt::format("{}-0", id),
                        .time = time,
                        .contingency = id,
                        .voted_at = time,
                        .is_unloaded = true,
                        .detectors = {{Role::detector, 2 * site}, {Role::detector, 2 * site + 1}}});
  }
}

void add_unloaded_losses(const std::vector<Loss>& openings, std::vector<Loss>& losses) {
  for (const Loss& opening : openings) {
    bool has_other_loss = false;
    bool is_recorded = false;
    for (const Loss& loss : losses) {
      if (!loss.is_unloaded && std::chrono::abs(loss.time - opening.time) <= 1s) {
        (loss.contingency == opening.contingency ? is_recorded : has_other_loss) = true;
      }
    }
    if (has_other_loss && !is_recorded) {
      losses.push_back(opening);
    }
  }
}

}  // namespace ras::sim::audit
