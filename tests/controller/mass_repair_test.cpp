#include <gtest/gtest.h>

#include "tests/controller/distribution_model.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras {
namespace {

constexpr std::uint32_t test_scale_divisor = 80;

// The first push alone needs the links for a whole period, and they queue 400 ms.
TEST(MassRepair, ColdStartConvergesWhileTheFirstTableIsAlive) {
  DistributionModel model({.scale_divisor = test_scale_divisor, .capacity_factor = 3});
  EXPECT_TRUE(model.run_until_current(timing::table_life));
  EXPECT_EQ(model.counts.whole_push_count, 1);
  EXPECT_LE(model.counts.repair_count + model.counts.request_count, model.counts.pushed_count / 2);
}

TEST(MassRepair, ColdStartConvergesOnThinAccessLinks) {
  DistributionModel model({.scale_divisor = test_scale_divisor,
                           .nodes_per_link = 1,
                           .capacity_factor = 12,
                           .queue_time = 200ms});
  EXPECT_TRUE(model.run_until_current(timing::table_life));
}

TEST(MassRepair, NodesKeepUpAlthoughTheLinksCannotQueueEachCopyTwice) {
  DistributionModel model({.scale_divisor = test_scale_divisor, .capacity_factor = 1.5});
  ASSERT_TRUE(model.run_until_current(timing::table_life));
  for (int count = 0; count < 10; ++count) {
    model.run_for(1s);
    EXPECT_EQ(model.get_current_share(), 1);
  }
}

// One table in two periods would fit, and keep every node armed.
TEST(MassRepair, NodesKeepUpOnLinksThatCannotCarryEveryTable) {
  DistributionModel model(
      {.scale_divisor = test_scale_divisor, .capacity_factor = 0.5, .queue_time = 2s});
  EXPECT_KNOWN_BUG(model.run_until_current(3 * timing::table_life).has_value());
}

TEST(MassRepair, PushOnOnePlaneToleratesHeavyLoss) {
  DistributionModel model({.capacity_factor = 100, .loss_fraction = 0.3});
  model.run_for(timing::table_life);
  double min_share = 1;
  for (int count = 0; count < 10; ++count) {
    model.run_for(500ms);
    min_share = std::min(min_share, model.get_current_share());
  }
  EXPECT_KNOWN_BUG(min_share == 1);
}

// Queued answers must not be requested again.
TEST(MassRepair, LongQueueCausesFewCopies) {
  DistributionModel model(
      {.scale_divisor = test_scale_divisor, .capacity_factor = 2, .queue_time = 2s});
  EXPECT_TRUE(model.run_until_current(timing::table_life));
  EXPECT_LE(model.counts.repair_count, model.counts.pushed_count / 10);
}

TEST(MassRepair, FewNodesCatchUpWithinAPeriod) {
  DistributionModel model({.scale_divisor = test_scale_divisor, .capacity_factor = 100});
  model.run_for(4s);
  model.set_partition(0.01);
  model.run_for(8s);
  ASSERT_LT(model.get_current_share(), 1);
  model.set_partition(0);
  EXPECT_TRUE(model.run_until_current(timing::table_period));
}

TEST(MassRepair, FailedPlaneAddsUnderASecondToACatchUp) {
  for (const Planes planes : {Planes::a, Planes::b}) {
    DistributionModel model({.capacity_factor = 100, .working_planes = planes});
    model.run_for(4s);
    model.set_partition(0.01);
    model.run_for(8s);
    model.set_partition(0);
    EXPECT_TRUE(model.run_until_current(timing::table_period + 1s));
  }
}

TEST(MassRepair, HealedZoneCostsTheOthersNoTable) {
  DistributionModel model({.scale_divisor = test_scale_divisor, .capacity_factor = 3});
  model.run_for(12s);
  model.set_partition(0.1);
  model.run_for(14s);
  const double connected_share = model.get_current_share();
  model.set_partition(0);
  model.counts = {};
  for (Duration elapsed{}; elapsed < timing::table_life; elapsed += 500ms) {
    model.run_for(500ms);
    EXPECT_GE(model.get_current_share(), connected_share);
  }
  EXPECT_EQ(model.get_current_share(), 1);
  EXPECT_EQ(model.counts.whole_push_count, 0);
}

}  // namespace
}  // namespace ras
