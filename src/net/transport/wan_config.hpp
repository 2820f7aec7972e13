#pragma once

#include <array>
#include <map>
#include <vector>

#include "net/transport/endpoint.hpp"
#include "scheme/protocol/routing.hpp"

namespace ras {

/// Index 0 is plane A. Each port is a base port: TrafficClass n uses port + n.
using PlaneEndpoints = std::array<Endpoint, plane_count>;

constexpr bool has_plane(Planes planes, std::size_t plane) {
  return (static_cast<unsigned>(planes) >> plane & 1U) != 0;
}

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

inline constexpr double default_unicast_rate_mbit_s = 10;
inline constexpr double min_unicast_rate_mbit_s = 0.001;
inline constexpr double max_unicast_rate_mbit_s = 1e6;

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
  /// The substation of each feeder. Used only by detectors, and only without multicast.
  std::vector<SubstationId> feeder_substations;
  /// Without multicast, a detector sends its events no faster than this on each plane.
  double unicast_rate_mbit_s = default_unicast_rate_mbit_s;

  bool operator==(const WanConfig&) const = default;
};

/// Appends a peer, extending the last range if the node and its endpoints continue it.
void add_peer(WanConfig& config, NodeId node, const PlaneEndpoints& endpoints);

/// WanConfig::peers by node. Scattered addresses give a range for each node, and a search of those
/// for each copy of an event would take quadratic time.
class PeerIndex {
 public:
  explicit PeerIndex(const WanConfig& config);

  std::optional<PlaneEndpoints> find_peer(NodeId node) const;

 private:
  /// By Role, then by the node's index.
  std::array<std::vector<std::optional<PlaneEndpoints>>, 3> endpoints_;
};

/// One more than the highest index of the role in peers.
std::uint32_t count_peers(const WanConfig& config, Role role);

/// For each group that has a route, the endpoints that self sends a datagram to: the group's own
/// with multicast, and otherwise those of every other member.
std::map<Destination, std::vector<PlaneEndpoints>> resolve_groups(const WanConfig& config,
                                                                  NodeId self);

/// The groups that a node belongs to. The zone matters only for a substation.
std::vector<Destination> list_groups(Role role, ZoneId zone);

}  // namespace ras
