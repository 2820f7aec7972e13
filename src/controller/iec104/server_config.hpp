#pragma once

#include <filesystem>
#include <map>

#include "controller/iec104/link_session.hpp"
#include "net/transport/endpoint.hpp"

namespace ras::iec104 {

struct ServerConfig {
  Endpoint listen;
  std::uint16_t common_address = 1;
  /// The addresses that may connect, each with the index of its redundancy group. The protocol has
  /// no authentication of its own.
  std::map<std::uint32_t, std::size_t> master_groups;
  LinkParameters link;
};

/// Reads iec104.toml. Throws InputError, naming the file, line and key.
ServerConfig load_server_config(const std::filesystem::path& path);

}  // namespace ras::iec104
