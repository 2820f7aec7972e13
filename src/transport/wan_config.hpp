#pragma once

#include <array>
#include <vector>

#include "protocol/routing.hpp"
#include "transport/endpoint.hpp"

namespace ras {

/// Index 0 is plane A. Each port is a base port: TrafficClass n uses port + n.
using PlaneEndpoints = std::array<Endpoint, plane_count>;

/// Where to send for count nodes of one role: node first.index + n has both addresses plus n.
struct PeerRange {
  NodeId first;
  std::uint32_t count = 1;
  PlaneEndpoints endpoints{};

  bool operator==(const PeerRange&) const = default;
};

/// Where to send for one group. The members join an address that is IP multicast; any other
/// address belongs to a device that replicates to the members' listen endpoints.
struct GroupRoute {
  Destination group;
  PlaneEndpoints endpoints{};

  bool operator==(const GroupRoute&) const = default;
};

/// One node's view of the WAN.
struct WanConfig {
  /// The node receives on these endpoints and sends from them.
  PlaneEndpoints listen{};
  /// If false, groups is ignored, and a datagram for a group is sent to each member in peers.
  bool multicast = true;
  /// A substation needs the controllers and detectors; the other roles need every node.
  std::vector<PeerRange> peers;
  /// The groups that the node sends to or belongs to. A substation lists its own zone only.
  std::vector<GroupRoute> groups;
  /// The zone of each substation. Needed only by controllers, and only without multicast.
  std::vector<ZoneId> substation_zones;

  bool operator==(const WanConfig&) const = default;
};

/// Appends a peer, extending the last range if the node and its endpoints continue it.
void add_peer(WanConfig& config, NodeId node, const PlaneEndpoints& endpoints);

/// The endpoints that a datagram from self to the destination is sent to. Empty if the
/// configuration has no route.
std::vector<PlaneEndpoints> resolve_destination(const WanConfig& config, NodeId self,
                                                const Destination& destination);

}  // namespace ras
