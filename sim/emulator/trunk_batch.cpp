#include "sim/emulator/trunk_batch.hpp"

namespace ras::sim {
namespace {

bool is_in_plan(const TrunkPacket& packet, const AddressPlan& plan) {
  const NodeId node = packet.destination.node;
  return packet.source < plan.get_node_count() && packet.plane < plane_count &&
         (packet.destination.kind != Destination::Kind::node ||
          (node.role <= Role::substation && node.index < plan.get_count(node.role)));
}

}  // namespace

std::vector<TrunkPacket> decode_trunk_batch(ByteView datagram, const AddressPlan& plan) {
  auto batch = decode<TrunkBatch>(datagram);
  if (!batch || batch->format_version != trunk_format_version) {
    return {};
  }
  std::erase_if(batch->packets,
                [&](const TrunkPacket& packet) { return !is_in_plan(packet, plan); });
  return std::move(batch->packets);
}

}  // namespace ras::sim
