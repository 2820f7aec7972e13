#include "protocol/envelope.hpp"

#include <sodium.h>

#include <algorithm>
#include <unordered_map>

#include "common/codec.hpp"
#include "common/errors.hpp"
#include "protocol/node_keys.hpp"
#include "protocol/table_fragments.hpp"

namespace ras {
namespace {

constexpr std::uint8_t wire_version = 1;
constexpr std::size_t header_size = 6;
/// Starts the signed form of a manifest. No datagram starts with it, so neither kind of signature
/// can stand in for the other.
constexpr std::uint8_t manifest_prefix = 0;

enum class Scheme : std::uint8_t {
  signature,  ///< Ed25519 by the sender: whatever can trip, or goes to a node without a shared key.
  mac,        ///< Keyed BLAKE2b with the field node's key, or the controllers' key between them.
  embedded,   ///< The message carries its own proof.
};

struct TypePolicy {
  Scheme scheme;
  /// Indexed by Role.
  std::array<bool, 3> may_send;
};

/// Indexed like Message. A stolen substation key yields only that substation's own data.
constexpr std::array<TypePolicy, std::variant_size_v<Message>> policies = {{
    {Scheme::signature, {true, true, false}},   // EventNotice
    {Scheme::mac, {false, true, true}},         // Telemetry
    {Scheme::mac, {false, true, true}},         // Confirmation
    {Scheme::mac, {true, false, false}},        // Acknowledgement
    {Scheme::signature, {true, false, false}},  // BreakerOrder
    {Scheme::signature, {true, false, false}},  // TestOrder
    {Scheme::mac, {true, true, true}},          // Heartbeat
    {Scheme::mac, {true, false, false}},        // TimeReply
    {Scheme::signature, {true, false, false}},  // Settlement
    {Scheme::embedded, {true, false, false}},   // TableFragment
    {Scheme::signature, {true, true, true}},    // TableRequest
    {Scheme::mac, {true, false, false}},        // PeerPacket
}};
constexpr std::uint8_t event_notice_type = 0;
constexpr std::uint8_t peer_packet_type = 11;
static_assert(std::is_same_v<std::variant_alternative_t<event_notice_type, Message>, EventNotice>);
static_assert(std::is_same_v<std::variant_alternative_t<peer_packet_type, Message>, PeerPacket>);

/// A datagram split into its fields. Nothing in it is verified yet.
struct Frame {
  std::uint8_t type = 0;
  std::uint8_t epoch = 0;
  NodeId sender;
  ByteView content;  ///< Header and body.
  ByteView tag;
};

std::optional<Frame> split_frame(ByteView datagram) {
  constexpr std::array<std::size_t, 3> tag_sizes = {sizeof(Signature), sizeof(Digest), 0};
  if (datagram.size() < header_size || datagram.size() > max_datagram_size ||
      datagram[0] != wire_version || datagram[1] >= policies.size() ||
      datagram[3] > static_cast<std::uint8_t>(Role::substation)) {
    return std::nullopt;
  }
  const std::size_t tag_size = tag_sizes[static_cast<std::size_t>(policies[datagram[1]].scheme)];
  if (datagram.size() < header_size + tag_size) {
    return std::nullopt;
  }
  const NodeId sender{static_cast<Role>(datagram[3]),
                      static_cast<std::uint32_t>(datagram[4] << 8 | datagram[5])};
  return Frame{datagram[1], datagram[2], sender, datagram.first(datagram.size() - tag_size),
               datagram.last(tag_size)};
}

std::optional<Message> decode_body(const Frame& frame) {
  auto message = decode<Message>(frame.content.subspan(header_size));
  return message && message->index() == frame.type ? std::move(message) : std::nullopt;
}

/// A peer packet's tag also covers its recipient, so that it cannot be redirected to another peer.
Digest compute_mac(const SecretKey& key, ByteView content, NodeId recipient) {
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

Bytes encode_manifest(const TableManifest& manifest) {
  Bytes bytes{manifest_prefix};
  append_encoded(bytes, manifest);
  return bytes;
}

/// The last few contents with their signatures. Repeats are byte-identical, and signing or
/// verifying one costs about a thousand times more than comparing it.
class SignatureCache {
 public:
  const Signature* find(ByteView content) const {
    const auto* const entry = std::ranges::find_if(
        entries_, [&](const auto& cached) { return std::ranges::equal(cached.first, content); });
    return entry == entries_.end() ? nullptr : &entry->second;
  }

  void add(ByteView content, ByteView signature) {
    auto& entry = entries_[next_index_++ % entries_.size()];
    entry.first.assign(content.begin(), content.end());
    std::ranges::copy(signature, entry.second.begin());
  }

 private:
  std::array<std::pair<Bytes, Signature>, 8> entries_;
  std::size_t next_index_ = 0;
};

/// One node's use of one epoch's keys.
class EpochKeys {
 public:
  EpochKeys(NodeId self, KeyEpoch keys) : self_(self), keys_(std::move(keys)) {
    const SecretKey node_secret =
        self.role == Role::controller ? derive_node_secret(keys_.secret, self) : keys_.secret;
    signing_keys_ = derive_signing_key_pair(node_secret);
    own_mac_key_ = derive_mac_key(node_secret);
  }

  Signature sign(ByteView content) {
    if (const Signature* const cached = signed_.find(content)) {
      return *cached;
    }
    Signature signature;
    crypto_sign_detached(signature.data(), nullptr, content.data(), content.size(),
                         signing_keys_.secret_key.data());
    signed_.add(content, signature);
    return signature;
  }

  std::optional<DropCause> verify_signature(NodeId signer, ByteView content, ByteView signature) {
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

  std::optional<DropCause> verify_mac(const Frame& frame) {
    if (find_public_key(frame.sender) == nullptr) {
      return DropCause::unknown_sender;
    }
    const Digest expected = compute_mac(get_mac_key(frame.sender), frame.content, self_);
    return crypto_verify_16(expected.data(), frame.tag.data()) == 0
               ? std::nullopt
               : std::optional(DropCause::bad_authenticator);
  }

  const SecretKey& get_mac_key(NodeId peer) {
    if (self_.role != Role::controller || peer.role == Role::controller) {
      return own_mac_key_;
    }
    const auto [key, is_new] =
        field_mac_keys_.try_emplace(peer.index << 1 | (peer.role == Role::detector ? 1 : 0));
    if (is_new) {
      key->second = derive_mac_key(derive_node_secret(keys_.secret, peer));
    }
    return key->second;
  }

 private:
  const PublicKey* find_public_key(NodeId node) const {
    if (node.role == Role::controller) {
      return &keys_.controller_public_key;
    }
    const auto& keys =
        node.role == Role::detector ? keys_.detector_public_keys : keys_.substation_public_keys;
    return node.index < keys.size() ? &keys[node.index] : nullptr;
  }

  NodeId self_;
  KeyEpoch keys_;
  SigningKeyPair signing_keys_;
  SecretKey own_mac_key_{};
  std::unordered_map<std::uint32_t, SecretKey> field_mac_keys_;
  SignatureCache signed_;
  SignatureCache verified_;
};

}  // namespace

struct Authenticator::State {
  NodeId self;
  std::uint8_t sending_epoch = 0;
  std::map<std::uint8_t, EpochKeys> epochs;

  std::optional<DropCause> verify_frame(const Frame& frame) {
    const TypePolicy& policy = policies[frame.type];
    // Field nodes share a MAC key with the controllers only.
    const bool lacks_shared_key = policy.scheme == Scheme::mac && self.role != Role::controller &&
                                  frame.sender.role != Role::controller;
    if (!policy.may_send[static_cast<std::size_t>(frame.sender.role)] || lacks_shared_key) {
      return DropCause::unauthorized;
    }
    if (policy.scheme == Scheme::embedded) {
      const bool is_canonical = frame.epoch == 0 && frame.sender == NodeId{};
      return is_canonical ? std::nullopt : std::optional(DropCause::malformed);
    }
    const auto keys = epochs.find(frame.epoch);
    if (keys == epochs.end()) {
      return DropCause::unknown_key;
    }
    return policy.scheme == Scheme::mac
               ? keys->second.verify_mac(frame)
               : keys->second.verify_signature(frame.sender, frame.content, frame.tag);
  }

  std::optional<DropCause> verify_fragment(const TableFragment& fragment) {
    const auto keys = epochs.find(fragment.key_epoch);
    if (keys == epochs.end()) {
      return DropCause::unknown_key;
    }
    if (!has_valid_proof(fragment)) {
      return DropCause::bad_authenticator;
    }
    return keys->second.verify_signature(NodeId{}, encode_manifest(fragment.manifest),
                                         fragment.signature);
  }
};

std::optional<EventNotice> peek_event_notice(ByteView datagram) {
  const auto frame = split_frame(datagram);
  auto message = frame && frame->type == event_notice_type ? decode_body(*frame) : std::nullopt;
  return message ? std::optional(std::get<EventNotice>(std::move(*message))) : std::nullopt;
}

Authenticator::Authenticator(NodeId self, const KeyRing& keys)
    : state_(std::make_unique<State>(State{self, keys.sending_epoch})) {
  for (const KeyEpoch& epoch : keys.epochs) {
    state_->epochs.try_emplace(epoch.epoch, self, epoch);
  }
  RAS_CHECK(state_->epochs.contains(keys.sending_epoch) && self.index <= UINT16_MAX,
            "sending_epoch {} of {}", keys.sending_epoch, to_string(self));
}

Authenticator::Authenticator(Authenticator&&) noexcept = default;
Authenticator& Authenticator::operator=(Authenticator&&) noexcept = default;
Authenticator::~Authenticator() = default;

void Authenticator::seal(const Destination& destination, const Message& message, Bytes& datagram) {
  const Scheme scheme = policies[message.index()].scheme;
  const NodeId sender = scheme == Scheme::embedded ? NodeId{} : state_->self;
  datagram = {wire_version,
              static_cast<std::uint8_t>(message.index()),
              scheme == Scheme::embedded ? std::uint8_t{0} : state_->sending_epoch,
              static_cast<std::uint8_t>(sender.role),
              static_cast<std::uint8_t>(sender.index >> 8),
              static_cast<std::uint8_t>(sender.index)};
  append_encoded(datagram, message);
  EpochKeys& keys = state_->epochs.at(state_->sending_epoch);
  if (scheme == Scheme::signature) {
    const Signature signature = keys.sign(datagram);
    datagram.insert(datagram.end(), signature.begin(), signature.end());
  } else if (scheme == Scheme::mac) {
    const Digest tag = compute_mac(keys.get_mac_key(destination.node), datagram, destination.node);
    datagram.insert(datagram.end(), tag.begin(), tag.end());
  }
  RAS_CHECK(datagram.size() <= max_datagram_size, "message type {} takes {} bytes", message.index(),
            datagram.size());
}

std::variant<ReceivedMessage, DropCause> Authenticator::open(ByteView datagram) {
  const auto frame = split_frame(datagram);
  if (!frame) {
    return DropCause::malformed;
  }
  if (const auto cause = state_->verify_frame(*frame)) {
    return *cause;
  }
  auto message = decode_body(*frame);
  if (!message) {
    return DropCause::malformed;
  }
  if (const auto* const fragment = std::get_if<TableFragment>(&*message)) {
    if (const auto cause = state_->verify_fragment(*fragment)) {
      return *cause;
    }
  }
  return ReceivedMessage{frame->sender, std::move(*message)};
}

void Authenticator::sign_fragments(std::span<TableFragment> fragments) {
  EpochKeys& keys = state_->epochs.at(state_->sending_epoch);
  for (TableFragment& fragment : fragments) {
    fragment.key_epoch = state_->sending_epoch;
    fragment.signature = keys.sign(encode_manifest(fragment.manifest));
  }
}

}  // namespace ras
