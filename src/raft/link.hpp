#pragma once

// The transport between two controllers: statuses, and two ordered message streams.
//
// Each start of a controller has a random incarnation. A link accepts a new incarnation of its
// peer only from a packet that echoes the link's current challenge, and then changes the
// challenge. So a link never returns to an earlier incarnation, and accepts nothing that was
// addressed to an earlier start of its own node: a replayed packet has no effect.

#include <array>

#include "raft/messages.hpp"
#include "raft/stream.hpp"

namespace ras::raft {

/// Separate streams, so that a snapshot does not delay a forwarded operator write.
enum class Channel : std::uint8_t { log, host };
inline constexpr std::size_t channel_count = 2;

struct LinkInput {
  bool is_malformed = false;
  /// This is the first packet of a new start of the peer. Both streams have been reset.
  bool is_new_incarnation = false;
  /// Present only if it is newer than every status before.
  std::optional<PeerStatus> status;
  std::array<std::vector<Bytes>, channel_count> messages;
};

class Link {
 public:
  Link(PeerId peer, std::uint64_t own_incarnation);

  LinkInput handle_packet(ByteView payload, Duration now);

  /// The status is sent at once if it has changed, and otherwise once each period.
  void set_status(const PeerStatus& status, Duration period, Duration now);
  SendStream& get_stream(Channel channel) {
    return session_.send_streams[static_cast<std::size_t>(channel)];
  }

  void take_packets(Duration now, std::vector<PeerBytes>& packets);
  Duration get_deadline() const;

 private:
  struct Packet;
  struct Control;

  /// The state that belongs to one incarnation of the peer.
  struct Session {
    std::optional<std::uint64_t> peer_incarnation;
    std::uint64_t peer_session_count = 0;
    std::uint64_t newest_status_sequence = 0;
    Duration newest_peer_time{};
    std::array<SendStream, channel_count> send_streams;
    std::array<ReceiveStream, channel_count> receive_streams{
        ReceiveStream(max_snapshot_size + 2 * max_entry_size),
        ReceiveStream(max_peer_message_size)};
  };

  bool accept_packet(const Packet& packet, LinkInput& input);
  void handle_control(const Control& control, Duration now);
  void schedule_status(Duration time) { status_due_at_ = std::min(status_due_at_, time); }
  bool has_fragment() const;
  Packet make_packet(Duration now) const;
  Control make_control();
  void take_fragments(Duration now, std::vector<PeerBytes>& packets);

  PeerId peer_;
  std::uint64_t own_incarnation_;
  /// The number of incarnations accepted. The challenge is own_incarnation_ + session_count_.
  std::uint64_t session_count_ = 0;
  Session session_;
  /// The challenge of a refused packet, to be echoed once.
  std::optional<std::uint64_t> challenge_to_answer_;

  PeerStatus status_;
  std::uint64_t status_sequence_ = 0;
  Duration status_period_{};
  Duration status_due_at_{};
  bool is_status_repeat_due_ = false;
  Duration burst_ends_at_{};
  std::size_t burst_fragment_count_ = 0;
};

}  // namespace ras::raft
