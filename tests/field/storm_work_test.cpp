// A substation's work for a notice must not grow with the number of live events.

#include "scheme/table/entry_cache.hpp"
#include "tests/field/substation_fixture.hpp"

namespace ras {
namespace {

constexpr ContingencyId storm_size = 100;

class NoticeWorkTest : public SubstationTest {
 protected:
  /// Contingency 0 selects feeder 0, and the last one feeder 1.
  static TableImage make_storm_image(Version version) {
    ArmingTable table{{.feeder_count = 10, .zone_count = 1, .uses_running_maximum = true}};
    table.common.contingencies.resize(storm_size);
    table.zones.push_back(
        {.feeders = {0, 1},
         .constraints = {{0, {{{0}, 1}}, {{0, 0}}}, {1, {{{storm_size - 1}, 1}}, {{1, 0}}}}});
    TableImage image = make_image(version, table);
    image.header.format_level = FormatLevel::level_1;
    return image;
  }

  NoticeWorkTest() {
    const std::vector<FeederConfig> feeders = {{0}, {1}};
    SchemeLayout storm_layout = layout;
    storm_layout.contingency_sites.assign(storm_size, 0);
    node = std::make_unique<SubstationNode>(NodeId{Role::substation, 0}, storm_layout, 0, feeders,
                                            make_image(0, make_table(0)), StoredFiles{},
                                            ClockReading{now, TimePoint(now)});
    confirm_time();
    advance_to(11s);
    deliver_image(make_storm_image(6));
    advance_to(12'100ms);
  }

  std::size_t get_evaluation_count() const {
    return dynamic_cast<const SubstationNode&>(*node).get_evaluation_count();
  }

  /// The losses are 10 ms apart, so 40 are live at once.
  void deliver_storm(Duration hold) {
    for (ContingencyId id = 0; id < storm_size; ++id) {
      advance_to(now + 10ms);
      EventRecord event = make_event(id, 6, 20ms, hold);
      deliver(detector_a, EventNotice{event});
    }
    advance_to(now + 100ms);
  }
};

TEST_F(NoticeWorkTest, EachEventIsEvaluatedOnce) {
  deliver_storm(0ms);
  EXPECT_THAT(take_commands(), testing::ElementsAre("0 table 6 0-1", "1 table 6 99-1"));
  EXPECT_EQ(get_evaluation_count(), storm_size);
}

TEST_F(NoticeWorkTest, HeldEventIsEvaluatedOnlyWhenAHoldInItsPrefixEnds) {
  deliver_storm(45ms);
  EXPECT_THAT(take_commands(), testing::ElementsAre("0 table 6 0-1", "1 table 6 99-1"));
  // On arrival, at the end of the two earlier holds, and at the end of its own.
  EXPECT_LE(get_evaluation_count(), 4 * storm_size);
}

TEST_F(NoticeWorkTest, EarlierReportCausesAnEvaluationOfTheLaterEventsOnly) {
  deliver(detector_a, EventNotice{make_event(1, 6, 60ms)});
  deliver(detector_a, EventNotice{make_event(2, 6, 20ms)});
  deliver(detector_a, EventNotice{make_event(3, 6, 40ms)});
  EXPECT_EQ(get_evaluation_count(), 4);
}

TEST_F(NoticeWorkTest, EachPrefixReadsTheTermsOnce) {
  const CachedTable table = decode_cached_table(make_storm_image(6), 0, TimePoint(now)).value();
  EventLog log([](TimePoint /*detected_at*/) { return TableId{}; });
  TargetSelector selector;
  for (ContingencyId id = 0; id < storm_size; ++id) {
    advance_to(now + 10ms);
    log.replace_report(make_event(id, 6));
    selector.select_targets(log, log.find_prefix(log.get_events().back()), *table.content,
                            [](const TableId& /*id*/) { return nullptr; });
  }
  const EntryCache* const cache = table.content->common.entries.get_cache();
  ASSERT_NE(cache, nullptr);
  // One extent and one entry for each prefix. A full cache also drops the last entry.
  EXPECT_LE(cache->get_miss_count(), 2 * storm_size + storm_size / 4);
}

}  // namespace
}  // namespace ras
