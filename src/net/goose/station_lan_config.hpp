#pragma once

// A node's IEC 61850 GOOSE connections and point mappings; see docs/reference/station-lan.md.
//
// A member index counts the leaves of a data set in depth-first order, from 0, so a mapping can
// address an attribute inside a structure.

#include <array>
#include <variant>
#include <vector>

#include "base/bytes.hpp"
#include "base/points.hpp"
#include "net/goose/relay_inputs.hpp"
#include "net/transport/endpoint.hpp"

namespace ras {

/// The samples of one message must fit in one Telemetry datagram.
inline constexpr std::size_t max_points_per_subscription = 32;
/// The commands of one publication must fit in one Ethernet frame.
inline constexpr std::size_t max_commands_per_publication = 20;

using MemberIndex = std::uint32_t;
using MacAddress = std::array<std::uint8_t, 6>;

/// Routable GOOSE (IEC 61850-90-5) over UDP.
struct UdpLink {
  Endpoint listen;
  /// Where publications go; a unicast or multicast address. Port 0 if there are none.
  Endpoint destination;
  /// Multicast groups to join. listen.address must then be 0.0.0.0.
  std::vector<std::uint32_t> groups;
  /// Interface for multicast; empty to follow the routing table.
  std::string interface;
  /// With a key, every message carries an HMAC-SHA256, and one without it is dropped.
  Bytes key;
  std::uint32_t key_id = 0;
  /// The only HMAC size that is sent and accepted, in bytes. Absent: those that the equipment uses.
  std::optional<std::uint8_t> tag_size;
  /// Of the session header that is sent: 1 or 2.
  std::uint8_t session_version = 2;

  bool operator==(const UdpLink&) const = default;
};

/// GOOSE directly on Ethernet (IEC 61850-8-1). Needs CAP_NET_RAW.
struct EthernetLink {
  std::string interface;
  /// Where publications go.
  MacAddress destination = {0x01, 0x0C, 0xCD, 0x01, 0x00, 0x00};
  /// Publications carry an IEEE 802.1Q tag if this is set; 0 tags the priority only.
  std::optional<std::uint16_t> vlan_id;
  std::uint8_t vlan_priority = 4;

  bool operator==(const EthernetLink&) const = default;
};

using StationLink = std::variant<UdpLink, EthernetLink>;

/// Identifies a GOOSE control block and the layout of its data set.
struct ControlBlock {
  /// gocbRef.
  std::string reference;
  /// datSet.
  std::string data_set;
  std::uint16_t app_id = 0;
  /// confRev.
  std::uint32_t revision = 1;

  bool operator==(const ControlBlock&) const = default;
};

struct PointMapping {
  PointId point;
  /// A float or integer; multiplied by scale to give MW or Hz.
  MemberIndex value = 0;
  double scale = 1;
  /// A double point (Dbpos), or a boolean that is true when closed. Absent: always closed.
  std::optional<MemberIndex> position;
  /// The sample is valid only if each of these Quality members is good and not flagged as test.
  std::vector<MemberIndex> qualities;
  /// A UtcTime for PointSample::measured_at. Absent: the time of the message's last state change.
  std::optional<MemberIndex> time;
  /// Feeders only: an integer that increases by one with each opening of the breaker (XCBR.OpCnt).
  std::optional<MemberIndex> operation_count;

  bool operator==(const PointMapping&) const = default;
};

/// Inputs of one relay for one element. Other mappings can add further inputs to the same relay.
struct RelayMapping {
  ContingencyId contingency = 0;
  std::uint8_t relay = 0;
  PerRelayInput<std::optional<MemberIndex>> members{};
  /// The binary inputs whose sense is the opposite of RelayInput's.
  RelayInputSet is_inverted{};
  /// Of RelayInput::value.
  double scale = 1;
  /// As in PointMapping, for all of these inputs.
  std::vector<MemberIndex> qualities;
  /// The time of the position's last change, which dates an opening during a gap in the messages.
  std::optional<MemberIndex> time;

  bool operator==(const RelayMapping&) const = default;
};

struct Subscription {
  ControlBlock block;
  /// The number of leaves in the data set. A message with another count is dropped.
  std::uint32_t member_count = 0;
  std::vector<PointMapping> points;
  std::vector<RelayMapping> relays;
  /// Booleans, such as LGOS.St, that are true while the device receives and accepts this node's
  /// commands.
  std::vector<MemberIndex> command_statuses;

  bool operator==(const Subscription&) const = default;
};

/// A control block that carries breaker commands, laid out as in goose/command_data_set.hpp.
struct Publication {
  ControlBlock block;
  /// Functional tests use control blocks of their own, so that they cannot reach a breaker's trip
  /// input or replace a real command.
  bool is_test = false;
  /// In data set order, with the units after the feeders.
  std::vector<FeederId> feeders;
  std::vector<UnitId> units;

  std::vector<ActuatorId> list_actuators() const {
    std::vector<ActuatorId> actuators(feeders.begin(), feeders.end());
    actuators.insert(actuators.end(), units.begin(), units.end());
    return actuators;
  }

  bool operator==(const Publication&) const = default;
};

struct StationLanConfig {
  StationLink link;
  /// After a change, the retransmission interval grows from the first value to the second.
  Duration min_interval = 8ms;
  Duration max_interval = 5s;
  std::vector<Subscription> subscriptions;
  std::vector<Publication> publications;
  std::vector<ElementSettings> elements;

  bool operator==(const StationLanConfig&) const = default;
};

}  // namespace ras
