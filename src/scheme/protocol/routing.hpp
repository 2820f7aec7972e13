#pragma once

#include "scheme/protocol/messages.hpp"

namespace ras {

inline constexpr std::size_t plane_count = 2;

/// Bit 0 is plane A and bit 1 is plane B.
enum class Planes : std::uint8_t { a = 1, b = 2, both = 3 };

/// In priority order. Each class has its own sockets, port offset and DSCP value.
enum class TrafficClass : std::uint8_t { protection, control, telemetry };
inline constexpr std::size_t traffic_class_count = 3;

/// One node, or a multicast group. A sender does not receive its own group traffic.
struct Destination {
  enum class Kind : std::uint8_t {
    node,
    everyone,     ///< All controllers, detectors and substations.
    controllers,  ///< All controllers.
    detectors,    ///< All detectors.
    zone,         ///< The substations of one zone.
  };

  Kind kind = Kind::node;
  NodeId node;
  ZoneId zone = 0;

  static Destination to_node(NodeId node_id) { return {Kind::node, node_id}; }
  static Destination to_everyone() { return {Kind::everyone}; }
  static Destination to_controllers() { return {Kind::controllers}; }
  static Destination to_detectors() { return {Kind::detectors}; }
  static Destination to_zone(ZoneId zone_id) { return {Kind::zone, {}, zone_id}; }

  auto operator<=>(const Destination&) const = default;
};

/// The feeders whose substations a sender without multicast serves first.
struct UnicastTargets {
  /// Those that the event adds to its episode's entry.
  std::vector<FeederId> added_feeders;
  /// The entry if the largest other contingencies have also occurred, unknown to the sender.
  std::vector<FeederId> likely_feeders;
  /// Those of the units that the event trips.
  std::vector<SubstationId> unit_substations;
};

/// One round of an event's copies, on a network without multicast.
struct UnicastRound {
  int index = 0;
  /// If false, only the controllers and the substations of the targets get this round.
  bool is_for_all_nodes = true;
  /// Absent if the sender cannot tell which feeders the event opens.
  std::optional<UnicastTargets> targets;
};

/// A message that a state machine asks its shell to send.
struct OutgoingMessage {
  Destination destination;
  Message message;
  Planes planes = Planes::both;
  /// Only on the notices of a detector without multicast.
  std::optional<UnicastRound> unicast_round;
  /// Only on a TableFragment. If it is not empty, it replaces destination.
  std::vector<NodeId> recipients;
};

inline TrafficClass get_traffic_class(const Message& message) {
  if (std::holds_alternative<EventNotice>(message) ||
      std::holds_alternative<BreakerOrder>(message) ||
      std::holds_alternative<Confirmation>(message)) {
    return TrafficClass::protection;
  }
  return std::holds_alternative<Telemetry>(message) ? TrafficClass::telemetry
                                                    : TrafficClass::control;
}

}  // namespace ras
