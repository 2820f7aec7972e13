#include "scheme/protocol/keys.hpp"

#include <sodium.h>

#include "base/errors.hpp"
#include "scheme/protocol/node_keys.hpp"

namespace ras {
namespace {

SecretKey derive_key(const SecretKey& parent, const char (&context)[9], std::uint64_t index) {
  static const int initialization_status = sodium_init();
  RAS_CHECK(initialization_status >= 0, "sodium_init returned {}", initialization_status);
  SecretKey key;
  crypto_kdf_derive_from_key(key.data(), key.size(), index, context, parent.data());
  return key;
}

}  // namespace

Bytes list_key_epochs(const KeyRing& keys) {
  Bytes epochs{keys.sending_epoch};
  for (const KeyEpoch& epoch : keys.epochs) {
    if (epoch.epoch != keys.sending_epoch) {
      epochs.push_back(epoch.epoch);
    }
  }
  return epochs;
}

SecretKey generate_master_secret() {
  SecretKey secret;
  randombytes_buf(secret.data(), secret.size());
  return secret;
}

SecretKey derive_node_secret(const SecretKey& master_secret, NodeId node) {
  const std::uint64_t index = node.role == Role::controller ? 0 : node.index;
  return derive_key(master_secret, "ras-node", static_cast<std::uint64_t>(node.role) << 32 | index);
}

SecretKey derive_mac_key(const SecretKey& node_secret) {
  return derive_key(node_secret, "ras-hash", 0);
}

SigningKeyPair derive_signing_key_pair(const SecretKey& node_secret) {
  SigningKeyPair pair;
  crypto_sign_seed_keypair(pair.public_key.data(), pair.secret_key.data(),
                           derive_key(node_secret, "ras-sign", 0).data());
  return pair;
}

PublicKey derive_public_key(const SecretKey& node_secret) {
  return derive_signing_key_pair(node_secret).public_key;
}

}  // namespace ras
