#include "admin/provisioning/mapping_update.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "net/goose/relay_mapping.hpp"
#include "net/goose/standard_mapping.hpp"
#include "net/goose/station_lan_file.hpp"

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
  std::erase_if(publications, [](const Publication& block) {
    return block.feeders.empty() && block.units.empty();
  });
}

const ElementSettings* find_element(const StationLanConfig& mapping, ContingencyId contingency) {
  const auto element =
      std::ranges::find(mapping.elements, contingency, &ElementSettings::contingency);
  return element == mapping.elements.end() ? nullptr : &*element;
}

bool has_redundant_relays(const StationLanConfig& mapping, ContingencyId contingency) {
  return std::ranges::any_of(
      list_monitored_elements(mapping), [&](const MonitoredElement& element) {
        return element.settings.contingency == contingency && element.count_relays() > 1;
      });
}

/// An element's relays count as one point of the kind contingency.
PointId get_relay_point(const RelayMapping& relay) {
  return {PointKind::contingency, relay.contingency};
}

void erase_points_if(StationLanConfig& mapping, const std::function<bool(PointId)>& is_erased) {
  for (Subscription& block : mapping.subscriptions) {
    std::erase_if(block.points, [&](const PointMapping& item) { return is_erased(item.point); });
    std::erase_if(block.relays,
                  [&](const RelayMapping& item) { return is_erased(get_relay_point(item)); });
  }
  std::erase_if(mapping.elements, [&](const ElementSettings& settings) {
    return is_erased({PointKind::contingency, settings.contingency});
  });
  erase_unused_subscriptions(mapping);
}

/// Each member of the block that carries a measurement or a status, with the point that reads it.
std::set<std::pair<MemberIndex, PointId>> list_signals(const Subscription& block) {
  std::set<std::pair<MemberIndex, PointId>> signals;
  for (const PointMapping& item : block.points) {
    signals.emplace(item.value, item.point);
    signals.emplace(item.position.value_or(item.value), item.point);
  }
  for (const RelayMapping& relay : block.relays) {
    for (const RelayInput input : all_relay_inputs) {
      if (const auto member = relay.members[input]) {
        signals.emplace(*member, get_relay_point(relay));
      }
    }
  }
  return signals;
}

/// Whether added, which is a part of a block of copy, still fits the current form of that block.
/// Points that shared a signal in copy may share it again.
bool can_merge_block(const Subscription& added, const StationLanConfig& copy,
                     const Subscription& current) {
  const auto earlier_signals =
      list_signals(*std::ranges::find(copy.subscriptions, added.block, &Subscription::block));
  const auto added_signals = list_signals(added);
  const auto is_reassigned = [&](const auto& signal) {
    return !earlier_signals.contains(signal) &&
           std::ranges::any_of(added_signals,
                               [&](const auto& other) { return other.first == signal.first; });
  };
  const std::size_t item_count =
      added.points.size() + added.relays.size() + current.points.size() + current.relays.size();
  return added.block == current.block && added.member_count == current.member_count &&
         item_count <= max_points_per_subscription &&
         std::ranges::none_of(list_signals(current), is_reassigned);
}

/// Adds the point to mapping as copy has it. Returns false, leaving a part of it added, if that
/// conflicts with another point.
bool try_copy_point(PointId point, const StationLanConfig& copy, StationLanConfig& mapping) {
  StationLanConfig commissioned = copy;
  erase_points_if(commissioned, [&](PointId other) { return other != point; });
  for (const Subscription& added : commissioned.subscriptions) {
    const auto current = std::ranges::find_if(mapping.subscriptions, [&](const auto& other) {
      return other.block.reference == added.block.reference;
    });
    if (current == mapping.subscriptions.end()) {
      mapping.subscriptions.push_back(added);
    } else if (can_merge_block(added, copy, *current)) {
      std::ranges::copy(added.points, std::back_inserter(current->points));
      std::ranges::copy(added.relays, std::back_inserter(current->relays));
    } else {
      return false;
    }
  }
  std::ranges::copy(commissioned.elements, std::back_inserter(mapping.elements));
  return true;
}

}  // namespace

std::set<PointId> list_mapped_points(const StationLanConfig& mapping) {
  std::set<PointId> points;
  for (const Subscription& block : mapping.subscriptions) {
    std::ranges::transform(block.points, std::inserter(points, points.end()), &PointMapping::point);
    std::ranges::transform(block.relays, std::inserter(points, points.end()), get_relay_point);
  }
  return points;
}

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

void add_missing_unit_commands(const NodeFile& file, StationLanConfig& mapping) {
  for (const bool is_test : {false, true}) {
    UnitSet missing;
    for (const UnitConfig& config : file.units) {
      if (std::ranges::none_of(mapping.publications, [&](const Publication& block) {
            return block.is_test == is_test && std::ranges::count(block.units, config.unit) > 0;
          })) {
        missing.push_back(config.unit);
      }
    }
    add_unit_commands(file.node.index, missing, is_test, mapping);
  }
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
      add_monitored_element(element.settings, element.count_relays(),
                            element.relays[0][RelayInput::voltage], mapping);
    }
  }
  return mapping;
}

std::vector<std::string> restore_commissioned_mappings(
    const StationLanConfig& previous,
    const std::function<std::vector<StationLanConfig>()>& load_copies, StationLanConfig& updated) {
  std::vector<PointId> added;
  std::ranges::set_difference(list_mapped_points(updated), list_mapped_points(previous),
                              std::back_inserter(added));
  if (added.empty()) {
    return {};
  }
  const std::vector<StationLanConfig> copies = load_copies();
  std::map<PointId, const StationLanConfig*> sources;
  for (const StationLanConfig& copy : copies) {
    for (const PointId point : list_mapped_points(copy)) {
      if (std::ranges::binary_search(added, point)) {
        sources.emplace(point, &copy);
      }
    }
  }
  // A standard block for several of the points can have the name of their commissioned block. So
  // all of them are removed first, and the attempt is repeated without a point that conflicts.
  std::vector<std::string> notes;
  const auto add_note = [&](PointId point, std::string_view text) {
    notes.push_back(fmt::format("{} {} has {}",
                                point_kind_names.at(static_cast<std::size_t>(point.kind)),
                                point.index, text));
  };
  while (!sources.empty()) {
    StationLanConfig restored = updated;
    erase_points_if(restored, [&](PointId point) { return sources.contains(point); });
    const auto conflict = std::ranges::find_if_not(sources, [&](const auto& source) {
      return try_copy_point(source.first, *source.second, restored);
    });
    if (conflict == sources.end()) {
      // The copy can be from when the far end was watched, and only the delay shows its opening.
      // With one relay, the delay would report a loss for one failed power input.
      for (ElementSettings& settings : restored.elements) {
        const ElementSettings* const standard = find_element(updated, settings.contingency);
        if (standard != nullptr && standard->power_loss_delay && !settings.power_loss_delay &&
            has_redundant_relays(restored, settings.contingency)) {
          settings.power_loss_delay = standard->power_loss_delay;
          add_note({PointKind::contingency, settings.contingency},
                   "the standard power_loss_delay_ms, since its far end has no detectors");
        }
      }
      updated = std::move(restored);
      break;
    }
    add_note(conflict->first,
             "the standard mapping, since its earlier one conflicts with a subscription");
    sources.erase(conflict);
  }
  for (const auto& [point, copy] : sources) {
    add_note(point, "its earlier mapping again; check that the wiring has not changed");
  }
  return notes;
}

}  // namespace ras
