#include "tests/raft/test_cluster.hpp"

#include <gtest/gtest.h>

#include <cstring>

#include "base/codec.hpp"
#include "scheme/protocol/messages.hpp"

namespace ras::raft {

TestCluster::TestCluster(const Config& config, const NetworkConditions& conditions)
    : config_(config),
      conditions_(conditions),
      random_(config.seed),
      members_(config.peer_count),
      outstanding_writes_(config.peer_count) {
  std::uniform_int_distribution delay_us(conditions.min_delay.count(),
                                         conditions.max_delay.count());
  for (auto& recipients : delays_) {
    for (auto& planes : recipients) {
      std::ranges::generate(planes, [&] { return Duration(delay_us(random_)); });
    }
  }
  for (PeerId peer = 0; peer < config.peer_count; ++peer) {
    restart(peer);
  }
}

bool TestCluster::draw_chance(double probability) {
  return std::bernoulli_distribution(probability)(random_);
}

void TestCluster::kill(PeerId peer) {
  Member& member = members_[peer];
  if (outstanding_writes_[peer] && draw_chance(0.5)) {
    apply_write(member.disk, *outstanding_writes_[peer]);
  }
  outstanding_writes_[peer].reset();
  member.node.reset();
  member.applied.clear();
  member.is_paused = false;
  ++member.start_count;
}

void TestCluster::restart(PeerId peer) {
  kill(peer);
  Config config = config_;
  config.self = peer;
  config.seed = random_();
  members_[peer].reads.clear();
  members_[peer].node.emplace(config, members_[peer].disk, now_, members_[peer].is_payload_valid);
}

void TestCluster::isolate(PeerId peer) {
  for (Member& member : members_) {
    member.blocked_mask |= 1U << peer;
  }
  members_[peer].blocked_mask = ~0U;
}

void TestCluster::heal() {
  for (Member& member : members_) {
    member.blocked_mask = 0;
    member.is_disk_full = false;
    member.is_paused = false;
    member.write_time = 2ms;
  }
}

void TestCluster::schedule(PeerId peer, TimePoint time, std::function<void()> action) {
  actions_.emplace(time, std::pair(peer, std::move(action)));
}

void TestCluster::send_packet(PeerId sender, const PeerBytes& packet) {
  EXPECT_LE(packet.bytes.size(), PeerPacket::max_payload_size);
  sent_bytes_ += packet.bytes.size();
  if ((members_[sender].blocked_mask >> packet.peer & 1) != 0) {
    return;
  }
  const auto deliver = [this, sender, packet] {
    if (std::optional<Node>& node = members_[packet.peer].node) {
      EXPECT_TRUE(node->handle_packet(sender, packet.bytes, now_));
    }
  };
  for (const Duration delay : delays_[sender][packet.peer]) {
    if (!draw_chance(conditions_.loss_probability)) {
      schedule(packet.peer, now_ + delay - Duration(random_() % 1000), deliver);
    }
  }
  if (draw_chance(conditions_.replay_probability)) {
    schedule(packet.peer, now_ + Duration(random_() % 10'000'000), deliver);
  }
}

void TestCluster::start_write(PeerId peer, WriteRequest request) {
  Member& member = members_[peer];
  EXPECT_FALSE(outstanding_writes_[peer]);
  if (request.keeps_copy || request.invalid_entry_index) {
    member.copies.push_back(member.disk);
  }
  outstanding_writes_[peer] = std::move(request);
  schedule(peer, now_ + member.write_time, [this, peer, &member, start = member.start_count] {
    if (start != member.start_count) {
      return;
    }
    if (!member.is_disk_full || draw_chance(0.1)) {
      apply_write(member.disk, *outstanding_writes_[peer]);
    }
    outstanding_writes_[peer].reset();
    member.node->handle_write_result(!member.is_disk_full, now_);
  });
}

void TestCluster::check_applied(PeerId peer, std::size_t first_index) {
  const std::vector<Bytes>& applied = members_[peer].applied;
  for (std::size_t index = first_index; index < applied.size(); ++index) {
    if (index == committed_.size()) {
      committed_.push_back(applied[index]);
    }
    ASSERT_TRUE(applied[index] == committed_[index]) << "node " << peer << ", payload " << index;
  }
}

void TestCluster::process_output(PeerId peer) {
  Member& member = members_[peer];
  Output output = member.node->take_output(now_);
  for (const PeerBytes& packet : output.packets) {
    send_packet(peer, packet);
  }
  if (output.write) {
    start_write(peer, std::move(*output.write));
  }
  const std::size_t first_new_index = output.snapshot_to_install ? 0 : member.applied.size();
  if (output.snapshot_to_install) {
    member.applied = decode<std::vector<Bytes>>(*output.snapshot_to_install->data).value();
    ++member.installed_snapshot_count;
  }
  for (const Entry& entry : output.committed_entries) {
    member.applied.push_back(*entry.payload);
  }
  check_applied(peer, first_new_index);
  while (!member.reads.empty() && member.reads.begin()->first <= get_status(peer).confirmed_read) {
    EXPECT_GE(member.applied.size(), member.reads.extract(member.reads.begin()).mapped());
  }
  if (output.due_snapshot_index) {
    member.node->save_snapshot(*output.due_snapshot_index, encode(member.applied));
  }
  member.messages.insert(member.messages.end(), output.messages.begin(), output.messages.end());
  if (const Status status = get_status(peer); status.role == NodeRole::leader) {
    EXPECT_EQ(leaders_.try_emplace(status.term, peer).first->second, peer) << status.term;
  }
}

bool TestCluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint end = now_ + timeout;
  while (!condition()) {
    TimePoint next_time = actions_.empty() ? no_deadline : actions_.begin()->first;
    std::optional<PeerId> due_peer;
    for (PeerId peer = 0; peer < config_.peer_count; ++peer) {
      const Member& member = members_[peer];
      if (member.node && !member.is_paused && member.node->get_deadline() < next_time) {
        next_time = member.node->get_deadline();
        due_peer = peer;
      }
    }
    now_ = std::clamp(next_time, now_, end);
    if (next_time > end || testing::Test::HasFailure()) {
      return false;
    }
    if (due_peer) {
      process_output(*due_peer);
      continue;
    }
    auto [peer, action] = std::move(actions_.extract(actions_.begin()).mapped());
    if (members_[peer].is_paused) {
      schedule(peer, now_ + 500ms, std::move(action));
    } else {
      action();
    }
  }
  return true;
}

