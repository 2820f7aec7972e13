#include "sim/emulator/trunk_batch.hpp"

namespace ras::sim {
namespace {

constexpr std::size_t max_packet_header_size = 43;
/// The copies of several senders can alternate.
constexpr std::size_t max_compared_count = 8;

bool is_in_plan(const TrunkPacket& packet, const AddressPlan& plan) {
  const NodeId node = packet.destination.node;
  return packet.source < plan.get_node_count() && packet.plane < plane_count &&
         (packet.destination.kind != Destination::Kind::node ||
          (node.role <= Role::substation && node.index < plan.get_count(node.role)));
}

}  // namespace

void TrunkBatch::add_packet(TrunkPacket packet) {
  for (std::size_t count = 1; count <= std::min(packets.size(), max_compared_count); ++count) {
    const std::size_t distance = count + packets[packets.size() - count].payload_distance;
    if (packets[packets.size() - distance].payload == packet.payload) {
      packet.payload = "";
      packet.payload_distance = static_cast<std::uint32_t>(distance);
      break;
    }
  }
  encoded_size += max_packet_header_size + packet.payload.size();
  packets.push_back(packet);
}

std::vector<TrunkPacket> decode_trunk_batch(ByteView datagram, const AddressPlan& plan) {
  auto batch = decode<TrunkBatch>(datagram);
  if (!batch || batch->format_version != trunk_format_version) {
    return {};
  }
  for (std::size_t index = 0; index < batch->packets.size(); ++index) {
    TrunkPacket& packet = batch->packets[index];
    if (packet.payload_distance > index) {
      return {};
    }
    packet.payload = batch->packets[index - packet.payload_distance].payload;
  }
  std::erase_if(batch->packets,
                [&](const TrunkPacket& packet) { return !is_in_plan(packet, plan); });
  return std::move(batch->packets);
}

}  // namespace ras::sim
