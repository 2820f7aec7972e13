#pragma once

// The files of a node's directory.

#include <cstdint>
#include <string>

namespace ras::file_names {

inline constexpr const char* node = "node.toml";
inline constexpr const char* scheme = "scheme.toml";
inline constexpr const char* secrets = "secrets.toml";
inline constexpr const char* default_table = "default_table.bin";
inline constexpr const char* station_lan = "station_lan.toml";

// In a field node's data directory.
inline constexpr const char* deployment_mark = "deployment_id";
inline constexpr const char* node_mark = "node_id";
inline constexpr const char* provisioning_id = "provisioning_id";
inline constexpr const char* first_grid = "first_grid.json";
inline constexpr const char* first_grid_changed = "first_grid.changed";
inline constexpr const char* journal = "journal";
inline constexpr const char* stored_default = "default.table";
inline constexpr const char* replay_windows = "replay_windows";

// Controllers only.
inline constexpr const char* default_table_details = "default_table.bin.details";
inline constexpr const char* grid = "grid.json";
inline constexpr const char* initial_settings = "initial_settings.json";
inline constexpr const char* deployed_model = "deployed_model.json";
inline constexpr const char* ems = "ems.toml";
inline constexpr const char* iec104 = "iec104.toml";
inline constexpr const char* users = "users.toml";
inline constexpr const char* ca_certificate = "ca.pem";
inline constexpr const char* certificate = "certificate.pem";
inline constexpr const char* private_key = "private_key.pem";

inline std::string get_public_keys(std::uint8_t epoch) {
  return "public_keys_" + std::to_string(epoch) + ".bin";
}

}  // namespace ras::file_names
