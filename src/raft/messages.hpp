#pragma once

// What the consensus cores of two controllers exchange. raft/link.hpp carries it.

#include "raft/node.hpp"

namespace ras::raft {

/// Asks the recipient to stream its log, from the last entry that can match `position`.
struct LogRequest {
  std::uint64_t id = 0;
  LogPosition position;

  bool operator==(const LogRequest&) const = default;
  RAS_FIELDS(id, position)
};

/// A node's state, as addressed to one peer. It is sent on every change and periodically, and only
/// the newest counts. It stands for Raft's heartbeat, vote request, vote, pre-vote and append
/// reply, and answers a recovering peer, so none of those needs a retry of its own.
struct PeerStatus {
  Term term = 0;
  NodeRole role = NodeRole::recovering;
  LogPosition last;
  /// From a leader that has committed an entry of its term; otherwise 0.
  LogIndex commit_index = 0;
  /// The sender is not a follower, or is in contact with its leader or the candidate that it
  /// voted for. False is a pre-vote for any peer whose log is not behind `last`.
  bool refuses_pre_vote = false;
  bool has_disk_fault = false;
  bool hears_recipient = false;
  bool votes_for_recipient = false;
  bool is_vote_durable = false;
  /// The sender's log equals the recipient's up to here, durably. For the term's leader only.
  LogIndex match_index = 0;
  std::optional<LogRequest> log_request;
  /// The number of peer starts that the sender has seen.
  std::uint64_t restart_count = 0;
  /// The sender's round, and the newest that it has heard from the recipient.
  std::uint64_t round = 0;
  std::uint64_t echoed_round = 0;
  /// The sender's latest read, and the latest that it has heard from the recipient.
  ReadId read = 0;
  ReadId echoed_read = 0;
  /// The last write has failed, or took over half of the time after which a write is faulty.
  bool has_slow_disk = false;
  HistoryId history_id = unknown_history_id;
  /// Bit n is set if the sender is connected to peer n, and that peer has recovered.
  std::uint32_t connected_mask = 0;
  /// See Status::can_lead and Node::set_campaign_penalty.
  bool can_lead = false;
  std::uint8_t campaign_penalty = 0;
  /// False from an earlier release, whose snapshots drop the ID.
  bool stores_history_id = false;
  /// False from an earlier release. See raft/snapshot_parts.hpp.
  bool accepts_snapshot_parts = false;

  bool operator==(const PeerStatus&) const = default;
  RAS_FIELDS(term, role, last, commit_index, refuses_pre_vote, has_disk_fault, hears_recipient,
             votes_for_recipient, is_vote_durable, match_index, log_request, restart_count, round,
             echoed_round, read, echoed_read, has_slow_disk, history_id, connected_mask, can_lead,
             campaign_penalty, stores_history_id, accepts_snapshot_parts)
};

struct SegmentEntry {
  Term term = 0;
  Bytes payload;
  Exclusion exclusion;

  RAS_FIELDS(term, payload, exclusion)
};

/// Consecutive entries, in answer to a LogRequest. Segments arrive in order.
struct LogSegment {
  std::uint64_t request_id = 0;
  /// The sender's term and the end of its log.
  Term term = 0;
  LogPosition source_last;
  LogPosition previous;
  /// The state at `previous`, if the sender no longer has the entries that the recipient lacks.
  /// Not const, so that it can be decoded; a sender's is shared with its log, and never modified.
  std::shared_ptr<Bytes> snapshot;
  std::vector<SegmentEntry> entries;
  /// If not 0, snapshot is only the part from snapshot_offset of a snapshot of this size.
  std::uint64_t snapshot_size = 0;
  std::uint64_t snapshot_offset = 0;

  RAS_FIELDS(request_id, term, source_last, previous, snapshot, entries, snapshot_size,
             snapshot_offset)
};

}  // namespace ras::raft
