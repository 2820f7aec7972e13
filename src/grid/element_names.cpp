#include "grid/element_names.hpp"

#include <fmt/core.h>

namespace ras {

std::string get_element_name(const GridModel& model, ElementId element) {
  const std::uint32_t index = element.index;
  const auto get_bus_name = [&](BusIndex bus) -> const std::string& {
    return model.substations[model.buses[bus].substation].name;
  };
  const auto get_label = [&](const std::string& key) {
    return key.empty() ? std::to_string(index) : fmt::format("{} [{}]", index, key);
  };
  switch (element.kind) {
    case ElementKind::controller:
      break;
    case ElementKind::detector:
      return fmt::format("{} detector {}",
                         model.substations[model.detector_sites.at(index / 2)].name,
                         index % 2 == 0 ? 'A' : 'B');
    case ElementKind::substation:
      return model.substations.at(index).name;
    case ElementKind::zone:
      return model.zones.at(index).name;
    case ElementKind::feeder:
      return fmt::format("{}/{}", get_bus_name(model.feeders.at(index).bus),
                         model.feeders.at(index).name);
    case ElementKind::generator:
      return fmt::format("generator {} ({})", get_label(model.generators.at(index).asset_key),
                         get_bus_name(model.generators.at(index).bus));
    case ElementKind::branch:
      return fmt::format("branch {} ({} - {})", get_label(model.branches.at(index).asset_key),
                         get_bus_name(model.branches.at(index).from_bus),
                         get_bus_name(model.branches.at(index).to_bus));
    case ElementKind::contingency:
      return model.contingencies.at(index).name;
  }
  return fmt::format("controller {}", index);
}

std::size_t count_elements(const GridModel& model, ElementKind kind) {
  const std::array<std::size_t, element_kind_names.size()> counts = {
      0,
      2 * model.detector_sites.size(),
      model.substations.size(),
      model.zones.size(),
      model.feeders.size(),
      model.generators.size(),
      model.branches.size(),
      model.contingencies.size()};
  return counts.at(static_cast<std::size_t>(kind));
}

}  // namespace ras