void TestCluster::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

std::optional<PeerId> TestCluster::find_leader() const {
  std::optional<PeerId> leader;
  for (PeerId peer = 0; peer < config_.peer_count; ++peer) {
    if (members_[peer].node && get_status(peer).is_ready_leader &&
        (!leader || get_status(peer).term > get_status(*leader).term)) {
      leader = peer;
    }
  }
  return leader;
}

PeerId TestCluster::wait_for_leader() {
  const auto has_converged = [&] {
    const std::optional<PeerId> leader = find_leader();
    return leader && std::ranges::all_of(members_, [&](const Member& member) {
             return !member.node || (member.node->get_status().is_caught_up &&
                                     member.node->get_status().leader == leader &&
                                     member.applied.size() == committed_.size());
           });
  };
  EXPECT_TRUE(run_until(has_converged, 20s));
  return find_leader().value_or(0);
}

bool TestCluster::propose(PeerId peer, std::size_t size) {
  Bytes payload(size);
  ++proposal_count_;
  std::memcpy(payload.data(), &proposal_count_, sizeof proposal_count_);
  return members_[peer].node->propose(std::move(payload)).has_value();
}

bool TestCluster::commit(PeerId peer, std::size_t size, Duration timeout) {
  const auto is_applied = [&] {
    const std::vector<Bytes>& applied = members_[peer].applied;
    return !applied.empty() &&
           std::memcmp(applied.back().data(), &proposal_count_, sizeof proposal_count_) == 0;
  };
  return propose(peer, size) && run_until(is_applied, timeout);
}

}  // namespace ras::raft
