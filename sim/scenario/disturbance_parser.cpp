#include "sim/scenario/disturbance_parser.hpp"

#include <cmath>

namespace ras::sim {
namespace {

constexpr double max_ramp_s = 3600;

Duration parse_duration(const TomlValue& value, Duration unit, double min, double max) {
  return Duration(std::llround(static_cast<double>(unit.count()) * value.as_number(min, max)));
}

/// 0 if the key is absent.
double find_number(const TomlValue& table, std::string_view key, double max) {
  const auto value = table.find(key);
  return value ? value->as_number(0, max) : 0;
}

Duration find_duration(const TomlValue& table, std::string_view key, Duration unit, double max) {
  const auto value = table.find(key);
  return value ? parse_duration(*value, unit, 0, max) : Duration{};
}

std::vector<ContingencyId> parse_contingencies(const TomlValue& table) {
  const TomlValue listed = table.get("contingencies");
  std::vector<ContingencyId> contingencies = parse_ids(listed);
  if (contingencies.empty()) {
    listed.throw_error("must list at least one ID");
  }
  return contingencies;
}

}  // namespace

Action parse_run_down(const TomlValue& table) {
  const std::vector<ContingencyId> contingencies = parse_contingencies(table);
  return action::Trip{
      .contingencies = contingencies,
      .count = contingencies.size(),
      .mode = TripMode::blocked,
      .run_down_time = parse_duration(table.get("duration_s"), 1s, 0.1, max_ramp_s)};
}

Action parse_return_supply(const TomlValue& table) {
  return action::ReturnSupply{parse_contingencies(table),
                              find_duration(table, "ramp_s", 1s, max_ramp_s)};
}

Action parse_set_meters(const TomlValue& table) {
  return action::ChangeMeters{MeterSettings{
      find_duration(table, "frequency_filter_ms", 1ms, 60'000),
      find_duration(table, "power_filter_ms", 1ms, 60'000),
      find_number(table, "frequency_noise_hz", 5), find_number(table, "power_noise_percent", 100)}};
}

Action parse_oscillate(const TomlValue& table) {
  return action::ChangeMeters{Oscillation{
      table.get("amplitude_hz").as_number(0, 5), find_number(table, "power_percent", 100),
      parse_duration(table.get("period_s"), 1s, 0.1, 600),
      parse_duration(table.get("duration_s"), 1s, 0.1, max_duration_s)}};
}

Action parse_phase_jump(const TomlValue& table) {
  PhaseJump jump{table.get("degrees").as_number(-180, 180)};
  if (const auto window = table.find("window_ms")) {
    jump.window = parse_duration(*window, 1ms, 20, 2000);
  }
  if (const auto zone = table.find("zone")) {
    jump.zone = zone->as_integer<ZoneId>();
  }
  return action::ChangeMeters{jump};
}

}  // namespace ras::sim
