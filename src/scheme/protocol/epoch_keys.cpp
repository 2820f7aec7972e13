#include "scheme/protocol/epoch_keys.hpp"

#include <sodium.h>

#include <algorithm>

namespace ras {
namespace {

/// A peer packet's tag also covers its recipient, so that it cannot be redirected to another peer.
Digest compute_tag(const SecretKey& key, ByteView content, NodeId recipient) {
  crypto_generichash_state state;
  crypto_generichash_init(&state, key.data(), key.size(), sizeof(Digest));
  crypto_generichash_update(&state, content.data(), content.size());
  if (content[1] == peer_packet_type) {
    const auto index = static_cast<std::uint8_t>(recipient.index);
    crypto_generichash_update(&state, &index, 1);
  }
  Digest tag;
  crypto_generichash_final(&state, tag.data(), tag.size());
  return tag;
}

}  // namespace

SignatureCache::SignatureCache() {
  for (auto& entry : entries_) {
    entry.first.reserve(max_datagram_size);
  }
}

const Signature* SignatureCache::find(ByteView content) const {
  const auto* const entry = std::ranges::find_if(
      entries_, [&](const auto& cached) { return std::ranges::equal(cached.first, content); });
  return entry == entries_.end() ? nullptr : &entry->second;
}

void SignatureCache::add(ByteView content, ByteView signature) {
  auto& entry = entries_[next_index_++ % entries_.size()];
  entry.first.assign(content.begin(), content.end());
  std::ranges::copy(signature, entry.second.begin());
}

EpochKeys::EpochKeys(NodeId self, KeyEpoch keys) : self_(self), keys_(std::move(keys)) {
  const SecretKey node_secret =
      self.role == Role::controller ? derive_node_secret(keys_.secret, self) : keys_.secret;
  signing_keys_ = derive_signing_key_pair(node_secret);
  own_mac_key_ = derive_mac_key(node_secret);
}

Signature EpochKeys::sign(ByteView content) {
  if (const Signature* const cached = signed_.find(content)) {
    return *cached;
  }
  Signature signature;
  crypto_sign_detached(signature.data(), nullptr, content.data(), content.size(),
                       signing_keys_.secret_key.data());
  signed_.add(content, signature);
  return signature;
}

Digest EpochKeys::compute_mac(NodeId recipient, ByteView content) {
  return compute_tag(get_mac_key(recipient), content, recipient);
}

std::optional<DropCause> EpochKeys::verify_signature(NodeId signer, ByteView content,
                                                     ByteView signature) {
  const PublicKey* const key = find_public_key(signer);
  if (key == nullptr) {
    return DropCause::unknown_sender;
  }
  const Signature* const cached = verified_.find(content);
  if (cached == nullptr || !std::ranges::equal(*cached, signature)) {
    if (crypto_sign_verify_detached(signature.data(), content.data(), content.size(),
                                    key->data()) != 0) {
      return DropCause::bad_authenticator;
    }
    verified_.add(content, signature);
  }
  return std::nullopt;
}

std::optional<DropCause> EpochKeys::verify_mac(const Frame& frame) {
  if (find_public_key(frame.sender) == nullptr) {
    return DropCause::unknown_sender;
  }
  const Digest expected = compute_tag(get_mac_key(frame.sender), frame.content, self_);
  return crypto_verify_16(expected.data(), frame.tag.data()) == 0
             ? std::nullopt
             : std::optional(DropCause::bad_authenticator);
}

const SecretKey& EpochKeys::get_mac_key(NodeId peer) {
  if (self_.role != Role::controller || peer.role == Role::controller) {
    return own_mac_key_;
  }
  auto& mac_keys = peer.role == Role::detector ? detector_mac_keys_ : substation_mac_keys_;
  if (peer.index >= mac_keys.size()) {
    mac_keys.resize(peer.index + 1);
  }
  std::optional<SecretKey>& key = mac_keys[peer.index];
  if (!key) {
    key = derive_mac_key(derive_node_secret(keys_.secret, peer));
  }
  return *key;
}

const PublicKey* EpochKeys::find_public_key(NodeId node) const {
  if (node.role == Role::controller) {
    return &keys_.controller_public_key;
  }
  const auto& keys =
      node.role == Role::detector ? keys_.detector_public_keys : keys_.substation_public_keys;
  return node.index < keys.size() ? &keys[node.index] : nullptr;
}

}  // namespace ras
