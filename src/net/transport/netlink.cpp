#include "net/transport/netlink.hpp"

#include <linux/netlink.h>
#include <sys/socket.h>

namespace ras {

FileDescriptor open_route_socket(std::uint32_t group_mask) {
  FileDescriptor descriptor(
      check_system_call(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE),
                        "open a netlink socket"));
  const sockaddr_nl address{.nl_family = AF_NETLINK, .nl_groups = group_mask};
  check_system_call(
      bind(descriptor.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
      "subscribe to network changes");
  return descriptor;
}

}  // namespace ras
