#include "raft/link.hpp"

#include <algorithm>

#include "base/codec.hpp"
#include "raft/raft_parameters.hpp"

namespace ras::raft {
namespace {

constexpr std::uint8_t wire_format_version = 2;
/// 16 fragments each millisecond are about 150 Mbit/s for each peer and plane, so a leader with
/// four followers stays below a 1 Gbit/s link.
constexpr std::size_t max_burst_fragment_count = 16;

struct Handshake {
  RAS_FIELDS()
};

struct ChannelFragment {
  std::uint8_t channel = 0;
  Fragment fragment;

  RAS_FIELDS(channel, fragment)
};

struct ChannelState {
  StreamRange sent;
  StreamAcknowledgement received;

  RAS_FIELDS(sent, received)
};

}  // namespace

struct Link::Control {
  std::uint64_t sequence = 0;
  Duration echoed_time{};
  ChannelState log;
  ChannelState host;
  PeerStatus status;

  RAS_FIELDS(sequence, echoed_time, log, host, status)
};

struct Link::Packet {
  std::uint8_t format_version = 0;
  std::uint64_t incarnation = 0;
  std::uint64_t session_count = 0;
  std::uint64_t echoed_challenge = 0;
  Duration sent_at{};
  std::variant<Handshake, Control, ChannelFragment> body;

  RAS_FIELDS(format_version, incarnation, session_count, echoed_challenge, sent_at, body)
};

Link::Link(PeerId peer, std::uint64_t own_incarnation)
    : peer_(peer), own_incarnation_(own_incarnation) {}

LinkInput Link::handle_packet(ByteView payload, Duration now) {
  LinkInput input;
  std::optional<Packet> packet = decode<Packet>(payload);
  auto* fragment = packet ? std::get_if<ChannelFragment>(&packet->body) : nullptr;
  const auto* control = packet ? std::get_if<Control>(&packet->body) : nullptr;
  input.is_malformed = !packet || packet->format_version != wire_format_version ||
                       (fragment && fragment->channel >= channel_count) ||
                       (control && control->status.role > NodeRole::leader);
  if (input.is_malformed || !accept_packet(*packet, input)) {
    return input;
  }
  session_.newest_peer_time = std::max(session_.newest_peer_time, packet->sent_at);
  if (input.is_new_incarnation) {
    schedule_status(now);
  }
  if (control && control->sequence > session_.newest_status_sequence) {
    handle_control(*control, now);
    input.status = control->status;
  }
  if (fragment &&
      session_.receive_streams[fragment->channel].add_fragment(std::move(fragment->fragment))) {
    schedule_status(now + RaftParameters::acknowledgement_delay);
  }
  for (std::size_t channel = 0; channel < channel_count; ++channel) {
    input.messages[channel] = session_.receive_streams[channel].take_messages();
  }
  return input;
}

bool Link::accept_packet(const Packet& packet, LinkInput& input) {
  const std::uint64_t echoed_count = packet.echoed_challenge - own_incarnation_;
  const bool is_known = packet.incarnation == session_.peer_incarnation;
  if (is_known ? echoed_count > session_count_ : echoed_count != session_count_) {
    challenge_to_answer_ = packet.incarnation + packet.session_count;
    return false;
  }
  if (!is_known) {
    ++session_count_;
    session_ = Session{packet.incarnation};
    input.is_new_incarnation = true;
  }
  session_.peer_session_count = std::max(session_.peer_session_count, packet.session_count);
  return true;
}

void Link::handle_control(const Control& control, Duration now) {
  session_.newest_status_sequence = control.sequence;
  const std::array<const ChannelState*, channel_count> states = {&control.log, &control.host};
  for (std::size_t channel = 0; channel < channel_count; ++channel) {
    const ChannelState& state = *states[channel];
    session_.send_streams[channel].handle_acknowledgement(state.received, control.echoed_time, now);
    ReceiveStream& stream = session_.receive_streams[channel];
    stream.skip_to(state.sent.begin);
    if (stream.get_next_sequence() < state.sent.end) {
      schedule_status(now + RaftParameters::acknowledgement_delay);
    }
  }
}

void Link::set_status(const PeerStatus& status, Duration period, Duration now) {
  status_period_ = period;
  if (status != status_) {
    status_ = status;
    is_status_repeat_due_ = true;
    schedule_status(now);
  }
}

Link::Packet Link::make_packet(Duration now) const {
  return {wire_format_version, own_incarnation_, session_count_,
          session_.peer_incarnation.value_or(0) + session_.peer_session_count, now};
}

Link::Control Link::make_control() {
  const auto make_state = [&](Channel channel) {
    return ChannelState{
        get_stream(channel).get_range(),
        session_.receive_streams[static_cast<std::size_t>(channel)].make_acknowledgement()};
  };
  return {++status_sequence_, session_.newest_peer_time, make_state(Channel::log),
          make_state(Channel::host), status_};
}

bool Link::has_fragment() const {
  return session_.peer_incarnation &&
         std::ranges::any_of(session_.send_streams, &SendStream::has_fragment);
}

void Link::take_packets(Duration now, std::vector<PeerBytes>& packets) {
  if (challenge_to_answer_) {
    Packet packet = make_packet(now);
    packet.echoed_challenge = *std::exchange(challenge_to_answer_, std::nullopt);
    packets.push_back({peer_, encode(packet)});
  }
  if (now >= status_due_at_) {
    Packet packet = make_packet(now);
    if (session_.peer_incarnation) {
      packet.body = make_control();
    }
    packets.push_back({peer_, encode(packet)});
    status_due_at_ =
        now + (std::exchange(is_status_repeat_due_, false) ? RaftParameters::repeat_delay
                                                           : status_period_);
  }
  if (has_fragment()) {
    take_fragments(now, packets);
  }
}

void Link::take_fragments(Duration now, std::vector<PeerBytes>& packets) {
  if (now >= burst_ends_at_) {
    burst_ends_at_ = now + RaftParameters::burst_period;
    burst_fragment_count_ = 0;
  }
  for (const Channel channel : {Channel::host, Channel::log}) {
    SendStream& stream = get_stream(channel);
    for (; stream.has_fragment() && !stream.is_throttled(now) &&
           burst_fragment_count_ < max_burst_fragment_count;
         ++burst_fragment_count_) {
      Packet packet = make_packet(now);
      packet.body = ChannelFragment{static_cast<std::uint8_t>(channel), stream.take_fragment(now)};
      packets.push_back({peer_, encode(packet)});
      schedule_status(now + RaftParameters::repeat_delay);
    }
  }
}

Duration Link::get_deadline() const {
  if (challenge_to_answer_) {
    return Duration::zero();
  }
  return has_fragment() ? std::min(status_due_at_, burst_ends_at_) : status_due_at_;
}

}  // namespace ras::raft
