// What a controller shows while the log cannot follow the field.

#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

using namespace testing;

class StaleState : public ControllerCluster {
 protected:
  void SetUp() override { run_for(12s); }

  void expect_current_views(bool is_current) {
    for (std::uint32_t index = 0; index < controller_count; ++index) {
      EXPECT_EQ(get_view(index)->status.is_current(), is_current) << index;
      EXPECT_NE(has_alarm(index, alarm_names::no_quorum), is_current) << index;
    }
  }
};

TEST_F(StaleState, FullDisksOfAMajorityAreALossOfTheQuorum) {
  const std::uint32_t leader = get_leader();
  nodes[(leader + 1) % controller_count].is_disk_full = true;
  run_for(8s);
  expect_current_views(true);
  nodes[(leader + 2) % controller_count].is_disk_full = true;
  run_for(6s);
  expect_current_views(false);
  for (Node& node : nodes) {
    node.is_disk_full = false;
  }
  run_for(12s);
  expect_current_views(true);
}

TEST_F(StaleState, FollowerShowsACloseThatTheLeaderCannotHear) {
  const EventRecord event = trip_contingency(find_large_contingency());
  open_targets(event);
  run_for(6s);
  const FeederId feeder = targets.front();
  const std::uint32_t follower = get_follower();
  ASSERT_THAT(*get_view(follower)->shed_feeders, Contains(feeder));
  nodes[get_leader()].unheard_substations = {get_substation(feeder).index};
  edit_sample = [&](PointSample& sample) {
    sample.is_closed |= sample.point == PointId{PointKind::feeder, feeder};
  };
  run_for(5s);
  ASSERT_THAT(*get_view(get_leader())->shed_feeders, Contains(feeder));
  EXPECT_THAT(*get_view(follower)->shed_feeders, SizeIs(targets.size() - 1));
  EXPECT_THAT(*get_view(follower)->shed_feeders, Not(Contains(feeder)));
}

}  // namespace
}  // namespace ras
