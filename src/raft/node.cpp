#include "raft/node.hpp"

#include <deque>

#include "base/codec.hpp"
#include "base/errors.hpp"
#include "raft/consensus.hpp"
#include "raft/link.hpp"
#include "raft/raft_parameters.hpp"
#include "raft/snapshot_parts.hpp"

namespace ras::raft {
namespace {

/// A stream is refilled while it holds fewer fragments than this.
constexpr std::size_t max_queued_fragments = 2 * stream_window;

struct Connection {
  Link link;
  std::optional<std::uint64_t> served_request;
  std::uint64_t host_stream_begin = 0;
  Duration host_progress_at{};
  bool accepts_snapshot_parts = false;
  std::optional<SnapshotSplitter> splitter;
  SnapshotAssembler assembler;
  /// The first has a snapshot that the host has not checked yet.
  std::deque<LogSegment> held_segments;
};

}  // namespace

struct Node::State {
  State(const Config& node_config, StoredState stored, TimePoint start,
        PayloadValidator is_payload_valid)
      : config(node_config),
        consensus(config, std::move(stored), is_payload_valid),
        host_time(start) {
    // Hashed, because a link adds a counter to the incarnation, and seeds may be consecutive.
    const std::uint64_t incarnation = std::mt19937_64(~config.seed)();
    for (PeerId peer = 0; peer < config.peer_count; ++peer) {
      connections.push_back({Link(peer, incarnation)});
    }
  }

  void observe_time(TimePoint time) {
    now += std::max(time - host_time, Duration::zero());
    host_time = time;
  }

  std::optional<LogSegment> take_segment(PeerId peer) {
    std::optional<SnapshotSplitter>& splitter = connections[peer].splitter;
    if (!splitter) {
      std::optional<LogSegment> segment = consensus.take_segment(peer);
      if (!segment || !segment->snapshot || !connections[peer].accepts_snapshot_parts) {
        return segment;
      }
      splitter.emplace(std::move(*segment));
    }
    LogSegment part = splitter->take_part();
    if (!splitter->has_part()) {
      splitter.reset();
    }
    return part;
  }

  void queue_segments(PeerId peer) {
    Connection& connection = connections[peer];
    SendStream& stream = connection.link.get_stream(Channel::log);
    const std::optional<std::uint64_t> request = consensus.get_served_request(peer);
    if (std::exchange(connection.served_request, request) != request) {
      stream.clear();
      connection.splitter.reset();
    }
    while (stream.get_queued_count() < max_queued_fragments) {
      const std::optional<LogSegment> segment = take_segment(peer);
      if (!segment) {
        break;
      }
      const bool is_uncommitted =
          !segment->entries.empty() && segment->previous.index + segment->entries.size() >
                                           consensus.get_log().get_commit_index();
      stream.push_message(encode(*segment), is_uncommitted && !segment->snapshot);
    }
  }

  /// Passes on the peer's segments, up to the next snapshot that needs a check.
  void release_segments(PeerId peer, const SharedBytes& valid_snapshot = nullptr) {
    std::deque<LogSegment>& held = connections[peer].held_segments;
    while (!held.empty() && (!config.checks_snapshots || !held.front().snapshot ||
                             held.front().snapshot == valid_snapshot)) {
      consensus.handle_segment(peer, std::move(held.front()));
      held.pop_front();
    }
    deadline = {};
  }

  void expire_host_messages(Connection& connection) const {
    SendStream& stream = connection.link.get_stream(Channel::host);
    const std::uint64_t begin = stream.get_range().begin;
    if (std::exchange(connection.host_stream_begin, begin) != begin ||
        stream.get_queued_count() == 0) {
      connection.host_progress_at = now;
    } else if (now >= connection.host_progress_at + RaftParameters::host_message_timeout) {
      stream.clear();
    }
  }

