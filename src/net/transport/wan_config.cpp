#include "net/transport/wan_config.hpp"

namespace ras {
namespace {

PlaneEndpoints get_endpoints(const PeerRange& range, std::uint32_t offset) {
  PlaneEndpoints endpoints = range.endpoints;
  for (Endpoint& endpoint : endpoints) {
    endpoint.address += offset;
  }
  return endpoints;
}

}  // namespace

void add_peer(WanConfig& config, NodeId node, const PlaneEndpoints& endpoints) {
  if (!config.peers.empty()) {
    PeerRange& last = config.peers.back();
    if (node == NodeId{last.first.role, last.first.index + last.count} &&
        endpoints == get_endpoints(last, last.count)) {
      ++last.count;
      return;
    }
  }
  config.peers.push_back({node, 1, endpoints});
}

PeerIndex::PeerIndex(const WanConfig& config) {
  for (const PeerRange& range : config.peers) {
    auto& endpoints = endpoints_.at(static_cast<std::size_t>(range.first.role));
    endpoints.resize(std::max<std::size_t>(endpoints.size(), range.first.index + range.count));
    for (std::uint32_t offset = 0; offset < range.count; ++offset) {
      std::optional<PlaneEndpoints>& own = endpoints[range.first.index + offset];
      own = own.value_or(get_endpoints(range, offset));
    }
  }
}

std::optional<PlaneEndpoints> PeerIndex::find_peer(NodeId node) const {
  const auto& endpoints = endpoints_.at(static_cast<std::size_t>(node.role));
  return node.index < endpoints.size() ? endpoints[node.index] : std::nullopt;
}

std::uint32_t count_peers(const WanConfig& config, Role role) {
  std::uint32_t count = 0;
  for (const PeerRange& range : config.peers) {
    if (range.first.role == role) {
      count = std::max(count, range.first.index + range.count);
    }
  }
  return count;
}

std::vector<Destination> list_groups(Role role, ZoneId zone) {
  if (role == Role::substation) {
    return {Destination::to_everyone(), Destination::to_zone(zone)};
  }
  return {Destination::to_everyone(),
          role == Role::controller ? Destination::to_controllers() : Destination::to_detectors()};
}

std::map<Destination, std::vector<PlaneEndpoints>> resolve_groups(const WanConfig& config,
                                                                  NodeId self) {
  std::map<Destination, std::vector<PlaneEndpoints>> routes;
  if (config.multicast) {
    for (const GroupRoute& route : config.groups) {
      routes[route.group] = {route.endpoints};
    }
    return routes;
  }
  for (const PeerRange& range : config.peers) {
    for (std::uint32_t offset = 0; offset < range.count; ++offset) {
      const NodeId peer{range.first.role, range.first.index + offset};
      const bool has_zone = peer.index < config.substation_zones.size();
      const ZoneId zone = has_zone ? config.substation_zones[peer.index] : 0;
      for (const Destination& group : list_groups(peer.role, zone)) {
        if (peer != self && (has_zone || group.kind != Destination::Kind::zone)) {
          routes[group].push_back(get_endpoints(range, offset));
        }
      }
    }
  }
  return routes;
}

}  // namespace ras
