#include <array>

#include "raft/consensus.hpp"

namespace ras::raft {

void Consensus::subscribe_to(std::optional<PeerId> source) {
  if (!source) {
    subscription_.reset();
  } else if (!subscription_ || subscription_->source != *source) {
    subscription_ = {*source, {++request_count_, log_.get_last()}};
  }
}

void Consensus::handle_segment(PeerId peer, LogSegment segment) {
  observe_term(segment.term);
  if (!subscription_ || subscription_->source != peer ||
      subscription_->request.id != segment.request_id) {
    return;
  }
  // A recovering node's source need not be a leader, so only a better log may overwrite its own.
  if (role_ == NodeRole::recovering && segment.source_last <= log_.get_last()) {
    subscription_.reset();
    return;
  }
  const LogPosition previous = segment.previous;
  if (const std::optional<LogIndex> match_index = log_.merge_segment(std::move(segment))) {
    subscription_->match_index = *match_index;
  } else {
    subscription_->request = {++request_count_,
                              log_.find_possible_match(previous).value_or(LogPosition{})};
  }
}

void Consensus::update_transfers() {
  for (Peer& peer : peers_) {
    const std::optional<LogRequest>& request = peer.status.log_request;
    const bool is_own_follower = role_ == NodeRole::leader && peer.status.term == get_term();
    if (!request || !(is_own_follower || peer.status.role == NodeRole::recovering)) {
      peer.transfer.reset();
    } else if (!peer.transfer || peer.transfer->request_id != request->id) {
      const std::optional<LogPosition> match = log_.find_possible_match(request->position);
      peer.transfer = {request->id, match ? std::optional(match->index) : std::nullopt};
    }
  }
}

std::optional<std::uint64_t> Consensus::get_served_request(PeerId peer) const {
  const std::optional<Transfer>& transfer = peers_[peer].transfer;
  return transfer ? std::optional(transfer->request_id) : std::nullopt;
}

std::optional<LogSegment> Consensus::take_segment(PeerId peer) {
  std::optional<Transfer>& transfer = peers_[peer].transfer;
  if (!transfer || !is_heard(peers_[peer]) ||
      (transfer->is_started && transfer->previous_index == log_.get_last().index)) {
    return std::nullopt;
  }
  LogSegment segment = log_.make_segment(transfer->previous_index);
  segment.request_id = transfer->request_id;
  transfer->previous_index = segment.previous.index + segment.entries.size();
  transfer->is_started = true;
  return segment;
}

bool Consensus::has_committed_in_term() const {
  return log_.find_term(log_.get_commit_index()) == get_term();
}

void Consensus::advance_leader_commit() {
  std::array<LogIndex, max_peer_count> match_indices{};
  for (PeerId peer = 0; peer < config_.peer_count; ++peer) {
    if (peers_[peer].status.term == get_term() && is_in_round(peers_[peer])) {
      match_indices[peer] = peers_[peer].status.match_index;
    }
  }
  match_indices[config_.self] = log_.get_durable_index();
  std::ranges::sort(match_indices, std::greater());
  const LogIndex majority_index = match_indices[get_majority() - 1];
  // An entry of an earlier term can be on a majority and still be overwritten (Raft, figure 8).
  if (log_.find_term(majority_index) == get_term()) {
    log_.advance_commit_index(majority_index);
    catch_up_index_ = catch_up_index_.value_or(majority_index);
  }
}

void Consensus::advance_follower_commit() {
  if (!subscription_ || peers_[subscription_->source].status.commit_index == 0) {
    return;
  }
  const LogIndex leader_commit_index = peers_[subscription_->source].status.commit_index;
  // Entries after match_index may be left over from another leader.
  log_.advance_commit_index(std::min(leader_commit_index, subscription_->match_index));
  catch_up_index_ = catch_up_index_.value_or(leader_commit_index);
}

}  // namespace ras::raft
