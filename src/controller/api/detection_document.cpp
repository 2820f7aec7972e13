#include "controller/api/detection_document.hpp"

#include "controller/alarms/detection_health.hpp"
#include "grid/detector_sites.hpp"

namespace ras::api {

Json convert_detection(const GridModel& grid, const FieldHealth& health,
                       ContingencyId contingency) {
  Json sites = Json::array();
  for (const std::uint32_t site : list_contingency_sites(grid.contingencies[contingency])) {
    const std::size_t ready_count = count_ready_relays(health, site, contingency);
    const auto scan_interval = find_scan_interval(health, site, contingency);
    sites.push_back({{"site", site},
                     {"ready_relay_count", ready_count},
                     {"max_scan_interval_ms", scan_interval ? Json(*scan_interval / 1ms) : Json()},
                     {"tolerance", describe_relay_tolerance(ready_count)}});
  }
  const auto [state, input_faults, has_false_negative_power] =
      assess_detection(grid, health, contingency);
  return {{"state", detection_state_names.at(static_cast<std::size_t>(state))},
          {"input_faults", input_faults},
          {"sites", std::move(sites)}};
}

}  // namespace ras::api
