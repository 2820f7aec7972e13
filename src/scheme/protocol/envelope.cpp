#include "scheme/protocol/envelope.hpp"

#include "base/codec.hpp"
#include "base/errors.hpp"
#include "scheme/protocol/epoch_keys.hpp"
#include "scheme/protocol/table_fragments.hpp"

namespace ras {
namespace {

using Scheme = AuthenticationScheme;

/// Starts the signed form of a manifest. No datagram starts with it, so neither kind of signature
/// can stand in for the other.
constexpr std::uint8_t manifest_prefix = 0;

Bytes encode_manifest(const TableManifest& manifest) {
  Bytes bytes{manifest_prefix};
  append_encoded(bytes, manifest);
  return bytes;
}

}  // namespace

struct Authenticator::State {
  NodeId self;
  std::uint8_t sending_epoch = 0;
  std::map<std::uint8_t, EpochKeys> epochs;

  std::optional<DropCause> verify_frame(const Frame& frame) {
    const TypePolicy& policy = get_type_policy(frame.type);
    const Scheme scheme = policy.get_scheme(self.role);
    // Field nodes share a MAC key with the controllers only.
    const bool lacks_shared_key = scheme == Scheme::mac && self.role != Role::controller &&
                                  frame.sender.role != Role::controller;
    if (!policy.may_send[static_cast<std::size_t>(frame.sender.role)] || lacks_shared_key) {
      return DropCause::unauthorized;
    }
    if (scheme == Scheme::embedded) {
      const bool is_canonical = frame.epoch == 0 && frame.sender == NodeId{};
      return is_canonical ? std::nullopt : std::optional(DropCause::malformed);
    }
    const auto keys = epochs.find(frame.epoch);
    if (keys == epochs.end()) {
      return DropCause::unknown_key;
    }
    return scheme == Scheme::mac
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

bool is_event_notice(ByteView datagram) {
  const auto frame = split_frame(datagram, Role::substation);
  return frame && frame->type == event_notice_type;
}

const EventNotice* peek_event_notice(ByteView datagram, Message& buffer) {
  const auto frame = split_frame(datagram, Role::substation);
  return frame && frame->type == event_notice_type && decode_body(*frame, buffer)
             ? &std::get<EventNotice>(buffer)
             : nullptr;
}

Message make_notice_buffer() {
  EventNotice notice;
  notice.episode.reserve(EventNotice::max_episode_size);
  notice.targets.bits.reserve(max_datagram_size);
  return notice;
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
  const Scheme scheme = get_type_policy(message.index()).get_scheme(destination.node.role);
  const bool is_anonymous = scheme == Scheme::embedded;
  encode_frame_content(message, is_anonymous ? 0 : state_->sending_epoch,
                       is_anonymous ? NodeId{} : state_->self, datagram);
  EpochKeys& keys = state_->epochs.at(state_->sending_epoch);
  if (scheme == Scheme::signature) {
    const Signature signature = keys.sign(datagram);
    datagram.insert(datagram.end(), signature.begin(), signature.end());
  } else if (scheme == Scheme::mac) {
    const Digest tag = keys.compute_mac(destination.node, datagram);
    datagram.insert(datagram.end(), tag.begin(), tag.end());
  }
  RAS_CHECK(datagram.size() <= max_datagram_size, "message type {} takes {} bytes", message.index(),
            datagram.size());
}

std::variant<ReceivedMessage, DropCause> Authenticator::open(ByteView datagram) {
  ReceivedMessage received;
  if (const auto cause = open(datagram, received)) {
    return *cause;
  }
  return received;
}

std::optional<DropCause> Authenticator::open(ByteView datagram, ReceivedMessage& received) {
  const auto frame = split_frame(datagram, state_->self.role);
  if (!frame) {
    return DropCause::malformed;
  }
  if (const auto cause = state_->verify_frame(*frame)) {
    return cause;
  }
  if (!decode_body(*frame, received.message)) {
    return DropCause::malformed;
  }
  received.sender = frame->sender;
  const auto* const fragment = std::get_if<TableFragment>(&received.message);
  return fragment != nullptr ? state_->verify_fragment(*fragment) : std::nullopt;
}

void Authenticator::sign_fragments(std::span<TableFragment> fragments) {
  EpochKeys& keys = state_->epochs.at(state_->sending_epoch);
  for (TableFragment& fragment : fragments) {
    fragment.key_epoch = state_->sending_epoch;
    fragment.signature = keys.sign(encode_manifest(fragment.manifest));
  }
}

}  // namespace ras
