#include "net/goose/link_socket.hpp"

#include <arpa/inet.h>
#include <linux/if_packet.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <net/if.h>

#include <algorithm>
#include <cstring>

#include "net/goose/ethernet_frame.hpp"
#include "net/transport/netlink.hpp"
#include "net/transport/socket_address.hpp"

namespace ras::goose {
namespace {

/// DSCP 46, expedited forwarding.
constexpr int type_of_service = 46 << 2;
constexpr int multicast_hop_limit = 32;

template <typename Value>
void set_option(const FileDescriptor& socket, int level, int name, const Value& value,
                const std::string& description) {
  check_system_call(setsockopt(socket.get(), level, name, &value, sizeof value),
                    "station LAN: " + description);
}

template <typename Address>
void bind_socket(const FileDescriptor& socket, const Address& address, const std::string& name) {
  check_system_call(bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
                    "station LAN: bind to " + name);
}

FileDescriptor create_socket(int domain, int type, const std::string& description) {
  FileDescriptor result(check_system_call(socket(domain, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                                          "station LAN: open " + description));
  set_option(result, SOL_SOCKET, SO_TIMESTAMPNS, 1, "enable receive timestamps");
  return result;
}

int find_interface_index(const std::string& name) {
  const auto index = static_cast<int>(if_nametoindex(name.c_str()));
  return check_system_call(index == 0 ? -1 : index, "station LAN: interface " + name);
}

ip_mreqn make_membership(std::uint32_t group, int interface_index) {
  return {.imr_multiaddr = to_socket_address({group}).sin_addr, .imr_ifindex = interface_index};
}

/// Both overloads leave a socket that is attached already as it is.
void attach_socket(const UdpLink& link, LinkSocket& result) {
  const FileDescriptor& socket = result.descriptor;
  const int interface_index = link.interface.empty() ? 0 : find_interface_index(link.interface);
  if (interface_index != 0) {
    set_option(socket, IPPROTO_IP, IP_MULTICAST_IF, ip_mreqn{.imr_ifindex = interface_index},
               "send multicast on " + link.interface);
  }
  for (const std::uint32_t group : link.groups) {
    const ip_mreqn request = make_membership(group, interface_index);
    if (setsockopt(socket.get(), IPPROTO_IP, IP_ADD_MEMBERSHIP, &request, sizeof request) < 0 &&
        errno != EADDRINUSE) {
      check_system_call(-1, "station LAN: join " + format_address(group));
    }
  }
}

void attach_socket(const EthernetLink& link, LinkSocket& result) {
  const FileDescriptor& socket = result.descriptor;
  // The kernel removes a VLAN tag before it matches the protocol, so tagged frames arrive too.
  sockaddr_ll address{.sll_family = AF_PACKET,
                      .sll_protocol = htons(goose_ether_type),
                      .sll_ifindex = find_interface_index(link.interface)};
  bind_socket(socket, address, link.interface);
  // A network card's VLAN filter drops the tags for which the host has no VLAN interface. Drivers
  // such as e1000e disable it in promiscuous mode, and not in all-multicast mode.
  set_option(socket, SOL_PACKET, PACKET_ADD_MEMBERSHIP,
             packet_mreq{.mr_ifindex = address.sll_ifindex, .mr_type = PACKET_MR_PROMISC},
             "enable promiscuous mode on " + link.interface);
  socklen_t size = sizeof address;
  check_system_call(getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size),
                    "station LAN: read the address of " + link.interface);
  std::copy_n(address.sll_addr, result.source_address.size(), result.source_address.begin());
}

LinkSocket open_socket(const UdpLink& link) {
  LinkSocket result{create_socket(AF_INET, SOCK_DGRAM, "a UDP socket")};
  const FileDescriptor& socket = result.descriptor;
  set_option(socket, IPPROTO_IP, IP_TOS, type_of_service, "set the DSCP value");
  set_option(socket, IPPROTO_IP, IP_MULTICAST_TTL, multicast_hop_limit, "set the hop limit");
  if (!link.groups.empty()) {
    // Detectors A and B, or a detector and a substation, can share a host and a port.
    set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1, "share the port");
  }
  bind_socket(socket, to_socket_address(link.listen), to_string(link.listen));
  if (!link.interface.empty() || !link.groups.empty()) {
    // With no interface named, a route decides where a group is joined.
    result.network_changes = open_route_socket(RTMGRP_LINK | RTMGRP_IPV4_ROUTE);
  }
  attach_socket(link, result);
  if (link.destination.port != 0) {
    const sockaddr_in destination = to_socket_address(link.destination);
    std::memcpy(&result.destination, &destination, sizeof destination);
    result.destination_size = sizeof destination;
  }
  return result;
}

LinkSocket open_socket(const EthernetLink& link) {
  LinkSocket result{create_socket(AF_PACKET, SOCK_RAW, "a packet socket (needs CAP_NET_RAW)")};
  set_option(result.descriptor, SOL_SOCKET, SO_PRIORITY, TC_PRIO_INTERACTIVE,
             "set the queue priority");
  result.network_changes = open_route_socket(RTMGRP_LINK);
  attach_socket(link, result);
  return result;
}

}  // namespace

LinkSocket open_link_socket(const StationLink& link) {
  return std::visit([](const auto& alternative) { return open_socket(alternative); }, link);
}

void follow_network_changes(const StationLink& link, LinkSocket& socket) {
  struct {
    nlmsghdr header;
    ifinfomsg interface;
  } change{};
  const auto* const udp = std::get_if<UdpLink>(&link);
  while (recv(socket.network_changes.get(), &change, sizeof change, 0) >= 0) {
    if (udp == nullptr || change.header.nlmsg_type != RTM_DELLINK) {
      continue;
    }
    // Memberships on a deleted interface count towards the socket's limit, by default 20.
    for (const std::uint32_t group : udp->groups) {
      const ip_mreqn request = make_membership(group, change.interface.ifi_index);
      setsockopt(socket.descriptor.get(), IPPROTO_IP, IP_DROP_MEMBERSHIP, &request, sizeof request);
    }
  }
  try {
    std::visit([&](const auto& alternative) { attach_socket(alternative, socket); }, link);
  } catch (const std::system_error&) {
    // The interface is absent, which the subscriptions report. Its creation is the next change.
    return;
  }
}

}  // namespace ras::goose
