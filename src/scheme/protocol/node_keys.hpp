#pragma once

// The working keys that a node secret yields.

#include "scheme/protocol/keys.hpp"

namespace ras {

struct SigningKeyPair {
  PublicKey public_key{};
  std::array<std::uint8_t, 64> secret_key{};
};

/// KeyScheme::shared: the MAC key between a node and all controllers.
SecretKey derive_mac_key(const SecretKey& node_secret);
/// KeyScheme::individual: the MAC key between a node and one controller.
SecretKey derive_pair_key(const SecretKey& node_secret, std::uint32_t controller);
/// Encrypts a controller's PairKeys in its files.
SecretKey derive_storage_key(const SecretKey& node_secret);
SigningKeyPair derive_signing_key_pair(const SecretKey& node_secret);

}  // namespace ras
