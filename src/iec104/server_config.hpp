#pragma once

#include <filesystem>

#include "iec104/link_session.hpp"
#include "transport/endpoint.hpp"

namespace ras::iec104 {

struct ServerConfig {
  Endpoint listen;
  std::uint16_t common_address = 1;
  /// The addresses that may connect. The protocol has no authentication of its own.
  std::vector<std::uint32_t> masters;
  LinkParameters link;
};

/// Reads iec104.toml. Throws InputError, naming the file, line and key.
ServerConfig load_server_config(const std::filesystem::path& path);

}  // namespace ras::iec104
