#pragma once

// The layout of a WAN datagram, and the rules for each message type.

#include <algorithm>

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
/// Likewise, for a notice whose tag is the signature of its event: see protocol/signed_reports.hpp.
inline constexpr std::uint8_t report_notice_type = 129;
/// Likewise, for a detector's notice to one substation, whose tag is a MAC with their path key.
inline constexpr std::uint8_t path_notice_type = 130;
/// The most that one ReportOrigin adds to a datagram, with the list's own header.
inline constexpr std::size_t max_origin_size = 75;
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
  /// The header has report_notice_type.
  bool is_report_notice = false;
  /// The header has path_notice_type.
  bool is_path_notice = false;

  ByteView get_body() const;
};

/// By the header alone.
bool is_table_fragment(ByteView datagram);

/// type is an index of Message.
const TypePolicy& get_type_policy(std::size_t type);

/// Replaces the content of datagram with a header and the message, and no authenticator.
void encode_frame_content(const Message& message, std::uint8_t epoch, NodeId sender,
                          Bytes& datagram, std::uint8_t group_tag_count = 0);

/// Adds the origins to the result of encode_frame_content. They are in the order of
/// for_each_report, which a shorter list starts like.
void append_origins(std::span<const std::optional<ReportOrigin>> origins, Bytes& datagram);

/// Calls visit for each record that needs an origin. MessageType is Message, or const Message.
template <typename MessageType>
void for_each_report(MessageType& message, const auto& visit) {
  if (auto* const notice = std::get_if<EventNotice>(&message)) {
    std::ranges::for_each(notice->episode, visit);
    visit(notice->event);
  } else if (auto* const history = std::get_if<LossHistory>(&message)) {
    std::ranges::for_each(history->events, visit);
  }
}

/// The most that the notice's datagram takes, with every signature.
std::size_t measure_notice_size(const EventNotice& notice);
/// Removes the oldest earlier events after the first, until the notice fits in a datagram. Returns
/// those, after the first; nothing if none is removed.
std::vector<EventRecord> trim_notice(EventNotice& notice);

std::optional<Frame> split_frame(ByteView datagram, Role recipient);
/// Replaces message, and returns whether the body is valid. A notice reuses the storage of the one
/// that it replaces.
bool decode_body(const Frame& frame, Message& message);

}  // namespace ras
