#include "sim/emulator/delivery.hpp"

namespace ras::sim {

std::shared_ptr<const Packet> share_packet(Packet packet) {
  Bytes payload(packet.payload.begin(), packet.payload.end());
  const auto owner =
      std::make_shared<std::pair<Bytes, Packet>>(std::move(payload), std::move(packet));
  owner->second.payload = owner->first;
  return {owner, &owner->second};
}

}  // namespace ras::sim
