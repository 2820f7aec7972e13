#include "sim/audit/unloaded_losses.hpp"

namespace ras::sim::audit {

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
    const TimePoint time = read_time(step) + offsets_ms[index] * 1ms;
    const std::uint32_t site = grid.contingencies[id].detector_site;
    Opening opening{{.event_id = fmt::format("{}-0", id),
                     .time = time,
                     .contingency = id,
                     .voted_at = time,
                     .is_unloaded = true,
                     .detectors = {{Role::detector, 2 * site}, {Role::detector, 2 * site + 1}}},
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
