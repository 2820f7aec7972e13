#include <gtest/gtest.h>

#include <cstdlib>

#include "tests/raft/test_cluster.hpp"

namespace ras::raft {
namespace {

/// Applies random faults to a cluster under load. Fewer than a majority of nodes are ever between
/// a rollback of their disk and the end of their recovery, which is all that safety assumes.
class FaultInjector {
 public:
  FaultInjector(TestCluster& cluster, std::uint32_t peer_count, std::uint64_t seed)
      : cluster_(cluster), peer_count_(peer_count), random_(seed), old_disks_(peer_count) {}

  void run_step() {
    for (PeerId peer = 0; peer < peer_count_; ++peer) {
      if (cluster_[peer].node && cluster_.get_status(peer).role != NodeRole::recovering) {
        rolled_back_mask_ &= ~(1U << peer);
      }
      if (cluster_[peer].node && !cluster_[peer].is_paused && draw_below(2) == 0) {
        cluster_.propose(peer, draw_below(20) == 0 ? 5000 : 8);
        cluster_.start_read(peer);
      }
    }
    const PeerId random_peer = draw_below(peer_count_);
    apply_fault(draw_below(3) == 0 ? cluster_.find_leader().value_or(random_peer) : random_peer);
    cluster_.run_for(Duration(draw_below(draw_below(3) == 0 ? 1'500'000 : 100'000)));
  }

  void repair_all() {
    cluster_.heal();
    for (PeerId peer = 0; peer < peer_count_; ++peer) {
      if (!cluster_[peer].node) {
        cluster_.restart(peer);
      }
    }
  }

 private:
  std::uint32_t draw_below(std::uint32_t limit) { return random_() % limit; }

  void apply_fault(PeerId peer) {
    TestCluster::Member& member = cluster_[peer];
    switch (draw_below(16)) {
      case 0:
        return cluster_.kill(peer);
      case 1:
        return cluster_.restart(peer);
      case 2:
      case 3:
        return roll_back_disk(peer);
      case 4:
        old_disks_[peer] = member.disk;
        return;
      case 5:
        return cluster_.isolate(peer);
      case 6:
      case 7:
        member.blocked_mask = draw_below(1U << peer_count_);
        return;
      case 8:
        member.is_disk_full = true;
        return;
      case 9:
        member.write_time = Duration(draw_below(2'000'000));
        return;
      case 10:
        member.is_paused = true;
        return;
      case 11:
      case 12:
      case 13:
        return repair_all();
      default:
        return;
    }
  }

  void roll_back_disk(PeerId peer) {
    if (static_cast<std::uint32_t>(std::popcount(rolled_back_mask_ | 1U << peer)) >
        peer_count_ / 2) {
      return;
    }
    rolled_back_mask_ |= 1U << peer;
    cluster_.kill(peer);
    cluster_[peer].disk = draw_below(2) == 0 ? old_disks_[peer] : StoredState{};
    cluster_.restart(peer);
  }

  TestCluster& cluster_;
  std::uint32_t peer_count_;
  std::mt19937_64 random_;
  std::vector<StoredState> old_disks_;
  std::uint32_t rolled_back_mask_ = 0;
};

TEST(RandomFaults, ReplicasAgreeAndRecover) {
  const char* configured_count = std::getenv("RAS_RAFT_SEED_COUNT");
  const std::uint64_t seed_count = configured_count ? std::stoull(configured_count) : 200;
  std::size_t committed_count = 0;
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    const std::uint32_t peer_count = std::array{5U, 3U, 5U, 4U, 5U, 3U, 7U, 2U}[seed % 8];
    TestCluster cluster({.peer_count = peer_count,
                         .seed = seed,
                         .snapshot_threshold_entries = seed % 3 == 0 ? 1000U : 5U},
                        {5ms, 80ms, static_cast<double>(seed % 5) / 10, 0.02});
    FaultInjector injector(cluster, peer_count, seed);
    for (int step = 0; step < 200; ++step) {
      injector.run_step();
    }
    committed_count += cluster.get_committed().size();
    injector.repair_all();
    cluster.run_for(5s);
    EXPECT_TRUE(cluster.commit(cluster.wait_for_leader()));
    ASSERT_FALSE(HasFailure()) << "seed " << seed;
  }
  EXPECT_GT(committed_count, 10 * seed_count);
}

}  // namespace
}  // namespace ras::raft
