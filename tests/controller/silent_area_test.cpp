// The make-up for a silent substation that has a feeder which a restoration has not closed.

#include "tests/controller/shed_fixture.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras {
namespace {

using SilentAreaTest = ShedFixture;

TEST_F(SilentAreaTest, RestorationThatHasListedNoFeederDoesNotDisableTheMakeup) {
  const FeederId feeder = execute(get_leader(), ShedManually{1, 0}).feeders.at(0);
  execute(get_leader(), ShedManually{1, 5});
  execute_orders_for(3s);
  change_settings([&](Settings& settings) { settings.inhibited_feeders = {feeder}; });
  execute_orders_for(8s);
  ASSERT_EQ(execute(get_leader(), RestoreFeeders{}).status, CommandStatus::committed);
  execute_orders_for(10s);
  ASSERT_FALSE(grid.is_feeder_closed(feeder));

  silent_substations = unreachable_substations = {model.get_feeder_substation(feeder)};
  shed_mw = 0;
  shed_for(find_large_contingency(2));
  ASSERT_LT(shed_mw, 0.9 * entry_mw);
  execute_orders_for(3s);
  EXPECT_NEAR(shed_mw, entry_mw, 0.05 * entry_mw);
}

TEST_F(SilentAreaTest, SubstationThatDiesAtItsRecloseIsReplaced) {
  const FeederId feeder = execute(get_leader(), ShedManually{1, 0}).feeders.at(0);
  execute_orders_for(8s);
  ASSERT_EQ(execute(get_leader(), RestoreFeeders{}).status, CommandStatus::committed);
  run_until(
      [&] { return get_history().find_active_table(get_now())->image.header.recloses_feeders; });

  silent_substations = unreachable_substations = {model.get_feeder_substation(feeder)};
  shed_mw = 0;
  shed_for(find_large_contingency(2));
  ASSERT_LT(shed_mw, 0.7 * entry_mw);
  execute_orders_for(3s);
  EXPECT_KNOWN_BUG(shed_mw > 0.8 * entry_mw);
}

}  // namespace
}  // namespace ras
