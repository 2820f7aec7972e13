#pragma once

#include "base/file_descriptor.hpp"
#include "net/transport/wan_config.hpp"

namespace ras::sim {

/// The nodes of one run and their loopback addresses.
///
/// A node listens on 127.(10 + 10 x plane + role).x.y, where x.y is its index plus 1, at base_port.
/// Datagrams for it are sent to the same address at the emulator's port, base_port + 3. Groups
/// use the values 3 and 4 in place of the role. Runs that share a host differ in base_port.
struct AddressPlan {
  std::uint16_t base_port = 0;
  std::uint32_t controller_count = 0;
  std::uint32_t detector_count = 0;
  /// The zone of each substation.
  std::vector<ZoneId> substation_zones;

  /// The WAN uses this many ports from base_port.
  static constexpr std::uint16_t wan_port_count = 2 * traffic_class_count;

  std::uint32_t get_count(Role role) const;
  std::uint32_t get_node_count() const;
  /// Node numbers are dense: the controllers, then the detectors, then the substations.
  std::uint32_t get_node_number(NodeId node) const;
  NodeId get_node(std::uint32_t node_number) const;
  std::vector<Destination> list_node_groups(NodeId node) const;
  std::size_t count_members(const Destination& destination) const;

  PlaneEndpoints get_listen_endpoints(NodeId node) const;
  /// Where any node sends for this node or group.
  PlaneEndpoints get_send_endpoints(const Destination& destination) const;
  std::uint16_t get_emulator_port() const { return base_port + traffic_class_count; }

  WanConfig make_wan_config(NodeId node, bool multicast) const;

  struct DecodedAddress {
    Destination destination;
    std::size_t plane = 0;
  };
  /// Returns nullopt for an address that names neither a node of the plan nor a group.
  std::optional<DecodedAddress> decode_address(std::uint32_t address) const;

  RAS_FIELDS(base_port, controller_count, detector_count, substation_zones)
};

/// Holds a block of ports, on every loopback address, against other runs on this host. The ports
/// after the first AddressPlan::wan_port_count are free for the run's other services.
class PortReservation {
 public:
  static constexpr std::uint16_t port_count = 32;

  /// Throws std::runtime_error if every block is taken.
  PortReservation();

  std::uint16_t get_base_port() const { return base_port_; }

 private:
  FileDescriptor lock_;
  std::uint16_t base_port_ = 0;
};

}  // namespace ras::sim
