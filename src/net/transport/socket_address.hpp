#pragma once

#include <netinet/in.h>

#include "base/file_descriptor.hpp"
#include "net/transport/endpoint.hpp"

namespace ras {

inline sockaddr_in to_socket_address(const Endpoint& endpoint) {
  return {AF_INET, htons(endpoint.port), {htonl(endpoint.address)}};
}

inline Endpoint to_endpoint(const sockaddr_in& address) {
  return {ntohl(address.sin_addr.s_addr), ntohs(address.sin_port)};
}

/// The endpoint that a socket is bound to.
inline Endpoint get_socket_endpoint(int descriptor) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  check_system_call(getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size),
                    "getsockname");
  return to_endpoint(address);
}

}  // namespace ras