  Config config;
  Consensus consensus;
  /// The node's own element is unused.
  std::vector<Connection> connections;
  std::vector<PeerBytes> host_messages;
  /// The outstanding Output::snapshot_to_check.
  SharedBytes checked_snapshot;
  TimePoint host_time;
  /// Time since the start, without the backward steps of host_time.
  Duration now{};
  /// Zero after an input, so that take_output costs nothing when there has been none.
  Duration deadline{};
};

Node::Node(const Config& config, StoredState stored, TimePoint now,
           PayloadValidator is_payload_valid)
    : state_(std::make_unique<State>(config, std::move(stored), now, is_payload_valid)) {}
Node::Node(Node&&) noexcept = default;
Node& Node::operator=(Node&&) noexcept = default;
Node::~Node() = default;

bool Node::handle_packet(PeerId sender, ByteView payload, TimePoint now) {
  State& state = *state_;
  if (sender >= state.config.peer_count || sender == state.config.self) {
    return false;
  }
  state.observe_time(now);
  Link& link = state.connections[sender].link;
  LinkInput input = link.handle_packet(payload, state.now);
  state.deadline = std::min(state.deadline, link.get_deadline());
  if (input.is_new_incarnation) {
    state.consensus.handle_peer_start(sender);
    state.connections[sender].held_segments.clear();
    state.deadline = {};
  }
  if (input.status) {
    state.connections[sender].accepts_snapshot_parts = input.status->accepts_snapshot_parts;
    state.consensus.handle_status(sender, *input.status, state.now);
    state.deadline = {};
  }
  for (const Bytes& message : input.messages[static_cast<std::size_t>(Channel::log)]) {
    std::optional<LogSegment> segment = decode<LogSegment>(message);
    if (!segment) {
      return false;
    }
    if (auto whole = state.connections[sender].assembler.add_segment(std::move(*segment))) {
      state.connections[sender].held_segments.push_back(std::move(*whole));
      state.release_segments(sender);
    }
  }
  for (Bytes& message : input.messages[static_cast<std::size_t>(Channel::host)]) {
    state.host_messages.push_back({sender, std::move(message)});
    state.deadline = {};
  }
  return !input.is_malformed;
}

void Node::handle_write_result(bool is_durable, TimePoint now) {
  state_->observe_time(now);
  state_->consensus.get_log().handle_write_result(is_durable, state_->now);
  state_->deadline = {};
}

void Node::handle_snapshot_check(bool is_valid) {
  const SharedBytes snapshot = std::exchange(state_->checked_snapshot, nullptr);
  for (PeerId peer = 0; peer < state_->config.peer_count; ++peer) {
    std::deque<LogSegment>& held = state_->connections[peer].held_segments;
    if (!is_valid && !held.empty() && held.front().snapshot == snapshot) {
      held.clear();
      state_->consensus.ignore_peer(peer);
    }
    state_->release_segments(peer, snapshot);
  }
}

std::optional<LogPosition> Node::propose(Bytes payload) {
  state_->deadline = {};
  return state_->consensus.propose(std::move(payload));
}

ReadId Node::request_read() {
  state_->deadline = {};
  return state_->consensus.request_read();
}

void Node::send_message(PeerId peer, Bytes message) {
  RAS_CHECK(peer < state_->config.peer_count && peer != state_->config.self &&
                message.size() <= max_peer_message_size,
            "message of {} bytes to peer {}", message.size(), peer);
  SendStream& stream = state_->connections[peer].link.get_stream(Channel::host);
  if (stream.get_queued_count() < max_queued_fragments) {
    stream.push_message(std::move(message));
    state_->deadline = {};
  }
}

void Node::save_snapshot(LogIndex index, Bytes state) {
  state_->consensus.get_log().save_snapshot(index, std::move(state));
  state_->deadline = {};
}

void Node::force_recovery() {
  state_->consensus.force_recovery();
  state_->deadline = {};
}

void Node::resign_leadership() {
  state_->consensus.resign_leadership();
  state_->deadline = {};
}

void Node::set_campaign_penalty(std::uint8_t penalty) {
  state_->consensus.set_campaign_penalty(penalty);
}

void Node::set_history_id(HistoryId history_id) {
  state_->consensus.get_log().set_history_id(history_id);
}

void Node::raise_format_level(std::uint32_t format_level) {
  state_->consensus.get_log().raise_format_level(format_level);
}

void Node::set_host_state(Bytes host_state) {
  state_->consensus.get_log().set_host_state(std::move(host_state));
  state_->deadline = {};
}

const Bytes& Node::get_host_state() const {
  return state_->consensus.get_log().get_hard_state().host_state;
}

Output Node::take_output(TimePoint now) {
  State& state = *state_;
  state.observe_time(now);
  Output output;
  if (state.now < state.deadline) {
    return output;
  }
  Consensus& consensus = state.consensus;
  consensus.advance(state.now);
  output.write = consensus.get_log().take_write(state.now);
  consensus.get_log().take_entries(state.config, output);
  output.messages = std::exchange(state.host_messages, {});
  state.deadline = consensus.get_deadline();
  for (PeerId peer = 0; peer < state.config.peer_count; ++peer) {
    if (peer == state.config.self) {
      continue;
    }
    if (const auto& held = state.connections[peer].held_segments;
        !held.empty() && !state.checked_snapshot) {
      output.snapshot_to_check = state.checked_snapshot = held.front().snapshot;
    }
    Link& link = state.connections[peer].link;
    state.queue_segments(peer);
    state.expire_host_messages(state.connections[peer]);
    PeerStatus status = consensus.make_status(peer);
    status.accepts_snapshot_parts = true;
    link.set_status(status, consensus.get_status_period(peer), state.now);
    link.take_packets(state.now, output.packets);
    state.deadline = std::min(state.deadline, link.get_deadline());
  }
  return output;
}

TimePoint Node::get_deadline() const {
  if (state_->deadline == Duration::max()) {
    return no_deadline;
  }
  return state_->host_time + std::max(state_->deadline - state_->now, Duration::zero());
}

std::vector<Entry> Node::list_unapplied_entries(std::size_t max_count) const {
  return state_->consensus.get_log().list_unapplied_entries(max_count);
}

Status Node::get_status() const {
  return state_->consensus.get_status();
}

}  // namespace ras::raft
