#pragma once

// Raft's rules, as functions of the newest PeerStatus of each peer.
//
// Safety with intact disks is Raft's: one durable vote in a term, for a log that is not behind;
// and a commit only at an entry of the leader's term that a majority holds durably.
//
// A disk may also be old or empty, so a node may have forgotten a vote or an acknowledgement.
// Two more rules cover that; models/recovery.pml checks both.
//  - Recovery. After a start a node neither votes nor acknowledges until it has adopted the term
//    and the best log of enough recovered peers to intersect every majority, or of all peers.
//    It then abstains for the rest of that term.
//  - Rounds. A majority might still be forming around the forgotten promise, through a peer that
//    answers the recovery first and joins the majority afterwards. That peer's restart_count has
//    changed by then. A node starts a new round whenever any restart_count changes, and counts
//    only statuses that echo its current round, so the forgotten promise no longer counts.

#include <algorithm>
#include <random>

#include "raft/log.hpp"

namespace ras::raft {

/// A peer is out of contact after this long without a status. It bounds the detection of a dead
/// leader, and a leader's time without a majority.
inline constexpr Duration contact_timeout = 600ms;

class Consensus {
 public:
  Consensus(const Config& config, StoredState stored);

  void handle_peer_start(PeerId peer);
  void handle_status(PeerId peer, const PeerStatus& status, Duration now);
  void handle_segment(PeerId peer, LogSegment segment);
  std::optional<LogPosition> propose(Bytes payload);
  void force_recovery() { is_recovery_forced_ = true; }
  void resign_leadership();

  /// Applies every rule whose condition now holds. Call it after any input.
  void advance(Duration now);

  PeerStatus make_status(PeerId peer) const;
  Duration get_status_period(PeerId peer) const;
  /// The ID of the peer's LogRequest that is being served. A change makes earlier segments useless.
  std::optional<std::uint64_t> get_served_request(PeerId peer) const;
  std::optional<LogSegment> take_segment(PeerId peer);

  Log& get_log() { return log_; }
  Duration get_deadline() const;
  Status get_status() const;

 private:
  struct Transfer {
    std::uint64_t request_id = 0;
    /// The index before the next segment; nullopt if the snapshot comes first.
    std::optional<LogIndex> previous_index;
    bool is_started = false;
  };

  struct Peer {
    PeerStatus status;
    std::optional<Duration> heard_at;
    std::optional<Transfer> transfer;
  };

  /// The log that a recovering node adopts.
  struct RecoveryTarget {
    PeerId source = 0;
    LogPosition position;
  };

  /// The peer whose log this node is receiving.
  struct Subscription {
    PeerId source = 0;
    LogRequest request;
    LogIndex match_index = 0;
  };

  Term get_term() const { return log_.get_hard_state().term; }
  std::uint32_t get_majority() const { return config_.peer_count / 2 + 1; }
  bool is_heard(const Peer& peer, Duration timeout = contact_timeout) const {
    return peer.heard_at && now_ < *peer.heard_at + timeout;
  }
  bool is_connected(const Peer& peer) const {
    return is_heard(peer) && peer.status.hears_recipient;
  }
  bool is_in_round(const Peer& peer) const { return peer.status.echoed_round == round_; }
  /// Whether the peer can vote or acknowledge in this node's term.
  bool is_voter(const Peer& peer) const {
    return is_connected(peer) && peer.status.term == get_term() &&
           peer.status.role != NodeRole::recovering;
  }
  /// The node's own element of peers_ is never heard, so no predicate holds for it.
  template <typename Predicate>
  std::uint32_t count_peers(Predicate predicate) const {
    return static_cast<std::uint32_t>(std::ranges::count_if(peers_, predicate));
  }
  void observe_term(Term term);

  // recovery.cpp
  void advance_recovery();
  bool has_recovery_quorum() const;

  // election.cpp
  void advance_follower();
  void advance_candidate();
  void check_leadership();
  void grant_vote();
  std::optional<PeerId> find_leader() const;
  /// The leader, or else the live candidate that has this node's vote.
  std::optional<PeerId> find_supported_peer() const;
  bool has_pre_vote_majority() const;
  /// Whether the peers with working disks are a majority without this node.
  bool has_healthy_majority() const;
  Duration draw_campaign_delay();
  Duration draw_duration(Duration limit);

  // replication.cpp
  void subscribe_to(std::optional<PeerId> source);
  void update_transfers();
  void advance_leader_commit();
  void advance_follower_commit();
  bool has_committed_in_term() const;

  Config config_;
  std::mt19937_64 random_;
  Log log_;
  std::vector<Peer> peers_;
  Duration now_{};
  NodeRole role_ = NodeRole::recovering;
  std::uint64_t restart_count_ = 0;
  std::uint64_t round_ = 1;

  std::optional<RecoveryTarget> recovery_target_;
  bool is_recovery_forced_ = false;
  /// A commit index that some leader had after this node's recovery.
  std::optional<LogIndex> catch_up_index_;

  /// A follower's time to campaign, or the end of a candidate's first timeout.
  std::optional<Duration> election_deadline_;
  Duration resigned_until_{};
  std::optional<Duration> term_adopted_at_;
  std::optional<Subscription> subscription_;
  std::uint64_t request_count_ = 0;
};

}  // namespace ras::raft
