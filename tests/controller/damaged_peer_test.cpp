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
  const std::uint32_t follower = get_follower();
  run_until([&] {
    return std::ranges::all_of(nodes,
                               [](const Node& node) { return node.disk.snapshot.has_value(); });
  });
  std::map<std::uint32_t, raft::StoredState> intact_disks;
  for (const std::uint32_t holder : {(follower + 1) % 3, (follower + 2) % 3}) {
    // No later snapshot replaces it.
    nodes[holder].is_starved = true;
    run_for(10ms);
    const raft::SharedBytes& data = nodes[holder].disk.snapshot->data;
    intact_disks.emplace(holder, nodes[holder].disk).first->second.snapshot->data =
        raft::share_bytes(*data);
    // The disk shares these bytes with the holder's memory, from which the follower gets them.
    std::ranges::fill(*std::const_pointer_cast<Bytes>(data), 0xc1);
  }
  nodes[follower].disk = {};
  start_controller(follower);
  run_for(2s);
  EXPECT_FALSE(nodes[follower].controller->has_undecodable_snapshot());
  EXPECT_FALSE(nodes[follower].disk.snapshot);
  EXPECT_NE(get_view(follower)->status.consensus.reachable_mask, 0b111);

  for (const auto& [holder, intact_disk] : intact_disks) {
    // The holder finds it at its next start, and its daemon then moves the store aside.
    nodes[holder].is_starved = false;
    start_controller(holder);
    run_for(1ms);
    EXPECT_TRUE(nodes[holder].controller->has_undecodable_snapshot());
    nodes[holder].disk = intact_disk;
    start_controller(holder);
  }
  run_until_armed();
  EXPECT_TRUE(nodes[follower].disk.snapshot);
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
