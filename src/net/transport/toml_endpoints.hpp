#pragma once

#include "base/toml_file/toml_file.hpp"
#include "net/transport/endpoint.hpp"

namespace ras {

inline std::uint32_t read_address(const TomlValue& value) {
  const auto address = parse_address(value.as_string());
  if (!address) {
    value.throw_error("must be an IPv4 address such as \"192.0.2.1\"");
  }
  return *address;
}

inline Endpoint read_endpoint(const TomlValue& value) {
  const auto endpoint = parse_endpoint(value.as_string());
  if (!endpoint) {
    value.throw_error("must be an IPv4 address and a port, such as \"192.0.2.1:2404\"");
  }
  return *endpoint;
}

}  // namespace ras
