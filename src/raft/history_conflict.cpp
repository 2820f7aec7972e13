// Consensus: logs of different histories.

#include <set>

#include "raft/consensus.hpp"

namespace ras::raft {

bool Consensus::is_foreign(const Peer& peer) const {
  const HistoryId own_id = log_.get_hard_state().history_id;
  return own_id != unknown_history_id && peer.history_id != unknown_history_id &&
         peer.history_id != own_id;
}

bool Consensus::is_history_ambiguous() const {
  std::set<HistoryId> history_ids;
  for (const Peer& peer : peers_) {
    if (is_heard(peer) && peer.history_id != unknown_history_id) {
      history_ids.insert(peer.history_id);
    }
  }
  return history_ids.size() > 1;
}

bool Consensus::may_name_history() const {
  return log_.get_hard_state().history_id == unknown_history_id &&
         count_peers([&](const Peer& peer) {
           return is_heard(peer) && peer.status.stores_history_id &&
                  peer.history_id == unknown_history_id;
         }) + 1 ==
             config_.peer_count;
}

bool Consensus::may_hide_conflict(const LogSegment& segment) const {
  // A snapshot does not show whether an override since this log's last entry has kept its commits.
  const LogPosition last = log_.get_last();
  return segment.snapshot && last.index != 0 &&
         segment.previous.term >= last.term + min_skipped_term_count;
}

bool Consensus::has_conflicting_log() const {
  const bool has_refused_source = subscription_ && subscription_->is_refused &&
                                  (is_following() || role_ == NodeRole::recovering);
  if (has_refused_source && is_recovery_forced_) {
    return true;
  }
  return std::ranges::any_of(peers_, [&](const Peer& peer) {
    if (!is_foreign(peer)) {
      return has_refused_source && is_voter(peer) && peer.status.commit_index != 0;
    }
    const auto has_same_history = [&](const Peer& other) {
      return other.history_id == peer.history_id;
    };
    return peer.history_id != released_history_id &&
           count_peers(has_same_history) >= get_majority();
  });
}

}  // namespace ras::raft
