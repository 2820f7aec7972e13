#pragma once

#include "base/toml_file/toml_file.hpp"
#include "sim/scenario/step.hpp"

namespace ras::sim {

inline constexpr double max_duration_s = 7 * 86400;

/// Parses one [[step]] table. IDs are checked later, against the grid. Throws InputError.
Step parse_step(const TomlValue& table);

/// The keys that a [network] table and a set_network step share.
std::vector<std::string_view> get_network_keys();
action::SetNetwork parse_network_keys(const TomlValue& table);

std::vector<std::uint32_t> parse_ids(const TomlValue& value);
double parse_telemetry_rate(const TomlValue& value);
Duration parse_seconds(const TomlValue& value);

}  // namespace ras::sim
