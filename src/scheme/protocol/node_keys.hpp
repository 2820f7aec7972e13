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
/// The SipHash key of the group tags between the same two.
SecretKey derive_group_tag_key(const SecretKey& pair_key);
/// The MAC key between a detector and a substation, which each computes from its own signing key
/// and the other's public key, by X25519. Returns nullopt if peer is not a valid key.
std::optional<SecretKey> agree_path_key(const SigningKeyPair& own, const PublicKey& peer,
                                        std::uint32_t detector, std::uint32_t substation);
/// Encrypts a controller's PairKeys in its files.
SecretKey derive_storage_key(const SecretKey& node_secret);
SigningKeyPair derive_signing_key_pair(const SecretKey& node_secret);

}  // namespace ras
