#include "config/timing_keys.hpp"

#include <array>

#include "base/time_units.hpp"

namespace ras {
namespace {

constexpr std::array<std::pair<std::string_view, Duration timing::Settings::*>, 6> timing_keys = {{
    {"max_delay_ms", &timing::Settings::max_delay},
    {"trip_deadline_ms", &timing::Settings::trip_deadline},
    {"table_period_ms", &timing::Settings::table_period},
    {"table_life_ms", &timing::Settings::table_life},
    {"breaker_time_ms", &timing::Settings::breaker_time},
    {"telemetry_period_ms", &timing::Settings::telemetry_period},
}};
constexpr double max_value_ms = 1e9;

}  // namespace

timing::Settings parse_timing_keys(const TomlValue& table,
                                   std::vector<std::string_view> other_keys) {
  timing::Settings settings;
  for (const auto& [key, member] : timing_keys) {
    other_keys.push_back(key);
    if (const auto value = table.find(key)) {
      settings.*member = std::chrono::round<Duration>(1.0ms * value->as_number(0, max_value_ms));
    }
  }
  table.check_keys(other_keys);
  try {
    timing::validate(settings);
  } catch (const InputError& error) {
    throw InputError("{}: {}", table.get_location(), error.what());
  }
  return settings;
}

timing::Settings parse_timing_table(const TomlValue& root) {
  const auto table = root.find("timing");
  return table ? parse_timing_keys(*table) : timing::Settings{};
}

std::string format_timing_table(const timing::Settings& settings) {
  std::string text = "[timing]\n";
  for (const auto& [key, member] : timing_keys) {
    text += fmt::format("{} = {}\n", key, to_milliseconds(settings.*member));
  }
  return text;
}

}  // namespace ras
