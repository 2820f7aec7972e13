#include "scheme/protocol/keys.hpp"

#include <sodium.h>

#include <algorithm>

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

const PublicKey* KeyEpoch::find_public_key(NodeId node) const {
  if (node.role == Role::controller && scheme == KeyScheme::shared) {
    return &controller_public_key;
  }
  const auto& keys = node.role == Role::controller ? controller_public_keys
                     : node.role == Role::detector ? detector_public_keys
                                                   : substation_public_keys;
  return node.index < keys.size() ? &keys[node.index] : nullptr;
}

SecretKey KeyEpoch::get_node_secret(NodeId holder) const {
  return holder.role == Role::controller && scheme == KeyScheme::shared
             ? derive_node_secret(secret, holder)
             : secret;
}

KeyScheme KeyRing::get_sending_scheme() const {
  const auto sending = std::ranges::find(epochs, sending_epoch, &KeyEpoch::epoch);
  return sending == epochs.end() ? KeyScheme::shared : sending->scheme;
}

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

SecretKey derive_pair_key(const SecretKey& node_secret, std::uint32_t controller) {
  return derive_key(node_secret, "ras-pair", controller);
}

SecretKey derive_group_tag_key(const SecretKey& pair_key) {
  return derive_key(pair_key, "ras-tags", 0);
}

std::optional<SecretKey> agree_path_key(const SigningKeyPair& own, const PublicKey& peer,
                                        std::uint32_t detector, std::uint32_t substation) {
  SecretKey own_scalar;
  PublicKey peer_point;
  SecretKey shared_secret;
  if (crypto_sign_ed25519_sk_to_curve25519(own_scalar.data(), own.secret_key.data()) != 0 ||
      crypto_sign_ed25519_pk_to_curve25519(peer_point.data(), peer.data()) != 0 ||
      crypto_scalarmult(shared_secret.data(), own_scalar.data(), peer_point.data()) != 0) {
    return std::nullopt;
  }
  return derive_key(shared_secret, "ras-path", std::uint64_t{detector} << 32U | substation);
}

SecretKey derive_storage_key(const SecretKey& node_secret) {
  return derive_key(node_secret, "ras-file", 0);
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

SecretKey derive_held_secret(const KeyEpoch& master, NodeId node) {
  if (node.role != Role::controller) {
    return derive_node_secret(master.secret, node);
  }
  return master.scheme == KeyScheme::shared ? master.secret
                                            : derive_key(master.secret, "ras-ctrl", node.index);
}

KeyEpoch add_public_keys(KeyEpoch master, std::span<const NodeId> nodes) {
  for (const NodeId node : nodes) {
    if (node.role == Role::controller && master.scheme == KeyScheme::shared) {
      master.controller_public_key = derive_public_key(derive_node_secret(master.secret, node));
      continue;
    }
    auto& keys = node.role == Role::controller ? master.controller_public_keys
                 : node.role == Role::detector ? master.detector_public_keys
                                               : master.substation_public_keys;
    keys.push_back(derive_public_key(derive_held_secret(master, node)));
  }
  return master;
}

KeyEpoch derive_node_keys(KeyEpoch master, NodeId node) {
  if (node.role == Role::controller && master.scheme == KeyScheme::individual) {
    for (const Role role : {Role::controller, Role::detector, Role::substation}) {
      for (NodeId peer{role, 0}; master.find_public_key(peer) != nullptr; ++peer.index) {
        // Two controllers use the key of the later one, as if that were the field node.
        const auto [controller, owner] = std::minmax(node, peer);
        master.pair_keys[static_cast<std::size_t>(role)].push_back(
            derive_pair_key(derive_held_secret(master, owner), controller.index));
      }
    }
  }
  master.secret = derive_held_secret(master, node);
  return master;
}

}  // namespace ras
