#pragma once

#include <sys/socket.h>

#include "base/file_descriptor.hpp"
#include "net/goose/station_lan_config.hpp"

namespace ras::goose {

/// A non-blocking socket that reports kernel receive times.
struct LinkSocket {
  FileDescriptor descriptor;
  /// For sendmsg; the size is 0 where the frame itself holds the destination.
  sockaddr_storage destination{};
  socklen_t destination_size = 0;
  /// Ethernet only.
  MacAddress source_address{};
  /// Readable after a change of the host's interfaces or routes. It is open only if the socket
  /// depends on an interface.
  FileDescriptor network_changes{-1};
};

/// Throws std::system_error, naming the address or interface.
LinkSocket open_link_socket(const StationLink& link);

/// Reads network_changes, and attaches the socket to the link's interface if that has been created
/// again. The descriptors stay the same.
void follow_network_changes(const StationLink& link, LinkSocket& socket);

}  // namespace ras::goose
