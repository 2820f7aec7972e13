#include <gtest/gtest.h>

#include "tests/raft/test_cluster.hpp"

namespace ras::raft {
namespace {

constexpr PeerId cluster_size = 5;

void commit_payloads(TestCluster& cluster, int count) {
  const PeerId leader = cluster.wait_for_leader();
  for (int index = 0; index < count; ++index) {
    ASSERT_TRUE(cluster.commit(leader));
  }
  cluster.run_for(1s);
}

/// Does what the host does for Status::has_conflicting_log.
void expect_conflict_and_recovery(TestCluster& cluster, PeerId peer) {
  const StoredState disk = cluster[peer].disk;
  cluster.restart(peer);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_status(peer).has_conflicting_log; }, 3s));
  EXPECT_EQ(cluster[peer].disk.entries.back().position, disk.entries.back().position);
  cluster.kill(peer);
  cluster[peer].disk = {};
  cluster.restart(peer);
  commit_payloads(cluster, 1);
  EXPECT_EQ(cluster[peer].applied, cluster.get_committed());
}

TEST(HistoryConflict, LogOfAnotherHistoryDeposesNoLeaderAndIsGivenUp) {
  for (const HistoryId foreign_id : {released_history_id, HistoryId{8}}) {
    TestCluster cluster({.peer_count = cluster_size});
    for (PeerId peer = 0; peer < cluster_size; ++peer) {
      cluster[peer].node->set_history_id(7);
    }
    commit_payloads(cluster, 3);
    const PeerId leader = cluster.wait_for_leader();
    const Term term = cluster.get_status(leader).term;
    const PeerId follower = (leader + 1) % cluster_size;
    cluster.kill(follower);
    cluster[follower].disk = {{50, std::nullopt, foreign_id}, {}, {{{50, 1}, share_bytes({1})}}};
    expect_conflict_and_recovery(cluster, follower);
    EXPECT_EQ(cluster.get_status(leader).term, term);
    EXPECT_EQ(cluster.get_committed().size(), 4);
  }
}

/// Nodes 0 to 2 override their recovery and commit. The stopped nodes 3 and 4 hold a commit that
/// the others lack.
void lose_commit_by_override(TestCluster& cluster) {
  commit_payloads(cluster, 2);
  const StoredState old_disk = cluster[0].disk;
  StoredState newer_disk = old_disk;
  const LogPosition last = old_disk.entries.back().position;
  newer_disk.entries.push_back({{last.term + 1, last.index + 1}, share_bytes({})});
  newer_disk.hard_state.term = last.term + 1;
  newer_disk.commit_index = last.index + 1;
  for (PeerId peer = 0; peer < cluster_size; ++peer) {
    cluster.kill(peer);
    cluster[peer].disk = peer < 3 ? old_disk : newer_disk;
  }
  for (PeerId peer = 0; peer < 3; ++peer) {
    cluster.restart(peer);
    cluster[peer].node->force_recovery();
  }
  commit_payloads(cluster, 20);
}

TEST(HistoryConflict, CommitsThatAnOverrideHasLostAreNotOverwritten) {
  TestCluster cluster({.peer_count = cluster_size});
  lose_commit_by_override(cluster);
  expect_conflict_and_recovery(cluster, 4);
}

TEST(HistoryConflict, OverrideGivesUpAConflictingLogWhileThereIsNoLeader) {
  TestCluster cluster({.peer_count = cluster_size});
  lose_commit_by_override(cluster);
  cluster.kill(2);
  cluster.run_for(2s);
  cluster.restart(4);
  cluster[4].node->force_recovery();
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_status(4).has_conflicting_log; }, 3s));
}

TEST(HistoryConflict, SnapshotFromAfterAnOverrideIsAcceptedAndACopyIsKept) {
  for (const bool has_leader : {true, false}) {
    TestCluster cluster({.peer_count = cluster_size, .snapshot_threshold_entries = 8});
    lose_commit_by_override(cluster);
    const LogPosition lost = cluster[4].disk.entries.back().position;
    if (!has_leader) {
      cluster.kill(2);
      cluster.run_for(2s);
    }
    for (const PeerId peer : {3, 4}) {
      cluster.restart(peer);
      if (!has_leader) {
        cluster[peer].node->force_recovery();
      }
    }
    commit_payloads(cluster, 20);
    for (const PeerId peer : {3, 4}) {
      ASSERT_EQ(cluster[peer].copies.size(), 1) << has_leader;
      EXPECT_EQ(cluster[peer].copies[0].entries.back().position, lost);
      EXPECT_EQ(cluster[peer].applied, cluster.get_committed());
    }
  }
}

}  // namespace
}  // namespace ras::raft
