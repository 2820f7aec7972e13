#pragma once

// The station LAN file, station_lan.toml, which node.toml names.

#include <filesystem>

#include "net/goose/station_lan_config.hpp"

namespace ras {

inline constexpr int station_lan_file_format = 1;
/// In the order of PointKind.
inline constexpr std::array<std::string_view, 6> point_kind_names = {
    "feeder", "generator", "branch_from", "branch_to", "frequency", "contingency"};

/// Throws InputError, naming the file, line and key.
StationLanConfig load_station_lan_config(const std::filesystem::path& path);

/// Returns the content of the file. It includes the link's key, if there is one.
std::string format_station_lan_config(const StationLanConfig& config);

}  // namespace ras
