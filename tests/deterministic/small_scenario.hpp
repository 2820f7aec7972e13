#pragma once

#include <fmt/format.h>

#include "sim/deterministic/simulation.hpp"

namespace ras::sim::deterministic {

/// Plays the scenario text on a 1,000 MW grid with 20 substations and 3 controllers.
inline SimulatedRun simulate_small_scenario(std::string_view scenario) {
  return simulate_scenario(parse_scenario(fmt::format(R"(
grid = {{substations = 20, zones = 2, feeders = 100, contingencies = 10}}
system = {{controllers = 3, telemetry_per_s = 1000}}
{})",
                                                      scenario)));
}

inline bool has_raised_alarm(SimulatedRun& run, std::string_view name) {
  return std::ranges::any_of(run.records["alarms"], [&](const auto& alarm) {
    return alarm.at("alarm") == name && alarm.at("active") == true;
  });
}

}  // namespace ras::sim::deterministic
