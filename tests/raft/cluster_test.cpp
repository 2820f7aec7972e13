#include <gtest/gtest.h>
#include <malloc.h>

#include "tests/raft/test_cluster.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras::raft {
namespace {

constexpr Config five_nodes{.peer_count = 5, .seed = 1};
constexpr NetworkConditions slowest_paths{80ms, 80ms, 0};

PeerId get_follower(PeerId leader, PeerId offset = 1) {
  return (leader + offset) % five_nodes.peer_count;
}

bool wait_for_new_leader(TestCluster& cluster, PeerId old_leader, Duration timeout) {
  return cluster.run_until([&] { return cluster.find_leader().value_or(old_leader) != old_leader; },
                           timeout);
}

TEST(Cluster, CommitsAtEverySize) {
  for (std::uint32_t peer_count = 1; peer_count <= max_peer_count; ++peer_count) {
    TestCluster cluster({.peer_count = peer_count});
    EXPECT_TRUE(cluster.commit(cluster.wait_for_leader())) << peer_count;
  }
}

TEST(Cluster, CommitsATableInOneRoundTrip) {
  TestCluster cluster(five_nodes, slowest_paths);
  const PeerId leader = cluster.wait_for_leader();
  EXPECT_TRUE(cluster.commit(leader, 150'000, 175ms));
  EXPECT_TRUE(cluster.commit(leader, 1'000'000, 230ms));
}

TEST(Cluster, RetransmitsOnlyLostFragments) {
  TestCluster cluster(five_nodes, {80ms, 80ms, 0.2});
  const PeerId leader = cluster.wait_for_leader();
  const std::uint64_t bytes_before = cluster.get_sent_bytes();
  EXPECT_TRUE(cluster.commit(leader, 1'000'000, 800ms));
  cluster.wait_for_leader();
  EXPECT_LT(cluster.get_sent_bytes() - bytes_before, 4 * 1'150'000);
}

TEST(Cluster, PipelinesWritesThatAreFasterThanTheRoundTrip) {
  TestCluster cluster(five_nodes, {40ms, 40ms, 0});
  const PeerId leader = cluster.wait_for_leader();
  for (int count = 0; count < 200; ++count) {
    ASSERT_TRUE(cluster.propose(leader));
    cluster.run_for(50ms);
  }
  cluster.run_for(40ms);
  EXPECT_EQ(cluster.get_committed().size(), 200);
}

TEST(Cluster, RejoiningFollowerDoesNotDeposeTheLeader) {
  TestCluster cluster(five_nodes);
  const PeerId leader = cluster.wait_for_leader();
  const Term term = cluster.get_status(leader).term;
  cluster.isolate(get_follower(leader));
  cluster.restart(get_follower(leader, 2));
  cluster.run_for(10s);
  cluster.heal();
  EXPECT_EQ(cluster.wait_for_leader(), leader);
  EXPECT_EQ(cluster.get_status(leader).term, term);
}

TEST(Cluster, LeaderThatCannotReceiveIsReplaced) {
  TestCluster cluster(five_nodes);
  const PeerId leader = cluster.wait_for_leader();
  cluster.isolate(leader);
  cluster[leader].blocked_mask = 0;
  EXPECT_TRUE(wait_for_new_leader(cluster, leader, 1500ms));
  EXPECT_EQ(cluster.get_status(leader).role, NodeRole::follower);
}

TEST(Cluster, LeaderWithAFaultyDiskCommitsAndStepsDown) {
  for (const bool is_full : {true, false}) {
    TestCluster cluster(five_nodes);
    const PeerId leader = cluster.wait_for_leader();
    cluster[leader].is_disk_full = is_full;
    cluster[leader].write_time = is_full ? 2ms : 5s;
    ASSERT_TRUE(cluster.propose(leader));
    ASSERT_TRUE(wait_for_new_leader(cluster, leader, 2s));
    EXPECT_TRUE(cluster.commit(*cluster.find_leader(), 8, 200ms));
    EXPECT_TRUE(cluster.get_status(leader).has_disk_fault);
  }
}

TEST(Cluster, ElectsAndCommitsWhenEveryDiskIsSlow) {
  TestCluster cluster(five_nodes);
  for (PeerId peer = 0; peer < 5; ++peer) {
    cluster[peer].write_time = 2s;
  }
  EXPECT_TRUE(cluster.commit(cluster.wait_for_leader()));
}

TEST(Cluster, ExclusionThatAFullDiskCannotStoreIsWithdrawn) {
  TestCluster cluster({.peer_count = 3});
  const PeerId leader = cluster.wait_for_leader();
  cluster.run_for(1s);
  cluster[(leader + 1) % 3].is_disk_full = true;
  cluster.isolate((leader + 2) % 3);
  cluster.run_for(2s);
  cluster.heal();
  EXPECT_TRUE(cluster.commit(leader));
}

void cut_link(TestCluster& cluster, PeerId first, PeerId second) {
  cluster[first].blocked_mask |= 1U << second;
  cluster[second].blocked_mask |= 1U << first;
}

/// Proposes at every leader until one more payload has been committed.
bool wait_for_commit(TestCluster& cluster, Duration timeout) {
  const std::size_t count = cluster.get_committed().size();
  for (Duration elapsed{}; elapsed < timeout; elapsed += 100ms) {
    if (const auto leader = cluster.find_leader()) {
      cluster.propose(*leader);
    }
    cluster.run_for(100ms);
    if (cluster.get_committed().size() > count) {
      return true;
    }
  }
  return false;
}

TEST(Cluster, CommitsWheneverANodeReachesAMajorityOfWorkingDisks) {
  std::mt19937 random(1);
  for (std::uint64_t seed = 0; seed < 150; ++seed) {
    TestCluster cluster({.peer_count = 5, .seed = seed});
    const PeerId leader = cluster.wait_for_leader();
    cluster.run_for(2s);
    // The three nodes from the offset on stay healthy and connected.
    const auto offset = static_cast<PeerId>(1 + random() % 2);
    const PeerId faulty = get_follower(leader, offset == 1 ? 4 : 1);
    cluster[faulty].is_disk_full = true;
    for (PeerId count = 0; count < 3; ++count) {
      for (const PeerId peer : {leader, faulty}) {
        if (random() % 2 == 0) {
          cut_link(cluster, peer, get_follower(leader, offset + count));
        }
      }
    }
    if (seed % 3 == 0) {
      cluster.kill(leader);
    }
    EXPECT_TRUE(wait_for_commit(cluster, 5s)) << seed;
    cluster.run_for(3s);
    EXPECT_TRUE(wait_for_commit(cluster, 1s)) << seed;
  }
}

TEST(Cluster, OnlyNodeThatReachesAMajorityIsElectedAlthoughItsLogIsBehind) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    // With the lower threshold, the missing entries are in a snapshot.
    TestCluster cluster(
        {.peer_count = 5, .seed = seed, .snapshot_threshold_entries = seed % 2 == 0 ? 5U : 1000U});
    const PeerId leader = cluster.wait_for_leader();
    const PeerId hub = get_follower(leader, 1 + seed % 4);
    cut_link(cluster, leader, hub);
    for (int count = 0; count < 10; ++count) {
      ASSERT_TRUE(cluster.commit(leader));
    }
    for (PeerId peer = 0; peer < 5; ++peer) {
      cluster[peer].blocked_mask |= peer == hub ? 0 : ~(1U << hub);
    }
    EXPECT_TRUE(wait_for_new_leader(cluster, leader, 3s)) << seed;
    ASSERT_TRUE(cluster.commit(hub)) << seed;
    EXPECT_EQ(cluster[hub].applied.size(), 11);
  }
}

TEST(Cluster, CommitsOnRandomTopologiesInWhichANodeReachesAMajority) {
  std::mt19937 random(1);
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    TestCluster cluster({.peer_count = 5, .seed = seed, .snapshot_threshold_entries = 20});
    cluster.wait_for_leader();
    for (int step = 0; step < 10; ++step) {
      // Node order[0] reaches three others, which is a majority even with one of them excluded.
      std::array<PeerId, 5> order{0, 1, 2, 3, 4};
      std::ranges::shuffle(order, random);
      cluster.heal();
      for (std::size_t first = 0; first < 5; ++first) {
        for (std::size_t second = first == 0 ? 4 : first + 1; second < 5; ++second) {
          if (random() % 4 > seed % 2) {
            cut_link(cluster, order[first], order[second]);
          }
        }
      }
      cluster.run_for(1s);
      ASSERT_TRUE(wait_for_commit(cluster, 5s)) << "seed " << seed << ", step " << step;
    }
  }
}

