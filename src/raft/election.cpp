#include "raft/consensus.hpp"
#include "raft/raft_parameters.hpp"

namespace ras::raft {
namespace {

/// One campaign often fails while the others recover, so the backoff starts with the second. It
/// grows until this many have failed.
constexpr std::uint32_t max_backoff_count = 4;

/// The node with the highest value campaigns first.
auto get_fitness(const PeerStatus& status, PeerId peer) {
  return std::tuple(!status.has_disk_fault, status.can_lead, -status.campaign_penalty, status.last,
                    ~peer);
}

}  // namespace

std::optional<PeerId> Consensus::find_leader() const {
  if (role_ == NodeRole::leader) {
    return config_.self;
  }
  for (PeerId peer = 0; peer < config_.peer_count; ++peer) {
    if (peers_[peer].status.role == NodeRole::leader && is_voter(peers_[peer])) {
      return peer;
    }
  }
  return std::nullopt;
}

std::optional<PeerId> Consensus::find_supported_peer() const {
  if (const std::optional<PeerId> leader = find_leader()) {
    return leader;
  }
  const std::optional<PeerId> candidate = log_.get_hard_state().voted_for;
  if (candidate && *candidate < config_.peer_count && is_voter(peers_[*candidate]) &&
      peers_[*candidate].status.role == NodeRole::candidate) {
    return candidate;
  }
  return std::nullopt;
}

void Consensus::grant_vote() {
  for (PeerId peer = 0; peer < config_.peer_count && !log_.get_hard_state().voted_for; ++peer) {
    const PeerStatus& status = peers_[peer].status;
    if (status.role == NodeRole::candidate && status.term == get_term() &&
        status.last >= log_.get_last()) {
      log_.set_vote(get_term(), peer);
    }
  }
}

bool Consensus::has_pre_vote_majority() const {
  return has_majority([&](const Peer& peer) {
    return is_voter(peer) && !peer.status.refuses_pre_vote && peer.status.last <= log_.get_last();
  });
}

std::optional<PeerId> Consensus::find_catch_up_source() const {
  const auto is_leaderless = [&](const Peer& peer) {
    return is_voter(peer) && !peer.status.refuses_pre_vote;
  };
  if (!has_majority(is_leaderless) || has_pre_vote_majority()) {
    return std::nullopt;
  }
  const auto best = std::ranges::max_element(peers_, {}, [&](const Peer& peer) {
    return std::tuple(is_leaderless(peer), peer.status.last, peer.status.can_lead);
  });
  return best->status.can_lead ? std::nullopt : std::optional<PeerId>(best - peers_.begin());
}

Duration Consensus::draw_duration(Duration limit) {
  return Duration(random_() % static_cast<std::uint64_t>(limit.count()));
}

Duration Consensus::draw_campaign_delay() {
  const auto own_fitness = get_fitness(make_status(config_.self), config_.self);
  std::uint32_t rank = now_ < resigned_until_ ? config_.peer_count : 0;
  for (PeerId peer = 0; peer < config_.peer_count; ++peer) {
    if (is_voter(peers_[peer]) && get_fitness(peers_[peer].status, peer) > own_fitness) {
      ++rank;
    }
  }
  // Two nodes that do not hear each other can have the same rank. A voter refuses pre-votes until
  // its candidate has given up, so both would start again together, and split every vote.
  const Duration backoff =
      2 * (std::clamp(failed_campaign_count_, 1U, max_backoff_count) - 1) * get_campaign_spacing();
  return rank * get_campaign_spacing() + 1us +
         draw_duration(RaftParameters::campaign_jitter + backoff);
}

void Consensus::advance_follower() {
  grant_vote();
  if (find_leader()) {
    failed_campaign_count_ = 0;
  }
  // A voter requests the candidate's log at once, which saves the new leader a round trip.
  const std::optional<PeerId> supported = find_supported_peer();
  subscribe_to(supported ? supported : find_catch_up_source(), supported.has_value());
  if (supported || !has_pre_vote_majority()) {
    election_deadline_.reset();
  } else if (!election_deadline_) {
    // News of a term can overtake its candidate's own status, by way of a third node. Two nodes
    // that campaign on such news depose each other for ever.
    const Duration earliest = term_adopted_at_ ? *term_adopted_at_ + get_campaign_spacing() : now_;
    election_deadline_ = std::max(now_, earliest) + draw_campaign_delay();
  } else if (now_ >= *election_deadline_) {
    log_.set_vote(get_term() + 1, config_.self);
    role_ = NodeRole::candidate;
    ++failed_campaign_count_;
    const Duration vote_timeout = 2 * get_campaign_spacing();
    election_deadline_ = now_ + vote_timeout + draw_duration(vote_timeout);
  }
}

void Consensus::advance_candidate() {
  const auto has_voted = [&](const Peer& peer) {
    return is_voter(peer) && peer.status.votes_for_recipient;
  };
  const bool has_durable_votes = has_majority([&](const Peer& peer) {
    return has_voted(peer) && peer.status.is_vote_durable && is_in_round(peer);
  });
  if (log_.is_hard_state_durable() && has_durable_votes) {
    role_ = NodeRole::leader;
    failed_campaign_count_ = 0;
    election_deadline_.reset();
    log_.append_entry(get_term(), {});
    return;
  }
  // A candidate that lacks only a faulty disk must give way to one that can win. While the other
  // disks are as slow, a new term would only add another write.
  const bool awaits_faulty_voter =
      log_.is_hard_state_durable() && !has_majority([&](const Peer& peer) {
        return has_voted(peer) && (peer.status.is_vote_durable || !peer.status.has_disk_fault);
      });
  const bool awaits_disks =
      has_majority(has_voted) && !should_yield() &&
      !(has_durable_votes && log_.has_disk_fault(now_) && has_healthy_majority(false)) &&
      !(awaits_faulty_voter && has_healthy_majority(true));
  if (find_leader() ||
      now_ >= *election_deadline_ + (awaits_disks ? RaftParameters::vote_durability_timeout : 0s)) {
    role_ = NodeRole::follower;
    election_deadline_.reset();
  }
}

bool Consensus::has_healthy_majority(bool counts_self) const {
  return has_majority(
      [&](const Peer& peer) { return is_voter(peer) && !peer.status.has_disk_fault; }, counts_self);
}

bool Consensus::can_lead() const {
  return role_ != NodeRole::recovering && !log_.has_disk_fault(now_) &&
         has_majority([&](const Peer& peer) {
           return is_participating(peer) && !peer.status.has_disk_fault;
         });
}

void Consensus::update_replaceability() {
  const bool is_replaceable =
      !has_healthy_majority(!log_.has_disk_fault(now_)) &&
      count_peers([&](const Peer& peer) { return is_voter(peer) && peer.status.can_lead; }) > 0;
  replaceable_since_ =
      is_replaceable ? std::optional(replaceable_since_.value_or(now_)) : std::nullopt;
}

void Consensus::resign_leadership() {
  if (role_ == NodeRole::leader) {
    role_ = NodeRole::follower;
    resigned_until_ = now_ + RaftParameters::resignation_time;
  }
}

void Consensus::check_leadership() {
  const bool has_quorum = has_majority([&](const Peer& peer) { return is_voter(peer); });
  // Followers commit without the leader's disk, so it resigns only if they can replace it. They
  // must have stored what it has not: in a stall of all disks its write is only the first overdue.
  const bool is_behind_followers = log_.get_durable_index() < log_.get_commit_index();
  // An election on disks that are nearly as slow would cost seconds, and gain nothing.
  const bool has_fast_majority = has_majority(
      [&](const Peer& peer) {
        return is_voter(peer) && !peer.status.has_disk_fault && !peer.status.has_slow_disk;
      },
      false);
  if (!has_quorum || (log_.has_disk_fault(now_) && is_behind_followers && has_fast_majority)) {
    role_ = NodeRole::follower;
  }
  if (should_yield()) {
    resign_leadership();
  }
}

}  // namespace ras::raft
