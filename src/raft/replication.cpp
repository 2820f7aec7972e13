#include <array>

#include "raft/consensus.hpp"
#include "raft/raft_parameters.hpp"

namespace ras::raft {

void Consensus::subscribe_to(std::optional<PeerId> source, bool is_supported) {
  if (!source) {
    subscription_.reset();
  } else if (!subscription_ || subscription_->source != *source ||
             subscription_->is_supported != is_supported) {
    subscription_ = {*source, is_supported, {++request_count_, log_.get_last()}};
  }
}

void Consensus::ignore_peer(PeerId peer) {
  // Out of contact, it is no longer followed, and cannot keep its majority.
  peers_[peer] = {.history_id = peers_[peer].history_id, .has_invalid_log = true};
}

void Consensus::handle_segment(PeerId peer, LogSegment segment) {
  if (is_ignored(peers_[peer])) {
    return;
  }
  if (std::ranges::any_of(segment.entries, [&](const SegmentEntry& entry) {
        return !entry.payload.empty() && !is_payload_valid_(entry.payload);
      })) {
    return ignore_peer(peer);
  }
  observe_term(segment.term);
  if (!subscription_ || subscription_->source != peer || subscription_->is_refused ||
      subscription_->request.id != segment.request_id) {
    return;
  }
  // Unless the source leads, only a better log may overwrite this one.
  if (!is_following() && segment.source_last <= log_.get_last()) {
    subscription_.reset();
    return;
  }
  if (log_.contradicts_commit(segment)) {
    subscription_->is_refused = true;
    return;
  }
  if (may_hide_conflict(segment)) {
    log_.request_store_copy();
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
    // Such a peer follows no one, and so checks that each segment is of a better log.
    const bool is_catching_up =
        peer.status.role == NodeRole::recovering || !peer.status.refuses_pre_vote;
    if (!request || !(is_own_follower || is_catching_up)) {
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
  for (PeerId peer = 0; peer < config_.peer_count; ++peer) {
    match_indices[peer] = is_excluded(peer) ? 0 : match_indices[peer];
  }
  std::ranges::sort(match_indices, std::greater());
  const LogIndex majority_index = match_indices[get_majority() - 1];
  // An entry of an earlier term can be on a majority and still be overwritten (Raft, figure 8).
  if (log_.find_term(majority_index) == get_term()) {
    log_.advance_commit_index(majority_index);
    catch_up_index_ = catch_up_index_.value_or(majority_index);
  }
}

void Consensus::advance_follower_commit() {
  if (!is_following() || peers_[subscription_->source].status.commit_index == 0) {
    return;
  }
  const LogIndex leader_commit_index = peers_[subscription_->source].status.commit_index;
  // Entries after match_index may be left over from another leader.
  log_.advance_commit_index(std::min(leader_commit_index, subscription_->match_index));
  catch_up_index_ = catch_up_index_.value_or(leader_commit_index);
  is_recovery_forced_ = false;
}

bool Consensus::is_connected_to_voter(PeerId peer) const {
  return count_peers([&](const Peer& voter) {
           return is_voter(voter) && (voter.status.connected_mask >> peer & 1U) != 0;
         }) > 0;
}

void Consensus::advance_exclusion() {
  using enum Exclusion::Phase;
  const Exclusion current = log_.get_last().exclusion;
  const Exclusion committed = log_.get_committed().exclusion;
  if (!has_committed_in_term()) {
    return;
  }
  if (committed != current) {
    // A faulty disk can keep the majority without the peer from storing the exclusion.
    if (committed.phase == none && current.phase == pending && current.peer < config_.peer_count &&
        is_voter(peers_[current.peer])) {
      log_.append_entry(get_term(), {}, Exclusion{});
    }
    return;
  }
  Exclusion next = current;
  if (current.phase == none) {
    is_recovery_forced_ = false;
    // With two peers absent, an exclusion would leave no majority if another failed on their
    // return. A peer that only the leader has lost may be needed for the next leader's majority.
    const auto voter_count = count_peers([&](const Peer& peer) {
      return is_voter(peer) && is_heard(peer, -config_.contact_timeout / 2);
    });
    for (PeerId peer = 0; peer < config_.peer_count; ++peer) {
      if (voter_count + 2 == config_.peer_count &&
          has_healthy_majority(!log_.has_disk_fault(now_)) && peer != config_.self &&
          !is_heard(peers_[peer]) && !is_connected_to_voter(peer) &&
          now_ >= peers_[peer].started_at + config_.contact_timeout) {
        next = {pending, static_cast<std::uint8_t>(peer)};
      }
    }
  } else if (current.peer == config_.self || current.peer >= config_.peer_count ||
             is_voter(peers_[current.peer]) || is_connected_to_voter(current.peer)) {
    next = current.phase == established ? Exclusion{pending, current.peer} : Exclusion{};
  } else {
    next.phase = established;
  }
  if (next != current) {
    log_.append_entry(get_term(), {}, next);
  }
}

void Consensus::advance_reads() {
  if (sent_read_ < requested_read_ && now_ >= next_read_at_) {
    sent_read_ = requested_read_;
    next_read_at_ = now_ + RaftParameters::min_read_interval;
  }
  const std::optional<PeerId> leader = find_leader();
  if (confirmed_read_ == indexed_read_ && indexed_read_ < sent_read_ && leader &&
      role_ != NodeRole::recovering) {
    // A majority that was still in this term after a read began shows that no later leader had
    // committed anything by then.
    std::array<ReadId, max_peer_count> echoes{};
    for (PeerId peer = 0; peer < config_.peer_count; ++peer) {
      echoes[peer] = is_voter(peers_[peer]) ? peers_[peer].status.echoed_read : 0;
    }
    echoes[config_.self] = sent_read_;
    const ReadId leader_echo = echoes[*leader];
    std::ranges::sort(echoes, std::greater());
    const ReadId read = std::min(leader_echo, echoes[get_majority() - 1]);
    const LogIndex index =
        (*leader == config_.self ? make_status(*leader) : peers_[*leader].status).commit_index;
    if (read > indexed_read_ && index != 0) {
      indexed_read_ = read;
      read_index_ = index;
    }
  }
  if (confirmed_read_ < indexed_read_ && log_.get_commit_index() >= read_index_) {
    confirmed_read_ = indexed_read_;
  }
}

}  // namespace ras::raft
