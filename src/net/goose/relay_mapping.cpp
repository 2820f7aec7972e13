#include "net/goose/relay_mapping.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace ras {

std::vector<MonitoredElement> list_monitored_elements(const StationLanConfig& config) {
  std::map<ContingencyId, MonitoredElement> elements;
  for (const Subscription& subscription : config.subscriptions) {
    for (const RelayMapping& mapping : subscription.relays) {
      MonitoredElement& element = elements[mapping.contingency];
      element.settings.contingency = mapping.contingency;
      for (const RelayInput input : all_relay_inputs) {
        element.relays.at(mapping.relay)[input] |= mapping.members[input].has_value();
      }
    }
  }
  for (const ElementSettings& settings : config.elements) {
    if (const auto element = elements.find(settings.contingency); element != elements.end()) {
      element->second.settings = settings;
    }
  }
  const auto values = std::views::values(elements);
  return {values.begin(), values.end()};
}

namespace goose {
namespace {

/// Absent if the member's type does not suit the input.
std::optional<double> read_input(RelayInput input, const Member& member) {
  if (input == RelayInput::value || input == RelayInput::operation_count ||
      input == RelayInput::voltage) {
    return get_number(member);
  }
  if (input == RelayInput::position) {
    const auto position = get_position(member);
    if (position == position_closed || position == position_open) {
      return position == position_closed ? 1 : 0;
    }
    return position ? std::optional(position_in_transit) : std::nullopt;
  }
  const auto* const is_set = std::get_if<bool>(&member);
  return is_set != nullptr ? std::optional<double>(*is_set ? 1 : 0) : std::nullopt;
}

}  // namespace

bool read_relay_inputs(const RelayMapping& mapping, std::span<const Member> members,
                       std::vector<RelayReading>& readings) {
  const auto is_usable = are_qualities_usable(mapping.qualities, members);
  if (!is_usable) {
    return false;
  }
  for (const RelayInput input : all_relay_inputs) {
    const auto index = mapping.members[input];
    if (!index) {
      continue;
    }
    const auto raw = read_input(input, members[*index]);
    if (!raw) {
      return false;
    }
    const double scale = input == RelayInput::value ? mapping.scale : 1;
    const double value = mapping.is_inverted[input] ? 1 - *raw : *raw * scale;
    readings.push_back({mapping.contingency, mapping.relay, input,
                        *is_usable && std::isfinite(value) ? std::optional(value) : std::nullopt});
  }
  return true;
}

std::optional<TimePoint> find_opening_time(std::span<const RelayMapping> mappings,
                                           std::span<const Member> members) {
  std::optional<TimePoint> latest;
  for (const RelayMapping& mapping : mappings) {
    const auto position = mapping.members[RelayInput::position];
    const auto* const time =
        mapping.time ? std::get_if<TimePoint>(&members[*mapping.time]) : nullptr;
    if (position && time != nullptr &&
        read_input(RelayInput::position, members[*position]) ==
            (mapping.is_inverted[RelayInput::position] ? 1 : 0)) {
      latest = std::max(latest, std::optional(*time));
    }
  }
  return latest;
}

}  // namespace goose
}  // namespace ras
