#pragma once

// Raft's rules, as functions of the newest PeerStatus of each peer.
//
// Safety with intact disks is Raft's: one durable vote in a term, for a log that is not behind;
// and a commit only at an entry of the leader's term that a majority holds durably.
//
// A node may also copy a better log from a peer that does not lead, and acknowledges none of it.
// That log has every entry whose commit counted this node, as the election rule already assumes.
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
//
// A peer that is down may hold the only other copy of a forgotten promise, so a recovery must wait
// for it, unless it is known to have been in no recent majority:
//  - Exclusion. The leader excludes one absent peer through the log, in the phases none, pending,
//    established, pending, none. It appends each once the one before has committed. A majority
//    keeps its size, but counts the peer only in the phase none. So every majority that counts the
//    peer again follows an entry that a majority without it holds, and a recovery whose best log
//    says established can leave the peer out. A first pending entry may also be withdrawn before it
//    commits, since no established one can have followed it.
//
// A term and an index identify an entry only within one history. Three rules keep two apart:
//  - A node ignores a peer with another HistoryId, and gives its log up if a majority has that ID.
//  - An override skips a random number of terms, so that it reuses none that an absent peer has.
//  - A node never overwrites a commit. It refuses the segment, and gives its log up once a majority
//    has committed without it, or its operator overrides.

#include <algorithm>
#include <random>

#include "raft/log.hpp"

namespace ras::raft {

/// An override skips between this many terms and twice as many.
inline constexpr Term min_skipped_term_count = 1'000'000;

class Consensus {
 public:
  Consensus(const Config& config, StoredState stored, PayloadValidator is_payload_valid);

  void handle_peer_start(PeerId peer);
  void handle_status(PeerId peer, const PeerStatus& status, Duration now);
  /// Until the peer restarts. Call it for a peer that has sent something invalid.
  void ignore_peer(PeerId peer);
  void handle_segment(PeerId peer, LogSegment segment);
  std::optional<LogPosition> propose(Bytes payload);
  ReadId request_read() { return requested_read_ = sent_read_ + 1; }
  void force_recovery() { is_recovery_forced_ = true; }
  void resign_leadership();
  void set_campaign_penalty(std::uint8_t penalty) { campaign_penalty_ = penalty; }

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
    Duration started_at{};
    /// Also from a status that was ignored.
    HistoryId history_id = unknown_history_id;
    /// It has sent an invalid payload since its start.
    bool has_invalid_log = false;
  };

  /// The log that a recovering node adopts.
  struct RecoveryTarget {
    PeerId source = 0;
    LogPosition position;
    /// It was chosen without a recovery quorum.
    bool is_forced = false;
  };

  /// The peer whose log this node is receiving.
  struct Subscription {
    PeerId source = 0;
    /// The source is this follower's leader or candidate. Otherwise it only has a better log.
    bool is_supported = false;
    LogRequest request;
    LogIndex match_index = 0;
    /// The source's log contradicts a commit, so its segments are ignored.
    bool is_refused = false;
  };

  Term get_term() const { return log_.get_hard_state().term; }
  std::uint32_t get_majority() const { return config_.peer_count / 2 + 1; }
  bool is_heard(const Peer& peer, Duration grace = {}) const {
    return peer.heard_at && now_ < *peer.heard_at + config_.contact_timeout + grace;
  }
  bool is_connected(const Peer& peer) const {
    return is_heard(peer) && peer.status.hears_recipient;
  }
  bool is_in_round(const Peer& peer) const { return peer.status.echoed_round == round_; }
  bool has_answered(const Peer& peer) const { return is_heard(peer) && is_in_round(peer); }
  bool is_participating(const Peer& peer) const {
    return is_connected(peer) && peer.status.role != NodeRole::recovering;
  }
  /// Whether the peer can vote or acknowledge in this node's term.
  bool is_voter(const Peer& peer) const {
    return is_participating(peer) && peer.status.term == get_term();
  }
  /// The node's own element of peers_ is never heard, so no predicate holds for it.
  template <typename Predicate>
  std::uint32_t count_peers(Predicate predicate) const {
    return static_cast<std::uint32_t>(std::ranges::count_if(peers_, predicate));
  }
  /// Whether a majority, without the excluded peer, satisfies the predicate.
  template <typename Predicate>
  bool has_majority(Predicate predicate, bool counts_self = true) const {
    std::uint32_t count = 0;
    for (PeerId peer = 0; peer < config_.peer_count; ++peer) {
      count += !is_excluded(peer) && (peer == config_.self ? counts_self : predicate(peers_[peer]));
    }
    return count >= get_majority();
  }
  bool is_excluded(PeerId peer) const {
    return log_.get_last().exclusion.excludes(peer) && !is_recovery_forced_;
  }
  bool is_following() const { return subscription_ && subscription_->is_supported; }
  void observe_term(Term term);