TEST(Cluster, NodeWithTheLowestCampaignPenaltyIsElected) {
  for (PeerId offset = 1; offset < 5; ++offset) {
    TestCluster cluster(five_nodes);
    const PeerId leader = cluster.wait_for_leader();
    for (PeerId peer = 0; peer < 5; ++peer) {
      cluster[peer].node->set_campaign_penalty(peer == get_follower(leader, offset) ? 0 : 1);
    }
    cluster.run_for(1s);
    cluster[leader].node->resign_leadership();
    ASSERT_TRUE(wait_for_new_leader(cluster, leader, 2s));
    EXPECT_EQ(cluster.find_leader(), get_follower(leader, offset));
  }
}

TEST(Cluster, ElectsWhenOnlyAMinorityOfDisksIsFast) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    TestCluster cluster({.peer_count = 3, .seed = seed});
    const PeerId leader = cluster.wait_for_leader();
    cluster[leader].write_time = cluster[(leader + 1 + seed % 2) % 3].write_time = 900ms;
    ASSERT_TRUE(cluster.propose(leader));
    cluster.run_for(seed * 2ms);
    cluster[leader].node->resign_leadership();
    cluster.run_for(1ms);
    EXPECT_TRUE(cluster.run_until([&] { return cluster.find_leader().has_value(); }, 6s)) << seed;
  }
}

