#include "raft/consensus.hpp"
#include "raft/raft_parameters.hpp"

namespace ras::raft {
namespace {}  // namespace

bool Consensus::has_recovery_quorum() const {
  LogPosition best = log_.get_last();
  for (const Peer& peer : peers_) {
    best = has_answered(peer) ? std::max(best, peer.status.last) : best;
  }
  std::uint32_t unanswered_count = 0;
  std::uint32_t recovering_count = 1;
  for (PeerId id = 0; id < config_.peer_count; ++id) {
    const Peer& peer = peers_[id];
    // An excluded peer that runs is still heard: after too many rollbacks its log may be the best.
    const bool is_omitted = best.exclusion.phase == Exclusion::Phase::established &&
                            best.exclusion.peer == id && !is_connected(peer) &&
                            now_ >= config_.contact_timeout;
    if (id != config_.self && !is_omitted) {
      unanswered_count += !has_answered(peer);
      recovering_count += has_answered(peer) && peer.status.role == NodeRole::recovering;
    }
  }
  return unanswered_count == 0 || unanswered_count + recovering_count < get_majority();
}

bool Consensus::may_force_recovery() const {
  return is_recovery_forced_ && now_ >= RaftParameters::min_forced_recovery_time &&
         count_peers([&](const Peer& peer) { return has_answered(peer); }) ==
             count_peers([&](const Peer& peer) { return is_connected(peer); });
}

void Consensus::advance_recovery() {
  if (recovery_target_ && log_.get_last() < recovery_target_->position) {
    const Peer& source = peers_[recovery_target_->source];
    if (!is_connected(source) || source.status.last < recovery_target_->position) {
      recovery_target_.reset();
      ++round_;
    }
  }
  // A faulty disk prolongs the recovery, during which the host still needs the latest entries.
  const bool awaits_faulty_disk =
      recovery_target_ && log_.get_last() >= recovery_target_->position && log_.has_write_failed();
  if ((!recovery_target_ || awaits_faulty_disk) && !is_history_ambiguous() &&
      (has_recovery_quorum() || may_force_recovery())) {
    // The target is fixed, or a busy leader's log would stay ahead for ever.
    recovery_target_ = {config_.self, log_.get_last()};
    for (PeerId peer = 0; peer < config_.peer_count; ++peer) {
      if (has_answered(peers_[peer]) && peers_[peer].status.last > recovery_target_->position) {
        recovery_target_ = {peer, peers_[peer].status.last};
      }
    }
    recovery_target_->is_forced = !has_recovery_quorum();
  }
  const bool is_behind = recovery_target_ && log_.get_last() < recovery_target_->position;
  subscribe_to(is_behind ? std::optional(recovery_target_->source) : std::nullopt, false);
  if (recovery_target_ && !is_behind && log_.get_durable_index() == log_.get_last().index) {
    finish_recovery();
  }
}

void Consensus::finish_recovery() {
  if (recovery_target_->is_forced) {
    observe_term(get_term() + min_skipped_term_count + random_() % min_skipped_term_count);
  }
  if (log_.get_hard_state().history_id == released_history_id) {
    log_.set_history_id(unknown_history_id);
  }
  // The node may have voted in this term and forgotten it. A vote for itself is an abstention.
  log_.set_vote(get_term(), log_.get_hard_state().voted_for.value_or(config_.self));
  role_ = NodeRole::follower;
}

}  // namespace ras::raft
