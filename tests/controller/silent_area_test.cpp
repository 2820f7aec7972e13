// The make-up for a silent substation that has a feeder which a restoration has not closed.

#include "tests/controller/shed_fixture.hpp"

namespace ras {
namespace {

class SilentAreaTest : public ShedFixture {
 protected:
  /// Sheds the first available feeders of zone 0, whose substation has a large share of the
  /// entries.
  std::vector<FeederId> shed_first_feeders(double load_mw) {
    const TableDetails details = decode_stored_details(*get_history().find_newest_table());
    ShedManually shed{load_mw, 0};
    for (FeederId feeder = 0; get_total_mw(details, shed.feeders) < load_mw; ++feeder) {
      if (model.get_feeder_zone(feeder) == 0 &&
          !std::ranges::binary_search(details.unavailable_feeders, feeder)) {
        shed.feeders.push_back(feeder);
      }
    }
    return execute(get_leader(), shed).feeders;
  }
};

TEST_F(SilentAreaTest, RestorationThatHasListedNoFeederDoesNotDisableTheMakeup) {
  const FeederId feeder = shed_first_feeders(1).at(0);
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

class SilentRecloseTest : public SilentAreaTest {
 protected:
  /// Sheds load_mw, waits until the active table lists its feeders for a reclose, and silences the
  /// first one's substation.
  void start_silent_reclose(double load_mw) {
    feeders = shed_first_feeders(load_mw);
    execute_orders_for(8s);
    ASSERT_EQ(execute(get_leader(), RestoreFeeders{}).status, CommandStatus::committed);
    run_until(
        [&] { return get_history().find_active_table(get_now())->image.header.recloses_feeders; });
    silent_substations = {model.get_feeder_substation(feeders.at(0))};
    shed_mw = 0;
    ordered_feeders.clear();
  }

  void close_feeders() {
    for (const FeederId feeder : feeders) {
      grid.set_feeder_closed(feeder, true);
    }
  }

  std::vector<FeederId> feeders;
};

TEST_F(SilentRecloseTest, SubstationThatDiesAtItsRecloseIsReplaced) {
  start_silent_reclose(1);
  unreachable_substations = silent_substations;
  shed_for(find_large_contingency(2));
  ASSERT_LT(shed_mw, 0.7 * entry_mw);
  execute_orders_for(3s);
  EXPECT_GT(shed_mw, 0.8 * entry_mw);
  EXPECT_LT(shed_mw, 1.05 * entry_mw);
}

TEST_F(SilentRecloseTest, SubstationThatDiesAfterItsRecloseIsReplaced) {
  start_silent_reclose(1);
  unreachable_substations = silent_substations;
  close_feeders();
  shed_for(find_large_contingency(2));
  ASSERT_LT(shed_mw, 0.7 * entry_mw);
  execute_orders_for(3s);
  EXPECT_GT(shed_mw, 0.8 * entry_mw);
  EXPECT_LT(shed_mw, 1.05 * entry_mw);
}

TEST_F(SilentRecloseTest, UnseenRecloseAtASubstationThatHasShedCausesNoMakeup) {
  start_silent_reclose(20);
  shed_for(find_large_contingency(2));
  close_feeders();
  unreachable_substations = silent_substations;
  execute_orders_for(9s);
  EXPECT_THAT(ordered_feeders, testing::IsEmpty());
}

}  // namespace
}  // namespace ras
