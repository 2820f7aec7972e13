#pragma once

// The working keys that a node secret yields.

#include "scheme/protocol/keys.hpp"

namespace ras {

struct SigningKeyPair {
  PublicKey public_key{};
  std::array<std::uint8_t, 64> secret_key{};
};

SecretKey derive_mac_key(const SecretKey& node_secret);
SigningKeyPair derive_signing_key_pair(const SecretKey& node_secret);

}  // namespace ras
