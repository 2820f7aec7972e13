#include "raft/consensus.hpp"

#include "base/errors.hpp"
#include "raft/raft_parameters.hpp"

namespace ras::raft {
namespace {}  // namespace

Consensus::Consensus(const Config& config, StoredState stored, PayloadValidator is_payload_valid)
    : config_(config),
      is_payload_valid_(is_payload_valid),
      random_(config.seed),
      log_(std::move(stored)),
      peers_(config.peer_count) {
  RAS_CHECK(config.self < config.peer_count && config.peer_count <= max_peer_count,
            "self is {} and peer_count is {}", config.self, config.peer_count);
  log_.drop_invalid_entries(is_payload_valid);
}

void Consensus::handle_peer_start(PeerId peer) {
  peers_[peer] = {.started_at = now_};
  ++restart_count_;
  ++round_;
  if (subscription_ && subscription_->source == peer) {
    subscription_.reset();
  }
}

void Consensus::handle_status(PeerId peer, const PeerStatus& status, Duration now) {
  peers_[peer].history_id = status.history_id;
  if (is_ignored(peers_[peer])) {
    peers_[peer].status = {};
    peers_[peer].heard_at.reset();
    return;
  }
  if (status.restart_count != peers_[peer].status.restart_count) {
    ++round_;
  }
  now_ = now;
  peers_[peer].status = status;
  peers_[peer].heard_at = now;
  observe_term(status.term);
}

void Consensus::observe_term(Term term) {
  if (term <= get_term()) {
    return;
  }
  log_.set_vote(term, std::nullopt);
  term_adopted_at_ = now_;
  if (role_ != NodeRole::recovering) {
    role_ = NodeRole::follower;
    election_deadline_.reset();
    subscription_.reset();
  }
}

std::optional<LogPosition> Consensus::propose(Bytes payload) {
  RAS_CHECK(!payload.empty() && payload.size() <= max_entry_size, "payload of {} bytes",
            payload.size());
  if (role_ != NodeRole::leader || log_.is_uncommitted_limit_reached() ||
      !is_payload_valid_(payload)) {
    return std::nullopt;
  }
  return log_.append_entry(get_term(), std::move(payload));
}

void Consensus::advance(Duration now) {
  now_ = now;
  update_replaceability();
  if (role_ == NodeRole::recovering) {
    advance_recovery();
  }
  if (role_ == NodeRole::candidate) {
    advance_candidate();
  }
  if (role_ == NodeRole::leader) {
    advance_leader_commit();
    advance_exclusion();
    check_leadership();
  }
  if (role_ == NodeRole::follower) {
    advance_follower();
    advance_follower_commit();
  }
  advance_reads();
  update_transfers();
}

PeerStatus Consensus::make_status(PeerId peer) const {
  const bool has_vote = log_.get_hard_state().voted_for == peer;
  PeerStatus status{.term = get_term(),
                    .role = role_,
                    .last = log_.get_last(),
                    .refuses_pre_vote = role_ != NodeRole::follower || is_following(),
                    .has_disk_fault = log_.has_disk_fault(now_),
                    .hears_recipient = is_heard(peers_[peer]),
                    .votes_for_recipient = has_vote,
                    .is_vote_durable = has_vote && log_.is_hard_state_durable(),
                    .restart_count = restart_count_,
                    .round = round_,
                    .echoed_round = peers_[peer].status.round,
                    .read = sent_read_,
                    .echoed_read = peers_[peer].status.read,
                    .has_slow_disk = log_.has_slow_disk(),
                    .history_id = log_.get_hard_state().history_id,
                    .can_lead = can_lead(),
                    .campaign_penalty = campaign_penalty_,
                    .stores_history_id = true};
  for (PeerId other = 0; other < config_.peer_count; ++other) {
    status.connected_mask |= is_participating(peers_[other]) ? 1U << other : 0;
  }
  if (role_ == NodeRole::leader && has_committed_in_term()) {
    status.commit_index = log_.get_commit_index();
  }
  if (subscription_ && subscription_->source == peer) {
    status.log_request = subscription_->request;
    if (is_following()) {
      status.match_index = std::min(subscription_->match_index, log_.get_durable_index());
    }
  }
  return status;
}

Duration Consensus::get_status_period(PeerId peer) const {
  const bool is_idle = is_following() && subscription_->source != peer;
  return is_idle ? RaftParameters::idle_status_period : RaftParameters::heartbeat_period;
}

Duration Consensus::get_deadline() const {
  // The other timeouts are checked at least once each heartbeat period.
  Duration deadline = log_.get_deadline();
  if (sent_read_ < requested_read_) {
    deadline = std::min(deadline, next_read_at_);
  }
  if (election_deadline_ && *election_deadline_ > now_) {
    deadline = std::min(deadline, *election_deadline_);
  }
  if (subscription_ && is_heard(peers_[subscription_->source])) {
    deadline =
        std::min(deadline, *peers_[subscription_->source].heard_at + config_.contact_timeout);
  }
  return deadline;
}

Status Consensus::get_status() const {
  const bool is_applied = log_.get_applied_index() == log_.get_commit_index();
  Status status{
      .role = role_,
      .term = get_term(),
      .leader = find_leader(),
      .is_ready_leader = role_ == NodeRole::leader && has_committed_in_term() && is_applied,
      .is_caught_up = catch_up_index_ && log_.get_applied_index() >= *catch_up_index_,
      .has_disk_fault = log_.has_disk_fault(now_),
      .last_index = log_.get_last().index,
      .commit_index = log_.get_commit_index(),
      .confirmed_read = confirmed_read_,
      .can_lead = can_lead(),
      .has_conflicting_log = has_conflicting_log(),
      .is_host_state_durable = log_.is_hard_state_durable(),
      .history_id = log_.get_hard_state().history_id,
      .may_name_history = may_name_history()};
  status.lacks_working_disks =
      status.leader && !has_healthy_majority(!status.has_disk_fault) &&
      (*status.leader == config_.self || !peers_[*status.leader].status.can_lead);
  for (PeerId peer = 0; peer < config_.peer_count; ++peer) {
    if (peer == config_.self || is_heard(peers_[peer], RaftParameters::reachability_grace)) {
      status.reachable_mask |= 1U << peer;
    }
  }
  return status;
}

}  // namespace ras::raft
