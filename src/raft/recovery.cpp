#include "raft/consensus.hpp"

namespace ras::raft {
namespace {

/// An override waits this long after the start, so that every reachable peer has answered.
constexpr Duration min_forced_recovery_time = 1500ms;

}  // namespace

bool Consensus::has_recovery_quorum() const {
  const auto has_answered = [&](const Peer& peer) { return is_heard(peer) && is_in_round(peer); };
  const std::uint32_t answer_count = count_peers(has_answered);
  const std::uint32_t recovered_count = count_peers([&](const Peer& peer) {
    return has_answered(peer) && peer.status.role != NodeRole::recovering;
  });
  if (answer_count == config_.peer_count - 1 ||
      recovered_count > config_.peer_count - get_majority()) {
    return true;
  }
  return is_recovery_forced_ && now_ >= min_forced_recovery_time &&
         answer_count == count_peers([&](const Peer& peer) { return is_connected(peer); });
}

void Consensus::advance_recovery() {
  if (recovery_target_ && log_.get_last() < recovery_target_->position) {
    const Peer& source = peers_[recovery_target_->source];
    if (!is_connected(source) || source.status.last < recovery_target_->position) {
      recovery_target_.reset();
      ++round_;
    }
  }
  if (!recovery_target_ && has_recovery_quorum()) {
    // The target is fixed, or a busy leader's log would stay ahead for ever.
    recovery_target_ = {config_.self, log_.get_last()};
    for (PeerId peer = 0; peer < config_.peer_count; ++peer) {
      if (is_heard(peers_[peer]) && is_in_round(peers_[peer]) &&
          peers_[peer].status.last > recovery_target_->position) {
        recovery_target_ = {peer, peers_[peer].status.last};
      }
    }
  }
  const bool is_behind = recovery_target_ && log_.get_last() < recovery_target_->position;
  subscribe_to(is_behind ? std::optional(recovery_target_->source) : std::nullopt);
  if (recovery_target_ && !is_behind && log_.get_durable_index() == log_.get_last().index) {
    // The node may have voted in this term and forgotten it. A vote for itself is an abstention.
    log_.set_hard_state({get_term(), log_.get_hard_state().voted_for.value_or(config_.self)});
    role_ = NodeRole::follower;
  }
}

}  // namespace ras::raft
