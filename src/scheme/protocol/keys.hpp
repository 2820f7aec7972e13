#pragma once

#include "scheme/protocol/messages.hpp"

namespace ras {

using SecretKey = std::array<std::uint8_t, 32>;
using PublicKey = std::array<std::uint8_t, 32>;

enum class KeyScheme : std::uint8_t {
  /// Release 0.2's: every controller holds the master secret, and they share one key pair.
  shared,
  /// Each node holds only its own secret, and tables and orders need a majority's signatures.
  individual,
};

/// A controller's MAC keys, one for each other node. Indexed by Role, then by the node's index.
using PairKeys = std::array<std::vector<SecretKey>, 3>;

/// One generation of keys. A node holds two during a rotation.
struct KeyEpoch {
  std::uint8_t epoch = 0;
  /// From derive_held_secret. The authority's is the master secret.
  SecretKey secret{};
  /// KeyScheme::shared only.
  PublicKey controller_public_key{};
  std::vector<PublicKey> detector_public_keys;
  /// Empty on a substation, which accepts nothing from other substations.
  std::vector<PublicKey> substation_public_keys;
  KeyScheme scheme = KeyScheme::shared;
  /// KeyScheme::individual only, like pair_keys, which only a controller has.
  std::vector<PublicKey> controller_public_keys;
  PairKeys pair_keys;

  /// Returns nullptr for an unknown node.
  const PublicKey* find_public_key(NodeId node) const;
  /// The secret from which the holder's signing key derives.
  SecretKey get_node_secret(NodeId holder) const;
};

struct KeyRing {
  std::uint8_t sending_epoch = 0;
  /// Messages under any of these are accepted.
  std::vector<KeyEpoch> epochs;

  /// That of the sending epoch; KeyScheme::shared for an empty ring.
  KeyScheme get_sending_scheme() const;
};

/// The ring's epoch numbers, starting with the sending epoch.
Bytes list_key_epochs(const KeyRing& keys);

SecretKey generate_master_secret();
/// For a controller, the secret that all of them share under KeyScheme::shared.
SecretKey derive_node_secret(const SecretKey& master_secret, NodeId node);
PublicKey derive_public_key(const SecretKey& node_secret);

// The authority's derivations. master has an epoch's master secret and scheme.

/// KeyEpoch::secret of one node.
SecretKey derive_held_secret(const KeyEpoch& master, NodeId node);
/// Returns master with the public keys of nodes, which are in ascending order and have no gap.
KeyEpoch add_public_keys(KeyEpoch master, std::span<const NodeId> nodes);
/// What one node holds. master is a result of add_public_keys.
KeyEpoch derive_node_keys(KeyEpoch master, NodeId node);

}  // namespace ras
