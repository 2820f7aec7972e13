#include "admin/provisioning/mapping_update.hpp"

#include <algorithm>

#include "net/goose/relay_mapping.hpp"
#include "net/goose/standard_mapping.hpp"

namespace ras {
namespace {

/// A block that is no longer published would raise station_lan_failure.
void erase_unused_subscriptions(StationLanConfig& mapping) {
  std::erase_if(mapping.subscriptions, [](const Subscription& block) {
    return block.points.empty() && block.relays.empty();
  });
}

/// A reinstated feeder already has its commands in the first known_count publications.
void erase_repeated_commands(std::vector<Publication>& publications, std::size_t known_count) {
  for (Publication& added : std::span(publications).subspan(known_count)) {
    std::erase_if(added.feeders, [&](FeederId feeder) {
      return std::ranges::any_of(
          std::span(publications).first(known_count), [&](const Publication& known) {
            return known.is_test == added.is_test && std::ranges::count(known.feeders, feeder) > 0;
          });
    });
  }
  std::erase_if(publications, [](const Publication& block) { return block.feeders.empty(); });
}

const ElementSettings* find_element(const StationLanConfig& mapping, ContingencyId contingency) {
  const auto element =
      std::ranges::find(mapping.elements, contingency, &ElementSettings::contingency);
  return element == mapping.elements.end() ? nullptr : &*element;
}

}  // namespace

StationLanConfig update_substation_mapping(StationLanConfig mapping, SubstationId substation,
                                           std::span<const PointId> earlier_points,
                                           std::span<const PointId> points) {
  std::vector<PointId> added;
  std::ranges::set_difference(points, earlier_points, std::back_inserter(added));
  for (Subscription& block : mapping.subscriptions) {
    std::erase_if(block.points, [&](const PointMapping& mapped) {
      return std::ranges::binary_search(earlier_points, mapped.point) &&
             !std::ranges::binary_search(points, mapped.point);
    });
    for (const PointMapping& mapped : block.points) {
      std::erase(added, mapped.point);
    }
  }
  erase_unused_subscriptions(mapping);
  const std::size_t known_count = mapping.publications.size();
  add_substation_points(substation, added, mapping);
  erase_repeated_commands(mapping.publications, known_count);
  return mapping;
}

StationLanConfig update_detector_mapping(StationLanConfig mapping,
                                         const StationLanConfig& earlier_standard,
                                         const StationLanConfig& standard) {
  const auto is_removed = [&](const auto& item) {
    return find_element(earlier_standard, item.contingency) != nullptr &&
           find_element(standard, item.contingency) == nullptr;
  };
  for (Subscription& block : mapping.subscriptions) {
    std::erase_if(block.relays, is_removed);
  }
  std::erase_if(mapping.elements, is_removed);
  erase_unused_subscriptions(mapping);
  // The standard delay depends on whether the other end is watched.
  for (ElementSettings& settings : mapping.elements) {
    const ElementSettings* const before = find_element(earlier_standard, settings.contingency);
    const ElementSettings* const after = find_element(standard, settings.contingency);
    if (before != nullptr && after != nullptr &&
        settings.power_loss_delay == before->power_loss_delay) {
      settings.power_loss_delay = after->power_loss_delay;
    }
  }
  const std::vector<MonitoredElement> mapped = list_monitored_elements(mapping);
  for (const MonitoredElement& element : list_monitored_elements(standard)) {
    if (std::ranges::none_of(mapped, [&](const MonitoredElement& other) {
          return other.settings.contingency == element.settings.contingency;
        })) {
      add_monitored_element(element.settings, element.count_relays(), mapping);
    }
  }
  return mapping;
}

}  // namespace ras
