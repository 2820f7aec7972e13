#pragma once

#include <memory>

#include "sim/emulator/access_link.hpp"
#include "sim/emulator/network_model.hpp"

namespace ras::sim {

/// A datagram that has crossed its source's access link.
struct Packet {
  std::uint32_t source = 0;
  std::size_t plane = 0;
  Destination destination;
  LinkTime departure{};
  /// The owner of a shared Packet also owns these bytes.
  ByteView payload;
  /// The network when the packet was sent.
  std::shared_ptr<const NetworkModel> model;
};

/// Copies the packet and its payload.
std::shared_ptr<const Packet> share_packet(Packet packet);

/// The order in which a core that is behind sends protection datagrams.
enum class CopyKind : std::uint8_t {
  first,
  /// A first copy that a trip rarely depends on: it is for a detector, or its substation is due
  /// earlier notices of the same events, with the same table, hold and top-up.
  secondary,
  /// Its node is due the same message earlier.
  repeat
};

/// One copy of a packet on its way to one node.
struct Delivery {
  LinkTime due{};
  std::uint32_t destination = 0;
  /// Until this is set, due assumes that the destination's access link is idle.
  bool has_crossed_link = false;
  CopyKind kind = CopyKind::first;
  std::shared_ptr<const Packet> packet;
  /// Set in a substation's notice of CopyKind::first: PayloadKeys::reports.
  std::shared_ptr<const std::vector<std::size_t>> report_keys;
};

}  // namespace ras::sim