TEST(Cluster, LeaderStaysWhenTheOtherDisksAreNearlyAsSlow) {
  TestCluster cluster(five_nodes);
  const PeerId leader = cluster.wait_for_leader();
  for (PeerId peer = 0; peer < 5; ++peer) {
    cluster[peer].write_time = peer == leader ? 1200ms : 700ms;
  }
  ASSERT_TRUE(cluster.commit(leader));
  cluster.run_for(1s);
  EXPECT_EQ(cluster.find_leader(), leader);
}

TEST(Cluster, StallOfEveryDiskCostsNoFurtherTerm) {
  TestCluster cluster(five_nodes, {80ms, 80ms});
  const PeerId old_leader = cluster.wait_for_leader();
  const Term term = cluster.get_status(old_leader).term;
  for (PeerId peer = 0; peer < 5; ++peer) {
    cluster[peer].write_time = 1400ms;
  }
  ASSERT_TRUE(cluster.commit(old_leader));
  EXPECT_EQ(cluster.find_leader(), old_leader);
  cluster.kill(old_leader);
  EXPECT_EQ(cluster.get_status(cluster.wait_for_leader()).term, term + 1);
}

TEST(Cluster, ResigningLeaderIsNotElectedAgain) {
  TestCluster cluster(five_nodes);
  const PeerId leader = cluster.wait_for_leader();
  cluster[leader].node->resign_leadership();
  EXPECT_TRUE(wait_for_new_leader(cluster, leader, 1s));
}

