#pragma once

// Linux holds unicast datagrams for up to 3 s while ARP resolves their next hop, and a sender
// cannot withdraw them. A command would then reach its breaker long after its expiry.

#include "base/file_descriptor.hpp"
#include "net/goose/station_lan_config.hpp"

namespace ras::goose {

class NextHop {
 public:
  /// Throws std::system_error.
  explicit NextHop(const UdpLink& link);

  /// Returns false, and starts the resolution, if the kernel would hold a datagram from socket.
  /// It neither waits for the answer nor allocates.
  bool try_resolve(int socket) const;

 private:
  std::uint32_t source_address_;
  std::uint32_t destination_address_;
  /// Not open if the destination needs no resolution.
  FileDescriptor route_socket_;
};

}  // namespace ras::goose
