#pragma once

#include "scheme/protocol/messages.hpp"

namespace ras {

using SecretKey = std::array<std::uint8_t, 32>;
using PublicKey = std::array<std::uint8_t, 32>;

/// One generation of keys. A node holds two during a rotation.
struct KeyEpoch {
  std::uint8_t epoch = 0;
  /// On a controller the epoch's master secret; elsewhere derive_node_secret(master, node).
  SecretKey secret{};
  /// The controllers share one key pair, so that each produces the same table fragments.
  PublicKey controller_public_key{};
  std::vector<PublicKey> detector_public_keys;
  /// Empty on a substation, which accepts nothing from other substations.
  std::vector<PublicKey> substation_public_keys;
};

struct KeyRing {
  std::uint8_t sending_epoch = 0;
  /// Messages under any of these are accepted.
  std::vector<KeyEpoch> epochs;
};

/// The ring's epoch numbers, starting with the sending epoch.
Bytes list_key_epochs(const KeyRing& keys);

SecretKey generate_master_secret();
/// All controllers have the same node secret.
SecretKey derive_node_secret(const SecretKey& master_secret, NodeId node);
PublicKey derive_public_key(const SecretKey& node_secret);

}  // namespace ras