  // recovery.cpp
  void advance_recovery();
  bool has_recovery_quorum() const;
  bool may_force_recovery() const;
  void finish_recovery();

  // history_conflict.cpp
  bool is_foreign(const Peer& peer) const;
  bool is_ignored(const Peer& peer) const { return peer.has_invalid_log || is_foreign(peer); }
  /// Whether the peers that are heard have more than one HistoryId.
  bool is_history_ambiguous() const;
  bool may_name_history() const;
  bool may_hide_conflict(const LogSegment& segment) const;
  bool has_conflicting_log() const;

  // election.cpp
  void advance_follower();
  void advance_candidate();
  void check_leadership();
  void grant_vote();
  std::optional<PeerId> find_leader() const;
  /// The leader, or else the live candidate that has this node's vote.
  std::optional<PeerId> find_supported_peer() const;
  bool has_pre_vote_majority() const;
  /// The peer whose log this node needs in order to be elected, if that peer cannot lead.
  std::optional<PeerId> find_catch_up_source() const;
  /// Whether the peers with working disks are a majority, with or without this node.
  bool has_healthy_majority(bool counts_self) const;
  /// See Status::can_lead.
  bool can_lead() const;
  void update_replaceability();
  /// The delay lets a fault of all disks reach every status.
  bool should_yield() const {
    return replaceable_since_ && now_ >= *replaceable_since_ + config_.contact_timeout;
  }
  /// Followers campaign in order of fitness, this far apart: more than a round trip, so that each
  /// hears of its predecessor's campaign and no vote is split.
  Duration get_campaign_spacing() const { return config_.contact_timeout / 3; }
  Duration draw_campaign_delay();
  Duration draw_duration(Duration limit);

  // replication.cpp
  void subscribe_to(std::optional<PeerId> source, bool is_supported);
  void update_transfers();
  void advance_leader_commit();
  void advance_follower_commit();
  bool has_committed_in_term() const;
  void advance_exclusion();
  bool is_connected_to_voter(PeerId peer) const;
  void advance_reads();

  Config config_;
  PayloadValidator is_payload_valid_;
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

  ReadId requested_read_ = 0;
  ReadId sent_read_ = 0;
  /// Reads that arrive before this time share one ID, so that no load floods the peers.
  Duration next_read_at_{};
  /// The read that awaits the commit of read_index_, and the latest that no longer does.
  ReadId indexed_read_ = 0;
  LogIndex read_index_ = 0;
  ReadId confirmed_read_ = 0;

  /// A follower's time to campaign, or the end of a candidate's first timeout.
  std::optional<Duration> election_deadline_;
  /// This node's campaigns since it last knew a leader.
  std::uint32_t failed_campaign_count_ = 0;
  Duration resigned_until_{};
  std::uint8_t campaign_penalty_ = 0;
  /// Since when this node has lacked a majority with working disks, while a peer has had one.
  std::optional<Duration> replaceable_since_;
  std::optional<Duration> term_adopted_at_;
  std::optional<Subscription> subscription_;
  std::uint64_t request_count_ = 0;
};

}  // namespace ras::raft
