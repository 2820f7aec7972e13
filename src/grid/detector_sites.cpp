#include "grid/detector_sites.hpp"

#include <algorithm>

namespace ras {

void add_contingency(GridModel& model, std::string name, ContingencyKind kind,
                     std::uint32_t element) {
  const BusIndex bus = kind == ContingencyKind::line ? model.branches[element].from_bus
                                                     : model.generators[element].bus;
  const SubstationId substation = model.buses[bus].substation;
  const auto site = static_cast<std::uint32_t>(std::ranges::find(model.detector_sites, substation) -
                                               model.detector_sites.begin());
  if (site == model.detector_sites.size()) {
    model.detector_sites.push_back(substation);
  }
  model.contingencies.push_back({std::move(name), kind, element, site});
}

}  // namespace ras
