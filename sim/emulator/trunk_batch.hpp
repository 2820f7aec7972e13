#pragma once

// The datagram in which one host's emulator forwards packets to another's.

#include "base/codec.hpp"
#include "sim/emulator/address_plan.hpp"

namespace ras::sim {

inline constexpr std::uint32_t trunk_format_version = 3;

struct TrunkPacket {
  std::uint32_t source = 0;
  std::uint32_t plane = 0;
  Destination destination;
  TimePoint departure{};
  std::string_view payload;
  /// Above 0, the payload is left out, and is that of the packet so many before this one.
  std::uint32_t payload_distance = 0;

  RAS_FIELDS(source, plane, destination.kind, destination.node, destination.zone, departure,
             payload, payload_distance)
};

struct TrunkBatch {
  std::uint32_t format_version = trunk_format_version;
  std::vector<TrunkPacket> packets;
  /// An upper bound, for the sender.
  std::size_t encoded_size = 0;

  /// Without multicast, most packets are copies of a table's fragment, which it carries only once.
  void add_packet(TrunkPacket packet);

  RAS_FIELDS(format_version, packets)
};

/// Leaves out each packet that names a node or plane outside the plan. Returns none for a malformed
/// datagram. The payloads point into datagram.
std::vector<TrunkPacket> decode_trunk_batch(ByteView datagram, const AddressPlan& plan);

}  // namespace ras::sim
