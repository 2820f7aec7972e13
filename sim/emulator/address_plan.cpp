#include "sim/emulator/address_plan.hpp"

#include <algorithm>
#include <fstream>
#include <random>

#include "base/errors.hpp"
#include "net/transport/udp_socket.hpp"
#include "sim/emulator/control_protocol.hpp"

namespace ras::sim {
namespace {

using Kind = Destination::Kind;

constexpr std::array roles = {Role::controller, Role::detector, Role::substation};
constexpr std::array fixed_groups = {Kind::everyone, Kind::controllers, Kind::detectors};
// The last digit of an address's second octet: a role, or one of these.
constexpr std::uint32_t fixed_group_block = 3;
constexpr std::uint32_t zone_block = 4;

PlaneEndpoints make_endpoints(std::uint32_t block, std::uint32_t index, std::uint16_t port) {
  RAS_CHECK(index < 0xfffe, "index {} does not fit in a loopback address", index);
  return {Endpoint{make_address(127, 10 + block, 0, 1) + index, port},
          Endpoint{make_address(127, 20 + block, 0, 1) + index, port}};
}

/// The start of port_count ports outside the kernel's ephemeral range, if there is room. A socket
/// that is bound to port 0 could otherwise take a node's port before the node starts.
std::uint32_t choose_first_port(std::uint32_t port_count) {
  constexpr std::uint32_t default_first_port = 20000;
  std::uint32_t first_ephemeral = 0;
  std::uint32_t last_ephemeral = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral >> last_ephemeral;
  const bool has_overlap =
      first_ephemeral < default_first_port + port_count && last_ephemeral >= default_first_port;
  return has_overlap && last_ephemeral + port_count <= UINT16_MAX ? last_ephemeral + 1
                                                                  : default_first_port;
}

bool are_ports_free(std::uint16_t base_port) {
  try {
    for (std::uint16_t offset = 0; offset < PortReservation::port_count; ++offset) {
      const UdpSocket probe({0, static_cast<std::uint16_t>(base_port + offset)},
                            {.interface = "lo"});
    }
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

}  // namespace

std::uint32_t AddressPlan::get_count(Role role) const {
  const std::array counts = {controller_count, detector_count,
                             static_cast<std::uint32_t>(substation_zones.size())};
  return counts.at(static_cast<std::size_t>(role));
}

std::uint32_t AddressPlan::get_node_count() const {
  return controller_count + detector_count + get_count(Role::substation);
}

std::uint32_t AddressPlan::get_node_number(NodeId node) const {
  RAS_CHECK(node.index < get_count(node.role), "{} is not in the address plan", to_string(node));
  const std::array first_numbers = {0U, controller_count, controller_count + detector_count};
  return first_numbers[static_cast<std::size_t>(node.role)] + node.index;
}

NodeId AddressPlan::get_node(std::uint32_t node_number) const {
  if (node_number < controller_count) {
    return {Role::controller, node_number};
  }
  const std::uint32_t index = node_number - controller_count;
  return index < detector_count ? NodeId{Role::detector, index}
                                : NodeId{Role::substation, index - detector_count};
}

std::vector<Destination> AddressPlan::list_node_groups(NodeId node) const {
  return list_groups(node.role, node.role == Role::substation ? substation_zones[node.index] : 0);
}

PlaneEndpoints AddressPlan::get_listen_endpoints(NodeId node) const {
  return make_endpoints(static_cast<std::uint32_t>(node.role), node.index, base_port);
}

PlaneEndpoints AddressPlan::get_send_endpoints(const Destination& destination) const {
  if (destination.kind == Kind::node) {
    return make_endpoints(static_cast<std::uint32_t>(destination.node.role), destination.node.index,
                          get_emulator_port());
  }
  if (destination.kind == Kind::zone) {
    return make_endpoints(zone_block, destination.zone, get_emulator_port());
  }
  const auto index = std::ranges::find(fixed_groups, destination.kind) - fixed_groups.begin();
  return make_endpoints(fixed_group_block, static_cast<std::uint32_t>(index), get_emulator_port());
}

std::size_t AddressPlan::count_members(const Destination& destination) const {
  switch (destination.kind) {
    case Kind::everyone:
      return get_node_count();
    case Kind::controllers:
      return controller_count;
    case Kind::detectors:
      return detector_count;
    case Kind::zone:
      return std::ranges::count(substation_zones, destination.zone);
    case Kind::node:
      break;
  }
  return 1;
}

WanConfig AddressPlan::make_wan_config(NodeId node, bool multicast) const {
  WanConfig config{.listen = get_listen_endpoints(node), .multicast = multicast};
  for (const Role role : roles) {
    if (get_count(role) > 0 && (role != Role::substation || node.role != Role::substation)) {
      const NodeId first{role, 0};
      config.peers.push_back(
          {first, get_count(role), get_send_endpoints(Destination::to_node(first))});
    }
  }
  if (!multicast) {
    if (node.role == Role::controller) {
      config.substation_zones = substation_zones;
    }
    return config;
  }
  const auto add_group = [&](const Destination& group) {
    config.groups.push_back({group, get_send_endpoints(group)});
  };
  for (const Kind kind : fixed_groups) {
    add_group({kind});
  }
  if (node.role == Role::substation) {
    add_group(Destination::to_zone(substation_zones.at(node.index)));
  } else if (node.role == Role::controller && !substation_zones.empty()) {
    const ZoneId last_zone = std::ranges::max(substation_zones);
    for (ZoneId zone = 0; zone <= last_zone; ++zone) {
      add_group(Destination::to_zone(zone));
    }
  }
  return config;
}

std::optional<AddressPlan::DecodedAddress> AddressPlan::decode_address(
    std::uint32_t address) const {
  const std::uint32_t second_octet = address >> 16 & 0xff;
  const std::uint32_t block = second_octet % 10;
  const std::size_t plane = second_octet / 10 - 1;
  const std::uint32_t index = (address & 0xffff) - 1;
  if (address >> 24 != 127 || plane >= plane_count || (address & 0xffff) == 0) {
    return std::nullopt;
  }
  if (block < roles.size() && index < get_count(roles[block])) {
    return DecodedAddress{Destination::to_node({roles[block], index}), plane};
  }
  if (block == fixed_group_block && index < fixed_groups.size()) {
    return DecodedAddress{{fixed_groups[index]}, plane};
  }
  if (block == zone_block) {
    return DecodedAddress{Destination::to_zone(index), plane};
  }
  return std::nullopt;
}

PortReservation::PortReservation() {
  constexpr std::uint32_t block_count = 384;
  const std::uint32_t first_port = choose_first_port(block_count * port_count);
  const std::uint32_t first_block = std::random_device()() % block_count;
  for (std::uint32_t attempt = 0; attempt < block_count; ++attempt) {
    base_port_ = first_port + (first_block + attempt) % block_count * port_count;
    auto lock = try_listen_locally(fmt::format("ras-sim-ports-{}", base_port_));
    if (lock && are_ports_free(base_port_)) {
      lock_ = std::move(*lock);
      return;
    }
  }
  throw std::runtime_error(fmt::format("no block of {} free ports between {} and {}", port_count,
                                       first_port, first_port + block_count * port_count));
}

}  // namespace ras::sim
