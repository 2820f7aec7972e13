#pragma once

// A deployment of five controllers, four detectors and two substations, with generated keys.

#include "scheme/protocol/envelope.hpp"

namespace ras::individual_keys {

inline constexpr NodeId substation{Role::substation, 1};

constexpr NodeId get_controller(std::uint32_t index) {
  return {Role::controller, index};
}

inline KeyEpoch make_master(std::uint8_t epoch, KeyScheme scheme = KeyScheme::individual,
                            std::uint32_t controller_count = 5) {
  std::vector<NodeId> nodes;
  for (const auto& [role, count] : {std::pair(Role::controller, controller_count),
                                    {Role::detector, 4U},
                                    {Role::substation, 2U}}) {
    for (std::uint32_t index = 0; index < count; ++index) {
      nodes.push_back({role, index});
    }
  }
  return add_public_keys({.epoch = epoch, .secret = generate_master_secret(), .scheme = scheme},
                         nodes);
}

/// Sends under the first of masters.
inline Authenticator make_node(NodeId node, const std::vector<KeyEpoch>& masters) {
  KeyRing keys{masters.front().epoch};
  for (const KeyEpoch& master : masters) {
    keys.epochs.push_back(derive_node_keys(master, node));
  }
  return {node, keys};
}

inline Bytes seal_message(Authenticator sender, const Destination& destination,
                          const Message& message) {
  Bytes datagram;
  sender.seal(destination, message, datagram);
  return datagram;
}

inline bool is_opened(Authenticator receiver, ByteView datagram) {
  return std::holds_alternative<ReceivedMessage>(receiver.open(datagram));
}

}  // namespace ras::individual_keys