TEST(Cluster, EmptyDiskIsRefilledFromASnapshot) {
  TestCluster cluster({.peer_count = 5, .snapshot_threshold_entries = 4}, {5ms, 80ms, 0.2});
  const PeerId leader = cluster.wait_for_leader();
  for (int count = 0; count < 10; ++count) {
    ASSERT_TRUE(cluster.commit(leader, 400'000));
  }
  const PeerId follower = get_follower(leader);
  cluster.kill(follower);
  cluster[follower].disk = {};
  cluster.restart(follower);
  cluster.wait_for_leader();
  EXPECT_EQ(cluster[follower].installed_snapshot_count, 1);
  EXPECT_EQ(cluster[follower].applied.size(), 10);
  EXPECT_LT(cluster[leader].disk.entries.size(), 5);
}

// The thread that runs the node also reports trips, so no call may copy a whole snapshot.
TEST(Cluster, SendingASnapshotDoesNotCopyItWhole) {
  constexpr std::size_t snapshot_size = 30'000'000;
  Bytes content(snapshot_size);
  std::ranges::generate(content, std::minstd_rand());
  StoredState stored;
  stored.hard_state.term = 1;
  stored.snapshot = Snapshot{{1, 1}, share_bytes(content)};
  TimePoint now{1000s};
  std::array nodes = {Node({.self = 0, .peer_count = 2, .seed = 1}, stored, now),
                      Node({.self = 1, .peer_count = 2, .seed = 2}, {}, now)};
  const auto get_heap_size = [] { return mallinfo2().hblkhd + mallinfo2().uordblks; };
  std::optional<Snapshot> installed;
  for (; !installed && now < TimePoint{1060s}; now += 5ms) {
    for (const PeerId peer : {0, 1}) {
      const std::size_t heap_size = get_heap_size();
      const Output output = nodes[peer].take_output(now);
      ASSERT_LT(get_heap_size(), heap_size + snapshot_size / 3);
      for (const PeerBytes& packet : output.packets) {
        nodes[packet.peer].handle_packet(peer, packet.bytes, now);
      }
      if (output.write) {
        nodes[peer].handle_write_result(true, now);
      }
      installed = peer == 1 ? output.snapshot_to_install : std::nullopt;
    }
  }
  EXPECT_TRUE(installed && *installed->data == content);
}

TEST(Cluster, OldDiskDoesNotVoteAwayAnAcknowledgedWrite) {
  TestCluster cluster(five_nodes);
  const PeerId leader = cluster.wait_for_leader();
  const PeerId restarted = get_follower(leader, 1);
  const StoredState old_disk = cluster[restarted].disk;
  cluster.isolate(get_follower(leader, 3));
  cluster.isolate(get_follower(leader, 4));
  ASSERT_TRUE(cluster.commit(leader));
  cluster.heal();
  cluster.isolate(leader);
  cluster.isolate(get_follower(leader, 2));
  cluster[restarted].disk = old_disk;
  cluster.restart(restarted);
  cluster.run_for(10s);
  EXPECT_EQ(cluster.find_leader(), std::nullopt);
  EXPECT_EQ(cluster.get_status(restarted).role, NodeRole::recovering);
  cluster.heal();
  cluster.wait_for_leader();
  EXPECT_EQ(cluster[restarted].applied.size(), 1);
}

TEST(Cluster, ColdStartKeepsAWriteThatOneDiskHolds) {
  TestCluster cluster(five_nodes);
  ASSERT_TRUE(cluster.commit(cluster.wait_for_leader()));
  cluster.run_for(1s);
  for (PeerId peer = 0; peer < 5; ++peer) {
    cluster.kill(peer);
    cluster[peer].disk = peer == 2 ? cluster[peer].disk : StoredState{};
    cluster.restart(peer);
  }
  cluster.wait_for_leader();
  EXPECT_EQ(cluster[0].applied.size(), 1);
}

TEST(Cluster, OverrideEndsARecoveryThatCannotComplete) {
  TestCluster cluster(five_nodes);
  ASSERT_TRUE(cluster.commit(cluster.wait_for_leader()));
  cluster.run_for(1s);
  cluster.kill(0);
  cluster.kill(1);
  cluster[2].disk = {};
  cluster.restart(2);
  cluster.run_for(10s);
  ASSERT_EQ(cluster.get_status(2).role, NodeRole::recovering);
  cluster[2].node->force_recovery();
  EXPECT_TRUE(cluster.commit(cluster.wait_for_leader()));
  EXPECT_EQ(cluster.get_committed().size(), 2);
}

TEST(Cluster, TwoNodesRestartWhileAThirdIsDown) {
  for (PeerId absent = 0; absent < 5; ++absent) {
    for (const bool are_disks_old : {false, true}) {
      TestCluster cluster(five_nodes);
      cluster.wait_for_leader();
      const StoredState old_disk = cluster[absent].disk;
      cluster.kill(absent);
      cluster.run_for(1500ms);
      ASSERT_TRUE(cluster.commit(cluster.wait_for_leader()));
      for (const PeerId peer : {get_follower(absent, 1), get_follower(absent, 2)}) {
        cluster.kill(peer);
        cluster[peer].disk = are_disks_old ? old_disk : cluster[peer].disk;
        cluster.restart(peer);
      }
      cluster.run_for(2s);
      ASSERT_TRUE(cluster.find_leader()) << absent;
      EXPECT_TRUE(cluster.commit(*cluster.find_leader()));
      EXPECT_EQ(cluster.get_committed().size(), 2);
    }
  }
}

// The two cannot know that their disks are current. With old ones, as in the next test, a vote
// could lose a commit; models/exclusion.pml shows that as OMIT_ALWAYS.
TEST(Cluster, TwoNodesRestartBeforeAnAbsentThirdIsExcluded) {
  TestCluster cluster(five_nodes);
  const PeerId leader = cluster.wait_for_leader();
  cluster.kill(get_follower(leader, 1));
  cluster.restart(get_follower(leader, 2));
  cluster.restart(get_follower(leader, 3));
  cluster.run_for(10s);
  EXPECT_KNOWN_BUG(cluster.find_leader().has_value());
}

TEST(Cluster, RecoveryWaitsForAnAbsentNodeThatWasInAMajority) {
  TestCluster cluster(five_nodes);
  const PeerId leader = cluster.wait_for_leader();
  const StoredState old_disk = cluster[leader].disk;
  cluster.isolate(get_follower(leader, 3));
  cluster.isolate(get_follower(leader, 4));
  ASSERT_TRUE(cluster.commit(leader));
  cluster.kill(leader);
  for (const PeerId peer : {get_follower(leader, 1), get_follower(leader, 2)}) {
    cluster.kill(peer);
    cluster[peer].disk = old_disk;
    cluster.restart(peer);
  }
  cluster.heal();
  cluster.run_for(10s);
  EXPECT_EQ(cluster.find_leader(), std::nullopt);
  cluster.restart(leader);
  EXPECT_EQ(cluster[cluster.wait_for_leader()].applied.size(), 1);
}

TEST(Cluster, ExcludedNodeCountsAgainAfterItsReturnOrAnOverride) {
  for (const bool returns_first : {true, false}) {
    TestCluster cluster(five_nodes);
    cluster.wait_for_leader();
    cluster.isolate(4);
    cluster.run_for(3s);
    cluster.heal();
    cluster.run_for(returns_first ? 1s : 0s);
    cluster.kill(0);
    cluster.kill(1);
    cluster.run_for(3s);
    EXPECT_EQ(cluster.find_leader().has_value(), returns_first);
    for (PeerId peer = 2; peer < 5 && !returns_first; ++peer) {
      cluster[peer].node->force_recovery();
    }
    EXPECT_TRUE(cluster.commit(cluster.wait_for_leader()));
  }
}

TEST(Cluster, ReadTakesOneRoundTripAndNeedsAMajority) {
  TestCluster cluster(five_nodes, slowest_paths);
  const PeerId leader = cluster.wait_for_leader();
  const auto try_read = [&](PeerId peer, Duration timeout) {
    const ReadId read = cluster[peer].node->request_read();
    return cluster.run_until([&] { return cluster.get_status(peer).confirmed_read >= read; },
                             timeout);
  };
  ASSERT_TRUE(cluster.commit(leader));
  ASSERT_TRUE(cluster[get_follower(leader)].applied.empty());
  EXPECT_TRUE(try_read(get_follower(leader), 165ms));
  EXPECT_EQ(cluster[get_follower(leader)].applied.size(), 1);
  cluster.isolate(leader);
  EXPECT_FALSE(try_read(leader, 5s));
  EXPECT_TRUE(try_read(get_follower(leader), 165ms));
}

TEST(Cluster, DeliversALargeMessageOnceDespiteLossAndReplays) {
  TestCluster cluster(five_nodes, {5ms, 80ms, 0.2, 0.5});
  cluster.wait_for_leader();
  const Bytes message(100'000, 7);
  cluster[0].node->send_message(1, message);
  cluster.run_for(2s);
  cluster.restart(1);
  cluster.run_for(15s);
  ASSERT_EQ(cluster[1].messages.size(), 1);
  EXPECT_EQ(cluster[1].messages[0].peer, 0);
  EXPECT_EQ(cluster[1].messages[0].bytes, message);
}

TEST(Cluster, AbandonsAMessageToAnUnreachablePeer) {
  TestCluster cluster(five_nodes);
  cluster.wait_for_leader();
  cluster.isolate(1);
  cluster[0].node->send_message(1, {1});
  cluster.run_for(5s);
  cluster.heal();
  cluster[0].node->send_message(1, {2});
  cluster.run_for(1s);
  ASSERT_EQ(cluster[1].messages.size(), 1);
  EXPECT_EQ(cluster[1].messages[0].bytes, Bytes{2});
}

TEST(Cluster, RefusesMalformedPackets) {
  Node node(five_nodes, {}, {});
  const Bytes packet = node.take_output({}).packets.at(0).bytes;
  EXPECT_TRUE(node.handle_packet(1, packet, {}));
  EXPECT_FALSE(node.handle_packet(5, packet, {}));
  EXPECT_FALSE(node.handle_packet(1, ByteView(packet).first(packet.size() - 1), {}));
}

}  // namespace
}  // namespace ras::raft
