// An order obeys the settings that are committed when it is decided, before any table has them.

#include "controller/tables/table_in_use.hpp"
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

TEST_F(OrderSettings, RevisionIsNotInUseWhileAnEventIsOpenAgainstAnEarlierTable) {
  change_settings([](Settings& settings) { settings.inhibited_feeders = {0}; });
  run_until([&] { return get_history().find_newest_table()->settings_revision == 1; });
  const TimePoint activation_time = get_history().find_newest_table()->image.header.activation_time;
  run_for(activation_time - get_now() - 300ms);
  shed_for(find_large_contingency());
  run_for(1s);
  ASSERT_EQ(get_history().find_active_table(get_now())->settings_revision, 1);
  EXPECT_EQ(find_table_in_use(*get_view(get_leader()))->settings_revision, 0);
  run_for(2s);
  EXPECT_EQ(find_table_in_use(*get_view(get_leader()))->settings_revision, 1);
}

TEST_F(OrderSettings, PrioritiesThatAreInUseAfterAnEventChooseTheShed) {
  do_detectors_acknowledge = true;
  run_for(4s);
  shed_for(model.contingencies.size() - 1);
  change_settings([](Settings& settings) { std::ranges::reverse(settings.zone_priorities); });
  run_until([&] { return is_revision_fully_used(*get_view(get_leader()), 1); });
  const ComputedTable table = decode_stored_table(*find_table_in_use(*get_view(get_leader())));
  const auto& [common, zones] = table.table;
  const EntryExtent extent = extend_entry(common, {}, {}, {common.balance_headroom + 1});
  std::vector<FeederId> entry;
  for (const ZoneSection& zone : zones) {
    std::vector<FeederId> zone_entry;
    select_feeders(common, zone, {}, extent, zone_entry);
    entry.insert(entry.end(), zone_entry.begin(), zone_entry.end());
  }
  ASSERT_EQ(entry.size(), 1);
  EXPECT_EQ(model.get_feeder_zone(entry[0]), model.zones.size() - 1);
}

TEST_F(OrderSettings, RestartedControllersKnowTheLoadsOfShedFeeders) {
  do_detectors_acknowledge = true;
  grid.step_load(-40);
  run_for(4s);
  const std::vector<FeederId> feeders = execute(get_leader(), ShedManually{20}).feeders;
  execute_orders_for(4s);
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    start_controller(index);
    run_for(5s);
  }
  for (const FeederId feeder : feeders) {
    EXPECT_NEAR(get_view(get_leader())->grid_snapshot->feeders[feeder].max_mw /
                    model.feeders[feeder].load_mw,
                0.6, 0.03);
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
