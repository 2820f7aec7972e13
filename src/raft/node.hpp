#pragma once

// One controller's consensus state machine. It has no socket, clock, thread or file.
//
// The host calls any number of input functions, then take_output, and calls take_output again
// no later than get_deadline. A step of `now` in either direction may cost an election, never
// safety.

#include "base/time.hpp"
#include "raft/types.hpp"

namespace ras::raft {

struct Config {
  PeerId self = 0;
  std::uint32_t peer_count = 1;
  /// Must differ at every start: it tells this start's packets from replays of an earlier one's.
  std::uint64_t seed = 0;
  /// take_output requests a snapshot once the entries applied since the last one reach either.
  std::size_t snapshot_threshold_bytes = std::size_t{32} << 20;
  std::size_t snapshot_threshold_entries = 10'000;
  /// A peer is out of contact after this long without a status. It bounds the detection of a dead
  /// leader, and a leader's time without a majority. The election's timeouts are fractions of it.
  Duration contact_timeout = 600ms;
  /// Whether a peer's snapshot waits for the host's verdict: see Output::snapshot_to_check.
  bool checks_snapshots = false;
};

using ReadId = std::uint64_t;

enum class NodeRole : std::uint8_t { recovering, follower, candidate, leader };

struct Status {
  NodeRole role = NodeRole::recovering;
  Term term = 0;
  std::optional<PeerId> leader;
  /// This node leads, and has output every entry that an earlier leader committed.
  bool is_ready_leader = false;
  /// This node has recovered, and has output what a leader had committed at some time since.
  bool is_caught_up = false;
  /// The latest write failed, or the outstanding one is overdue.
  bool has_disk_fault = false;
  LogIndex last_index = 0;
  LogIndex commit_index = 0;
  /// Bit n is set if peer n was heard recently; the node's own bit is always set.
  std::uint32_t reachable_mask = 0;
  /// This node has output every entry that was committed before request_read returned this ID.
  ReadId confirmed_read = 0;
  /// This node's disk works, and it is connected to a majority whose disks work.
  bool can_lead = false;
  /// There is a leader, but neither it nor this node is connected to a majority whose disks work.
  bool lacks_working_disks = false;
  /// A majority's commits, or the log that an override has chosen, contradict this node's commits.
  /// The host must move its store aside, and start a node on an empty one.
  bool has_conflicting_log = false;
  /// The value of the last set_host_state is on disk.
  bool is_host_state_durable = true;
  HistoryId history_id = unknown_history_id;
  /// Every node is heard, has no HistoryId, and would keep one. Only then may the host make one up.
  bool may_name_history = false;
};

struct PeerBytes {
  PeerId peer = 0;
  Bytes bytes;
};

/// The host handles the members in this order. None of them waits for the write.
struct Output {
  /// Send each to its peer as a PeerPacket payload, on both planes.
  std::vector<PeerBytes> packets;
  /// Perform it, then call handle_write_result.
  std::optional<WriteRequest> write;
  /// Entries that have just become durable on this node. They may never commit. No no-ops.
  std::vector<Entry> durable_entries;
  /// A peer's snapshot, which is not stored or acknowledged until handle_snapshot_check. At most
  /// one is outstanding.
  SharedBytes snapshot_to_check;
  /// Replace the host's state with this one. The stored snapshot is output this way at start-up.
  std::optional<Snapshot> snapshot_to_install;
  /// Apply these in order. No no-ops. After a start, the entries that follow the snapshot are
  /// output again, once a leader has confirmed them.
  std::vector<Entry> committed_entries;
  /// Call save_snapshot with this index, and the state after committed_entries. The request recurs
  /// until it is served.
  std::optional<LogIndex> due_snapshot_index;
  /// What peers passed to send_message, with the sender.
  std::vector<PeerBytes> messages;
};

class Node {
 public:
  /// Starts in the recovering role, whatever the stored state: it may be old or empty.
  ///
  /// No payload that is_payload_valid rejects is stored, acknowledged or output. A stored log ends
  /// before it, like an old disk, and a peer that sends one is ignored until it restarts.
  Node(
      const Config& config, StoredState stored, TimePoint now,
      PayloadValidator is_payload_valid = [](ByteView /*payload*/) { return true; });
  Node(Node&&) noexcept;
  Node& operator=(Node&&) noexcept;
  ~Node();

  /// Accepts the payload of an authenticated PeerPacket. Returns false if it is malformed.
  bool handle_packet(PeerId sender, ByteView payload, TimePoint now);
  /// After a failure the disk holds the state either before or after the write.
  void handle_write_result(bool is_durable, TimePoint now);
  /// A peer that has sent an invalid snapshot is ignored until it restarts.
  void handle_snapshot_check(bool is_valid);

  /// Appends a payload of 1 to max_entry_size bytes. Returns nullopt if this node does not lead,
  /// if too much is uncommitted, or if the payload is invalid. The entry has committed only if
  /// committed_entries later has one at the same position; it is lost if an entry of a later term
  /// comes first.
  std::optional<LogPosition> propose(Bytes payload);
  /// Starts a linearizable read: see Status::confirmed_read. It takes one round trip to the leader
  /// and a majority, and no write. IDs ascend from 1.
  ReadId request_read();
  /// Sends up to max_peer_message_size bytes to another peer, outside the log. The message is
  /// retransmitted for a few seconds. It may be lost or reordered, and arrives at most once at
  /// each start of the peer.
  void send_message(PeerId peer, Bytes message);
  /// Takes the host's state after the entry at index, which must have been output, and truncates
  /// the log. No effect if the log has a later snapshot by now.
  void save_snapshot(LogIndex index, Bytes state);
  /// The operator's override: ends recovery with the best log among the peers that answer now.
  /// In another role it lets this node count an excluded peer until it next follows a leader.
  /// It can lose committed entries if a disk is old.
  void force_recovery();
  /// A leader steps down, and for a few seconds campaigns only after every other peer's turn.
  void resign_leadership();
  /// Among the nodes that can lead, those with the lowest penalty campaign first.
  void set_campaign_penalty(std::uint8_t penalty);
  /// From now on, also after a restart, a peer with another history_id is ignored.
  void set_history_id(HistoryId history_id);
  /// From now on the store is refused by a release that does not read the host's format_level.
  void raise_format_level(std::uint32_t format_level);
  /// Stores host_state on this node alone, in any role.
  void set_host_state(Bytes host_state);
  const Bytes& get_host_state() const;

  /// Runs the timers that are due, and returns what the inputs since the last call have caused.
  Output take_output(TimePoint now);
  TimePoint get_deadline() const;
  Status get_status() const;
  /// Up to max_count of the latest entries that have not been output. They may never commit.
  std::vector<Entry> list_unapplied_entries(std::size_t max_count) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace ras::raft
