// An order obeys the settings that are committed when it is decided, before any table has them.

#include "tests/controller/shed_fixture.hpp"

namespace ras {
namespace {

using OrderSettings = ShedFixture;

TEST_F(OrderSettings, ManualShedFollowsNewPriorities) {
  change_settings([](Settings& settings) { std::ranges::reverse(settings.zone_priorities); });
  const CommandResult result = execute(get_leader(), ShedManually{30});
  ASSERT_EQ(result.status, CommandStatus::committed);
  for (const FeederId feeder : result.feeders) {
    EXPECT_EQ(model.get_feeder_zone(feeder), model.zones.size() - 1);
  }
}

TEST_F(OrderSettings, ManualShedObeysANewZoneCap) {
  change_settings([](Settings& settings) { settings.zone_caps_mw[0] = 20; });
  EXPECT_EQ(execute(get_leader(), ShedManually{50, 0}).status, CommandStatus::refused);
}

TEST_F(OrderSettings, ZoneCapCountsOpenFeedersAtTheLoadThatTheyCarried) {
  change_settings([](Settings& settings) { settings.zone_caps_mw[0] = 100; });
  grid.step_load(25);
  run_for(4s);
  for (int count = 0;
       count < 20 && execute(get_leader(), ShedManually{count == 0 ? 70.0 : 1, 0}).status ==
                         CommandStatus::committed;
       ++count) {
    execute_orders_for(4s);
  }
  EXPECT_GT(shed_mw, 70);
  EXPECT_LT(shed_mw, 103);
}

}  // namespace
}  // namespace ras
