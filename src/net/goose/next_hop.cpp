#include "net/goose/next_hop.hpp"

#include <linux/rtnetlink.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include <cstring>

#include "net/transport/netlink.hpp"
#include "net/transport/socket_address.hpp"

namespace ras::goose {
namespace {

/// RFC 863.
constexpr std::uint16_t discard_port = 9;

struct AddressAttribute {
  rtattr header;
  std::uint32_t address;
};

struct RouteRequest {
  nlmsghdr header;
  rtmsg route;
  AddressAttribute source;
  AddressAttribute destination;
};

struct RouteReply {
  nlmsghdr header;
  rtmsg route;
  std::array<rtattr, 128> attributes;
};

struct Route {
  int interface_index = 0;
  sockaddr_in next_hop{};
};

/// Absent if the destination is unreachable, or is not another host.
std::optional<Route> find_route(int route_socket, std::uint32_t source, std::uint32_t destination) {
  const RouteRequest request{{sizeof(RouteRequest), RTM_GETROUTE, NLM_F_REQUEST},
                             {.rtm_family = AF_INET, .rtm_dst_len = 32, .rtm_src_len = 32},
                             {{sizeof(AddressAttribute), RTA_SRC}, htonl(source)},
                             {{sizeof(AddressAttribute), RTA_DST}, htonl(destination)}};
  RouteReply reply{};
  // The kernel queues its reply before send returns.
  if (send(route_socket, &request, sizeof request, 0) < 0 ||
      recv(route_socket, &reply, sizeof reply, 0) < 0 || reply.header.nlmsg_type != RTM_NEWROUTE ||
      reply.header.nlmsg_len > sizeof reply || reply.route.rtm_type != RTN_UNICAST) {
    return std::nullopt;
  }
  Route route{.next_hop = to_socket_address({destination})};
  auto size = static_cast<int>(RTM_PAYLOAD(&reply.header));
  for (rtattr* attribute = reply.attributes.data(); RTA_OK(attribute, size);
       attribute = RTA_NEXT(attribute, size)) {
    if (attribute->rta_type == RTA_OIF) {
      std::memcpy(&route.interface_index, RTA_DATA(attribute), sizeof route.interface_index);
    } else if (attribute->rta_type == RTA_GATEWAY) {
      std::memcpy(&route.next_hop.sin_addr, RTA_DATA(attribute), sizeof route.next_hop.sin_addr);
    }
  }
  return route;
}

/// Absent if the route's interface uses no ARP.
std::optional<arpreq> make_arp_request(int socket, const Route& route) {
  ifreq interface {};
  interface.ifr_ifindex = route.interface_index;
  if (ioctl(socket, SIOCGIFNAME, &interface) < 0 || ioctl(socket, SIOCGIFFLAGS, &interface) < 0 ||
      (interface.ifr_flags & IFF_NOARP) != 0) {
    return std::nullopt;
  }
  arpreq request{};
  std::memcpy(&request.arp_pa, &route.next_hop, sizeof route.next_hop);
  std::memcpy(&request.arp_dev, &interface.ifr_name, sizeof request.arp_dev);
  return request;
}

}  // namespace

NextHop::NextHop(const UdpLink& link)
    : source_address_(link.listen.is_multicast() ? 0 : link.listen.address),
      destination_address_(link.destination.address) {
  const bool is_loopback = destination_address_ >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  if (link.destination.port != 0 && !link.destination.is_multicast() && !is_loopback) {
    route_socket_ = open_route_socket(0);
  }
}

bool NextHop::try_resolve(int socket) const {
  const auto route = route_socket_.get() < 0
                         ? std::nullopt
                         : find_route(route_socket_.get(), source_address_, destination_address_);
  auto entry = route ? make_arp_request(socket, *route) : std::nullopt;
  if (!entry || (ioctl(socket, SIOCGARP, &*entry) == 0 && (entry->arp_flags & ATF_COM) != 0)) {
    return true;
  }
  const sockaddr_in probe = to_socket_address({destination_address_, discard_port});
  sendto(socket, "", 0, 0, reinterpret_cast<const sockaddr*>(&probe), sizeof probe);
  // If the probe has created no entry, a routing policy sends the datagrams by another next hop.
  return ioctl(socket, SIOCGARP, &*entry) < 0 || (entry->arp_flags & ATF_COM) != 0;
}

}  // namespace ras::goose
