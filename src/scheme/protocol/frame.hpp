#pragma once

// The layout of a WAN datagram, and the rules for each message type.

#include "scheme/protocol/messages.hpp"

namespace ras {

enum class AuthenticationScheme : std::uint8_t {
  signature,  ///< Ed25519 by the sender: whatever can trip, or goes to a node without a shared key.
  mac,        ///< Keyed BLAKE2b, with a key that the sender shares with the recipient.
  embedded,   ///< The message carries its own proof.
};

struct TypePolicy {
  AuthenticationScheme scheme;
  /// Indexed by Role.
  std::array<bool, 3> may_send;
  /// Replaces scheme when the recipient is a controller.
  std::optional<AuthenticationScheme> controller_scheme;

  AuthenticationScheme get_scheme(Role recipient) const {
    return recipient == Role::controller ? controller_scheme.value_or(scheme) : scheme;
  }
};

inline constexpr std::uint8_t event_notice_type = 0;
/// In the header only, for an EventNotice with a record that a node of format level 0 would
/// misread. That node drops the unknown type. Frame::type is event_notice_type for both.
inline constexpr std::uint8_t balance_notice_type = 128;
inline constexpr std::uint8_t peer_packet_type = 11;
static_assert(std::is_same_v<std::variant_alternative_t<event_notice_type, Message>, EventNotice>);
static_assert(std::is_same_v<std::variant_alternative_t<peer_packet_type, Message>, PeerPacket>);

/// Under KeyScheme::individual, a MAC for all controllers is a tag of this size for each of them.
inline constexpr std::size_t group_tag_size = 8;

/// A datagram split into its fields. Nothing in it is verified yet.
struct Frame {
  std::uint8_t type = 0;
  std::uint8_t epoch = 0;
  NodeId sender;
  ByteView content;  ///< Header and body.
  ByteView tag;
  /// The number of group tags in tag; 0 if it is one MAC or signature.
  std::uint8_t group_tag_count = 0;

  ByteView get_body() const;
};

/// By the header alone.
bool is_table_fragment(ByteView datagram);

/// type is an index of Message.
const TypePolicy& get_type_policy(std::size_t type);

/// Replaces the content of datagram with a header and the message, and no authenticator.
void encode_frame_content(const Message& message, std::uint8_t epoch, NodeId sender,
                          Bytes& datagram, std::uint8_t group_tag_count = 0);

/// The size of the notice's datagram, with its signature.
std::size_t measure_notice_size(const EventNotice& notice);
/// Removes the oldest earlier events after the first, until the notice fits in a datagram.
void trim_notice(EventNotice& notice);

std::optional<Frame> split_frame(ByteView datagram, Role recipient);
/// Replaces message, and returns whether the body is valid. A notice reuses the storage of the one
/// that it replaces.
bool decode_body(const Frame& frame, Message& message);

}  // namespace ras
