// Latency in virtual time, over many networks. It prints the figures of journal/consensus.md.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "tests/raft/test_cluster.hpp"

namespace ras::raft {
namespace {

struct LatencyCase {
  NetworkConditions conditions;
  Duration max_median_commit_time;
};

class LatencyTest : public testing::TestWithParam<LatencyCase> {
 protected:
  /// Times the operation on 100 clusters that have a leader. Returns the sorted times.
  static std::vector<Duration> measure_times(
      std::string_view name, const std::function<bool(TestCluster&, PeerId)>& run_operation) {
    const NetworkConditions& conditions = GetParam().conditions;
    std::vector<Duration> times;
    for (std::uint64_t seed = 0; seed < 100; ++seed) {
      TestCluster cluster({.peer_count = 5, .seed = seed}, conditions);
      cluster.wait_for_leader();
      cluster.run_for(1s + seed * 1ms);
      const TimePoint start = cluster.get_time();
      EXPECT_TRUE(run_operation(cluster, cluster.wait_for_leader())) << seed;
      times.push_back(cluster.get_time() - start);
    }
    std::ranges::sort(times);
    fmt::print("{}, delay {} to {} ms, loss {}: median {} ms, maximum {} ms\n", name,
               conditions.min_delay / 1ms, conditions.max_delay / 1ms, conditions.loss_probability,
               times[50] / 1ms, times.back() / 1ms);
    return times;
  }
};

TEST_P(LatencyTest, CommitsATable) {
  const auto times = measure_times("commit of 150 KB", [](TestCluster& cluster, PeerId leader) {
    return cluster.commit(leader, 150'000);
  });
  EXPECT_LE(times[50], GetParam().max_median_commit_time);
}

TEST_P(LatencyTest, ReplacesADeadLeaderIfTheFirstCandidatesCannotHearEachOther) {
  measure_times("new leader ready with a link down", [](TestCluster& cluster, PeerId leader) {
    const PeerId first = leader == 0 ? 1 : 0;
    const PeerId second = leader <= 1 ? 2 : 1;
    cluster[first].blocked_mask = 1U << second;
    cluster[second].blocked_mask = 1U << first;
    cluster.run_for(2s);
    cluster.kill(leader);
    return cluster.run_until([&] { return cluster.find_leader().has_value(); }, 5s);
  });
}

TEST_P(LatencyTest, ReplacesADeadLeader) {
  const auto times = measure_times("new leader ready", [](TestCluster& cluster, PeerId leader) {
    cluster.kill(leader);
    return cluster.run_until([&] { return cluster.find_leader().has_value(); }, 5s);
  });
  EXPECT_LE(times.back(), 1300ms);
}

TEST_P(LatencyTest, RecoversARestartedFollower) {
  const auto times = measure_times("follower caught up", [](TestCluster& cluster, PeerId leader) {
    const PeerId follower = (leader + 1) % 5;
    cluster.restart(follower);
    return cluster.run_until([&] { return cluster.get_status(follower).is_caught_up; }, 5s);
  });
  EXPECT_LE(times.back(), 1500ms);
}

INSTANTIATE_TEST_SUITE_P(Networks, LatencyTest,
                         testing::Values(LatencyCase{{5ms, 80ms, 0.01}, 100ms},
                                         LatencyCase{{80ms, 80ms, 0.01}, 175ms},
                                         LatencyCase{{80ms, 80ms, 0.2}, 400ms}),
                         [](const auto& parameter) { return std::to_string(parameter.index); });

}  // namespace
}  // namespace ras::raft
