#include "admin/provisioning/detection_summary.hpp"

#include <fmt/format.h>

#include "net/goose/relay_mapping.hpp"
#include "scheme/protocol/element_status.hpp"

namespace ras {

std::vector<std::string> summarize_detection(const GridModel& grid, const DeploymentPlan& plan) {
  std::vector<std::size_t> relay_counts(grid.detector_sites.size(), max_relay_count);
  for (const NodePlan& node : plan.nodes) {
    for (const MonitoredElement& element : list_monitored_elements(node.station_lan)) {
      std::size_t& count = relay_counts.at(node.node.index / 2);
      count = std::min(count, element.count_relays());
    }
  }
  std::map<std::size_t, std::vector<std::string_view>> site_names;
  for (std::size_t site = 0; site < relay_counts.size(); ++site) {
    site_names[relay_counts[site]].push_back(grid.substations[grid.detector_sites[site]].name);
  }
  std::vector<std::string> sentences;
  sentences.reserve(site_names.size() + 1);
  for (const auto& [relay_count, names] : site_names) {
    sentences.push_back(fmt::format("Relays vote {}. Sites: {}.",
                                    describe_relay_tolerance(relay_count), fmt::join(names, ", ")));
  }
  std::vector<std::string_view> line_names;
  for (const Contingency& contingency : grid.contingencies) {
    if (contingency.kind == ContingencyKind::line && !contingency.remote_detector_site &&
        grid.buses[grid.branches[contingency.element].from_bus].substation !=
            grid.buses[grid.branches[contingency.element].to_bus].substation) {
      line_names.push_back(contingency.name);
    }
  }
  if (!line_names.empty()) {
    sentences.push_back(
        fmt::format("Watched at one end, so an opening of the other is detected in time only "
                    "through a wired loss_signal: {}.",
                    fmt::join(line_names, ", ")));
  }
  return sentences;
}

}  // namespace ras
