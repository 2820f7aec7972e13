#pragma once

// The station LAN file, station_lan.toml, which node.toml names.

#include <filesystem>

#include "config/station_lan_config.hpp"

namespace ras {

/// Throws InputError, naming the file, line and key.
StationLanConfig load_station_lan_config(const std::filesystem::path& path);

/// The same for the content of a file.
StationLanConfig parse_station_lan_config(std::string_view text, const std::string& file_name);

/// Returns the content of the file. It includes the link's key, if there is one.
std::string format_station_lan_config(const StationLanConfig& config);

}  // namespace ras
