#include "sim/scenario/step_parser.hpp"

namespace ras::sim {
namespace {

constexpr double max_delay_ms = 60'000;

struct NumberKey {
  std::string_view name;
  double NetworkSettings::*member;
  double min;
  double max;
};

constexpr auto number_keys = std::to_array<NumberKey>({
    {"jitter_ms", &NetworkSettings::jitter_ms, 0, max_delay_ms},
    {"extreme_delay_percent", &NetworkSettings::extreme_delay_percent, 0, 100},
    {"loss_percent", &NetworkSettings::loss_percent, 0, 100},
    {"loss_burst_ms", &NetworkSettings::loss_burst_ms, 0, max_delay_ms},
    {"duplicate_percent", &NetworkSettings::duplicate_percent, 0, 100},
    {"substation_link_mbit_s", &NetworkSettings::substation_link_mbit_s, 0.001, 1e6},
    {"detector_link_mbit_s", &NetworkSettings::detector_link_mbit_s, 0.001, 1e6},
    {"controller_link_mbit_s", &NetworkSettings::controller_link_mbit_s, 0.001, 1e6},
});

}  // namespace

std::vector<std::string_view> get_network_keys() {
  std::vector<std::string_view> keys = {"delay_ms", "multicast"};
  for (const NumberKey& key : number_keys) {
    keys.push_back(key.name);
  }
  return keys;
}

action::SetNetwork parse_network_keys(const TomlValue& table) {
  action::SetNetwork change;
  for (const NumberKey& key : number_keys) {
    if (const auto value = table.find(key.name)) {
      change.numbers.emplace_back(key.member, value->as_number(key.min, key.max));
    }
  }
  if (const auto delay = table.find("delay_ms")) {
    const std::vector<TomlValue> bounds = delay->as_array();
    if (bounds.size() != 2) {
      delay->throw_error("must be [minimum, maximum]");
    }
    const double minimum = bounds[0].as_number(0, max_delay_ms);
    change.numbers.emplace_back(&NetworkSettings::min_delay_ms, minimum);
    change.numbers.emplace_back(&NetworkSettings::max_delay_ms,
                                bounds[1].as_number(minimum, max_delay_ms));
  }
  if (const auto multicast = table.find("multicast")) {
    change.multicast = multicast->as_bool();
  }
  return change;
}

}  // namespace ras::sim
