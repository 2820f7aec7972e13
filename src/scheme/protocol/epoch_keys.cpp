#include "scheme/protocol/epoch_keys.hpp"

#include <sodium.h>

#include <algorithm>
#include <bitset>

#include "scheme/protocol/certificates.hpp"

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
  for (Entry& entry : entries_) {
    entry.content.reserve(max_datagram_size);
  }
}

const Signature* SignatureCache::find(NodeId signer, ByteView content) const {
  const auto* const entry = std::ranges::find_if(entries_, [&](const Entry& cached) {
    return cached.signer == signer && std::ranges::equal(cached.content, content);
  });
  return entry == entries_.end() || content.empty() ? nullptr : &entry->signature;
}

void SignatureCache::add(NodeId signer, ByteView content, ByteView signature) {
  Entry& entry = entries_[next_index_++ % entries_.size()];
  entry.signer = signer;
  entry.content.assign(content.begin(), content.end());
  std::ranges::copy(signature, entry.signature.begin());
}

EpochKeys::EpochKeys(NodeId self, KeyEpoch keys) : self_(self), keys_(std::move(keys)) {
  const SecretKey node_secret = keys_.get_node_secret(self);
  signing_keys_ = derive_signing_key_pair(node_secret);
  own_mac_key_ = derive_mac_key(node_secret);
  if (self.role != Role::controller) {
    for (std::uint32_t index = 0; index < keys_.controller_public_keys.size(); ++index) {
      keys_.pair_keys[static_cast<std::size_t>(Role::controller)].push_back(
          derive_pair_key(node_secret, index));
    }
  }
}

std::uint8_t EpochKeys::count_group_tags(const Destination& destination) const {
  return destination.kind == Destination::Kind::node
             ? 0
             : static_cast<std::uint8_t>(keys_.controller_public_keys.size());
}

Signature EpochKeys::sign(ByteView content) {
  if (const Signature* const cached = signed_.find(self_, content)) {
    return *cached;
  }
  Signature signature;
  crypto_sign_detached(signature.data(), nullptr, content.data(), content.size(),
                       signing_keys_.secret_key.data());
  signed_.add(self_, content, signature);
  return signature;
}

void EpochKeys::append_mac(const Destination& destination, Bytes& datagram) {
  const std::size_t content_size = datagram.size();
  const auto append_tag = [&](NodeId recipient, std::size_t tag_size) {
    // A controller can know of a new node before it has that node's key. The node drops the result.
    const SecretKey* const key = find_mac_key(recipient);
    const Digest tag = key != nullptr
                           ? compute_tag(*key, ByteView(datagram).first(content_size), recipient)
                           : Digest{};
    datagram.insert(datagram.end(), tag.data(), tag.data() + tag_size);
  };
  const std::uint8_t group_tag_count = count_group_tags(destination);
  if (group_tag_count == 0) {
    append_tag(destination.node, sizeof(Digest));
  }
  for (std::uint32_t index = 0; index < group_tag_count; ++index) {
    append_tag({Role::controller, index}, group_tag_size);
  }
}

std::optional<DropCause> EpochKeys::verify_signature(NodeId signer, ByteView content,
                                                     ByteView signature) {
  const PublicKey* const key = keys_.find_public_key(signer);
  if (key == nullptr) {
    return DropCause::unknown_sender;
  }
  const Signature* const cached = verified_.find(signer, content);
  if (cached == nullptr || !std::ranges::equal(*cached, signature)) {
    if (crypto_sign_verify_detached(signature.data(), content.data(), content.size(),
                                    key->data()) != 0) {
      return DropCause::bad_authenticator;
    }
    verified_.add(signer, content, signature);
  }
  return std::nullopt;
}

std::optional<DropCause> EpochKeys::verify_majority(
    ByteView statement, std::span<const ControllerSignature> signatures) {
  std::bitset<UINT8_MAX + 1> signers;
  for (const ControllerSignature& item : signatures) {
    signers.set(item.controller);
  }
  if (!is_individual() || signers.count() != signatures.size() ||
      signers.count() < get_majority_count(keys_.controller_public_keys.size())) {
    return DropCause::unauthorized;
  }
  for (const auto& [controller, signature] : signatures) {
    if (const auto cause = verify_signature({Role::controller, controller}, statement, signature)) {
      return cause;
    }
  }
  return std::nullopt;
}

std::optional<DropCause> EpochKeys::verify_mac(const Frame& frame) {
  const SecretKey* const key =
      keys_.find_public_key(frame.sender) != nullptr ? find_mac_key(frame.sender) : nullptr;
  if (key == nullptr) {
    return DropCause::unknown_sender;
  }
  ByteView tag = frame.tag;
  if (frame.group_tag_count > 0) {
    if (!is_individual() || self_.index >= frame.group_tag_count) {
      return DropCause::malformed;
    }
    tag = tag.subspan(self_.index * group_tag_size, group_tag_size);
  }
  const Digest expected = compute_tag(*key, frame.content, self_);
  return sodium_memcmp(expected.data(), tag.data(), tag.size()) == 0
             ? std::nullopt
             : std::optional(DropCause::bad_authenticator);
}

const SecretKey* EpochKeys::find_mac_key(NodeId peer) {
  if (is_individual()) {
    const std::vector<SecretKey>& keys = keys_.pair_keys[static_cast<std::size_t>(peer.role)];
    return peer.index < keys.size() ? &keys[peer.index] : nullptr;
  }
  if (self_.role != Role::controller || peer.role == Role::controller) {
    return &own_mac_key_;
  }
  auto& mac_keys = peer.role == Role::detector ? detector_mac_keys_ : substation_mac_keys_;
  if (peer.index >= mac_keys.size()) {
    mac_keys.resize(peer.index + 1);
  }
  std::optional<SecretKey>& key = mac_keys[peer.index];
  if (!key) {
    key = derive_mac_key(derive_node_secret(keys_.secret, peer));
  }
  return &*key;
}

}  // namespace ras
