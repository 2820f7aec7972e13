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

std::optional<DropCause> compare_tags(ByteView expected, ByteView tag) {
  return sodium_memcmp(expected.data(), tag.data(), expected.size()) == 0
             ? std::nullopt
             : std::optional(DropCause::bad_authenticator);
}

static_assert(crypto_shorthash_BYTES == group_tag_size && crypto_shorthash_KEYBYTES == 16);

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

// A controller can know of a new node before it has that node's key. The node drops the result.
void EpochKeys::append_mac(const Destination& destination, Bytes& datagram) {
  const std::size_t content_size = datagram.size();
  const std::uint8_t group_tag_count = count_group_tags(destination);
  if (group_tag_count == 0) {
    const SecretKey* const key = find_mac_key(destination.node);
    const Digest tag = key != nullptr ? compute_tag(*key, datagram, destination.node) : Digest{};
    datagram.insert(datagram.end(), tag.begin(), tag.end());
  }
  datagram.resize(datagram.size() + group_tag_count * group_tag_size);
  for (std::uint32_t index = 0; index < group_tag_count; ++index) {
    if (const GroupKey* const key = find_group_key({Role::controller, index})) {
      crypto_shorthash(&datagram[content_size + index * group_tag_size], datagram.data(),
                       content_size, key->data());
    }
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
  if (keys_.find_public_key(frame.sender) == nullptr) {
    return DropCause::unknown_sender;
  }
  if (frame.group_tag_count == 0) {
    const SecretKey* const key = find_mac_key(frame.sender);
    return key != nullptr ? compare_tags(compute_tag(*key, frame.content, self_), frame.tag)
                          : DropCause::unknown_sender;
  }
  if (!is_individual() || self_.index >= frame.group_tag_count) {
    return DropCause::malformed;
  }
  const GroupKey* const key = find_group_key(frame.sender);
  if (key == nullptr) {
    return DropCause::unknown_sender;
  }
  std::array<std::uint8_t, group_tag_size> expected{};
  crypto_shorthash(expected.data(), frame.content.data(), frame.content.size(), key->data());
  return compare_tags(expected, frame.tag.subspan(self_.index * group_tag_size, group_tag_size));
}

bool EpochKeys::derive_path_key(std::uint32_t substation) {
  const PublicKey* const public_key = keys_.find_public_key({Role::substation, substation});
  if (public_key == nullptr || !is_individual()) {
    return false;
  }
  path_keys_.resize(keys_.substation_public_keys.size());
  std::optional<SecretKey>& key = path_keys_[substation];
  if (!key) {
    key = agree_path_key(signing_keys_, *public_key, self_.index, substation);
  }
  return key.has_value();
}

bool EpochKeys::append_path_mac(std::uint32_t substation, Bytes& datagram) const {
  if (substation >= path_keys_.size() || !path_keys_[substation]) {
    return false;
  }
  const Digest tag = compute_tag(*path_keys_[substation], datagram, {Role::substation, substation});
  datagram.insert(datagram.end(), tag.begin(), tag.end());
  return true;
}

std::optional<DropCause> EpochKeys::verify_path_mac(const Frame& frame) {
  if (!is_individual() || self_.role != Role::substation || frame.sender.role != Role::detector) {
    return DropCause::unauthorized;
  }
  for (const auto& recent : recent_path_keys_) {
    if (recent && recent->first == frame.sender.index) {
      return compare_tags(compute_tag(recent->second, frame.content, self_), frame.tag);
    }
  }
  const PublicKey* const public_key = keys_.find_public_key(frame.sender);
  const auto key = public_key != nullptr
                       ? agree_path_key(signing_keys_, *public_key, frame.sender.index, self_.index)
                       : std::nullopt;
  if (!key) {
    return DropCause::unknown_sender;
  }
  recent_path_keys_[next_path_key_index_++ % recent_path_keys_.size()] = {frame.sender.index, *key};
  return compare_tags(compute_tag(*key, frame.content, self_), frame.tag);
}

const EpochKeys::GroupKey* EpochKeys::find_group_key(NodeId peer) {
  auto& group_keys = group_keys_[static_cast<std::size_t>(peer.role)];
  if (peer.index < group_keys.size() && group_keys[peer.index]) {
    return &*group_keys[peer.index];
  }
  const SecretKey* const pair_key = find_mac_key(peer);
  if (pair_key == nullptr) {
    return nullptr;
  }
  group_keys.resize(keys_.pair_keys[static_cast<std::size_t>(peer.role)].size());
  GroupKey& key = group_keys[peer.index].emplace();
  std::copy_n(derive_group_tag_key(*pair_key).begin(), key.size(), key.begin());
  return &key;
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
