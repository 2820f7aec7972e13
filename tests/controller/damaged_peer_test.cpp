#include <gmock/gmock.h>

#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

using UndecodableSnapshot = ControllerCluster;

TEST_F(UndecodableSnapshot, OfAPeerIsNeverStoredAndStopsNoFollower) {
  snapshot_threshold_entries = 2;
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    start_controller(index);
  }
  run_until_armed();
  const std::uint32_t faulty = get_leader();
  const std::uint32_t follower = get_follower();
  run_until([&] { return nodes[faulty].disk.snapshot.has_value(); });
  // The disk shares these bytes with the leader's memory, from which the follower gets them.
  const raft::SharedBytes corrupted = nodes[faulty].disk.snapshot->data;
  const_cast<Bytes&>(*corrupted).assign(100, 0xc1);
  const raft::StoredState corrupted_disk = nodes[faulty].disk;
  nodes[follower].disk = {};
  start_controller(follower);
  run_for(1500ms);
  EXPECT_FALSE(nodes[follower].controller->has_undecodable_snapshot());
  EXPECT_TRUE(!nodes[follower].disk.snapshot || *nodes[follower].disk.snapshot->data != *corrupted);
  EXPECT_EQ(get_view(follower)->status.consensus.reachable_mask >> faulty & 1U, 0);

  // The holder finds it at its next start, and its daemon then moves the store aside.
  nodes[faulty].disk = corrupted_disk;
  start_controller(faulty);
  run_for(1ms);
  EXPECT_TRUE(nodes[faulty].controller->has_undecodable_snapshot());
}

using AccountLease = ControllerCluster;

TEST_F(AccountLease, LapsesWithoutAMajorityAndReturnsOnlyAfterTheRevocations) {
  for (Node& node : nodes) {
    node.controller->add_accounts({1, {{"kim", 0}}, "file"});
    node.is_starved = true;
  }
  run_for(2s);
  nodes[2].is_cut_from_peers = true;
  nodes[0].controller->add_accounts({2, {}, "file"});
  run_for(account_lease_life - 1s);
  EXPECT_TRUE(get_view(2)->status.has_account_lease);
  run_for(3s);
  EXPECT_FALSE(get_view(2)->status.has_account_lease);
  EXPECT_TRUE(get_view(0)->status.has_account_lease);
  nodes[2].is_cut_from_peers = false;
  run_until([&] { return get_view(2)->status.has_account_lease; });
  EXPECT_EQ(get_view(2)->accounts->revision, 2);
}

}  // namespace
}  // namespace ras
