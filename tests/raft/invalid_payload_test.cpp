#include <gtest/gtest.h>

#include "tests/raft/test_cluster.hpp"

namespace ras::raft {
namespace {

constexpr PeerId node_count = 5;
/// TestCluster's other payloads have 8 bytes.
constexpr std::size_t invalid_size = 9;

bool has_valid_size(ByteView payload) {
  return payload.size() != invalid_size;
}

bool has_invalid_entry(const StoredState& disk) {
  return std::ranges::any_of(disk.entries,
                             [](const Entry& entry) { return !has_valid_size(*entry.payload); });
}

void restart_with_validator(TestCluster& cluster, PeerId peer) {
  cluster[peer].is_payload_valid = has_valid_size;
  cluster.restart(peer);
}

TEST(InvalidPayload, LeaderDoesNotAppendIt) {
  TestCluster cluster({.peer_count = 1});
  restart_with_validator(cluster, 0);
  EXPECT_FALSE(cluster.propose(cluster.wait_for_leader(), invalid_size));
  EXPECT_TRUE(cluster.commit(0));
}

TEST(InvalidPayload, FollowersStoreNoneAndReplaceTheLeaderThatSendsIt) {
  TestCluster cluster({.peer_count = node_count});
  const PeerId faulty = cluster.wait_for_leader();
  for (PeerId peer = 0; peer < node_count; ++peer) {
    if (peer != faulty) {
      restart_with_validator(cluster, peer);
      cluster.run_for(2s);
    }
  }
  ASSERT_TRUE(cluster.commit(faulty));
  ASSERT_TRUE(cluster.propose(faulty, invalid_size));
  ASSERT_TRUE(
      cluster.run_until([&] { return cluster.find_leader().value_or(faulty) != faulty; }, 3s));
  ASSERT_TRUE(cluster.commit(*cluster.find_leader()));
  for (PeerId peer = 0; peer < node_count; ++peer) {
    EXPECT_TRUE(peer == faulty || !has_invalid_entry(cluster[peer].disk)) << peer;
  }

  restart_with_validator(cluster, faulty);
  ASSERT_TRUE(cluster.commit(cluster.wait_for_leader()));
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_committed().size(), 3);
  EXPECT_EQ(cluster[faulty].applied, cluster.get_committed());
}

TEST(InvalidPayload, HolderKeepsACopyAndGetsTheCommitsFromItsPeers) {
  TestCluster cluster({.peer_count = node_count});
  for (int count = 0; count < 4; ++count) {
    ASSERT_TRUE(cluster.commit(cluster.wait_for_leader()));
  }
  cluster.run_for(1s);
  const PeerId holder = (cluster.wait_for_leader() + 1) % node_count;
  cluster.kill(holder);
  std::vector<Entry>& entries = cluster[holder].disk.entries;
  entries.at(entries.size() - 3).payload = share_bytes(Bytes(invalid_size));
  restart_with_validator(cluster, holder);
  ASSERT_TRUE(cluster.commit(cluster.wait_for_leader()));
  cluster.run_for(1s);
  EXPECT_EQ(cluster[holder].applied, cluster.get_committed());
  EXPECT_FALSE(has_invalid_entry(cluster[holder].disk));
  ASSERT_EQ(cluster[holder].copies.size(), 1);
  EXPECT_TRUE(has_invalid_entry(cluster[holder].copies.front()));
}

}  // namespace
}  // namespace ras::raft
