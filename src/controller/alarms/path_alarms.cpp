#include "controller/alarms/path_alarms.hpp"

#include <set>

#include "controller/alarms/alarm_conditions.hpp"
#include "controller/estimation/estimator_parameters.hpp"
#include "scheme/protocol/routing.hpp"

namespace ras {

bool has_lost_site(const NodeHealth& substation, std::uint32_t site) {
  return std::ranges::count(substation.heartbeat.failed_paths, site,
                            [](std::uint32_t path) { return path / plane_count; }) == plane_count;
}

void add_path_alarms(const GridModel& model, const FieldHealth& health, TimePoint now,
                     std::vector<Alarm>& alarms) {
  struct PathEnds {
    std::set<SubstationId> sources;
    std::set<SubstationId> destinations;
  };
  std::map<std::pair<std::string_view, ZoneId>, PathEnds> groups;
  for (const NodeHealth& substation : health.substations) {
    for (const std::uint32_t path : substation.heartbeat.failed_paths) {
      const auto is_heard = [&](const NodeHealth& node) {
        return !node.is_retired &&
               now - node.heard_at[path % plane_count] < EstimatorParameters::heartbeat_timeout;
      };
      const std::size_t site = path / plane_count;
      if (site < model.detector_sites.size() && is_heard(substation) &&
          std::ranges::any_of(std::span(health.detectors).subspan(2 * site, 2), is_heard)) {
        PathEnds& ends = groups[{has_lost_site(substation, site) ? alarm_names::event_path_lost
                                                                 : alarm_names::event_path_degraded,
                                 model.substations[substation.node.index].zone}];
        ends.sources.insert(model.detector_sites[site]);
        ends.destinations.insert(substation.node.index);
      }
    }
  }
  const auto list_elements = [](const std::set<SubstationId>& ids) {
    return make_elements(ElementKind::substation, std::vector(ids.begin(), ids.end()));
  };
  for (auto& [key, ends] : groups) {
    std::string detail = fmt::format("from the detectors at {} to {}",
                                     list_first_names(model, list_elements(ends.sources)),
                                     list_first_names(model, list_elements(ends.destinations)));
    ends.destinations.merge(ends.sources);
    add_alarm(alarms, key.first, fmt::format("zone:{}", key.second), std::move(detail),
              list_elements(ends.destinations));
  }
}

}  // namespace ras
