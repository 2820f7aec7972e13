// Events that follow each other, and several reports of one loss.

#include "scheme/protocol/target_bitmap.hpp"
#include "tests/field/substation_fixture.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras {
namespace {

using testing::ElementsAre;

class SubstationStormTest : public SubstationTest {
 protected:
  void deliver_loss(ContingencyId contingency, Version version, std::uint32_t sequence = 1) {
    EventRecord event = make_event(contingency, version);
    event.id.sequence = sequence;
    deliver(detector_a, EventNotice{event});
  }

  void reclose_by_hand(FeederId feeder) {
    report_feeder(feeder, false);
    advance_to(now + 2s);
    report_feeder(feeder, true);
    take_commands();
  }
};

TEST_F(SubstationStormTest, TableWithAnotherOrderDoesNotShedAgainForACarriedEvent) {
  deliver({Role::detector, 2}, EventNotice{make_event(2, 5)});
  push_table(6);
  deliver_loss(0, 5);
  advance_to(12'500ms);
  deliver_loss(1, 6);
  EXPECT_THAT(take_commands(), ElementsAre("0 table 5 0-1", "4 table 6 1-1", "5 table 6 1-1"));
}

TEST_F(SubstationStormTest, HandoverOpensAFeederThatACoveredEventHasLeftClosed) {
  deliver(detector_a, EventNotice{make_event(0, 5, 500ms)});
  advance_to(13s);
  deliver({Role::detector, 2}, EventNotice{make_event(2, 5)});
  push_table(7);
  advance_to(14'500ms);
  deliver_loss(0, 7, 2);
  EXPECT_THAT(take_commands(), ElementsAre("0 table 7 0-2"));
}

TEST_F(SubstationStormTest, LateReportOfAnEarlierLossDoesNotShedAnEventOnASecondVersion) {
  push_table(6);
  advance_to(12'500ms);
  deliver_loss(1, 6);
  advance_to(now + 120ms);
  deliver(detector_a, EventNotice{make_event(0, 5, 1s)});
  EXPECT_THAT(take_commands(), ElementsAre("4 table 6 1-1"));
}

TEST_F(SubstationStormTest, LossFromADetectorsHistoryCountsInTheNextEntry) {
  deliver(detector_a, LossHistory{{make_event(0, 5, 1200ms)}});
  deliver_loss(1, 5);
  EXPECT_THAT(take_commands(), ElementsAre("1 table 5 1-1", "2 table 5 1-1"));
}

TEST_F(SubstationStormTest, FlappingDisarmedElementLeavesTheNextLossOnItsOwnTable) {
  for (Version version = 6; version <= 12; ++version) {
    push_table(version);
    EventRecord flap = make_event(2, version - 1);
    flap.id.sequence = version;
    flap.is_disarmed = true;
    deliver({Role::detector, 2}, EventNotice{flap});
  }
  advance_to(24'500ms);
  deliver_loss(0, 12);
  EXPECT_THAT(take_commands(), ElementsAre("3 table 12 0-1"));
}

TEST_F(SubstationStormTest, ReportWithNoTableUsesTheTableThatWasHeldAtTheDetection) {
  advance_to(12'100ms);
  deliver(detector_a, EventNotice{make_event(0, default_version, 20ms, 85ms)});
  deliver_image(make_image(6, make_table(6)));
  advance_to(now + 300ms);
  EXPECT_THAT(take_commands(), ElementsAre("0 table 5 0-1"));
  EXPECT_FALSE(has_alarm(FieldAlarm::degraded));
}

TEST_F(SubstationStormTest, DefaultIsFlaggedAtStartUpAndNoTableAddsToIt) {
  restart();
  deliver_loss(0, default_version);
  EXPECT_TRUE(has_alarm(FieldAlarm::degraded));
  deliver_image(make_image(5, make_table(5)));
  advance_to(now + 300ms);
  EXPECT_THAT(take_commands(), ElementsAre("6 default 0 0-1"));
}

TEST_F(SubstationStormTest, HoldThatEndedDuringAStallWaitsForTheRestOfTheBatch) {
  push_table(6);
  advance_to(12s);
  now = 12'090ms;
  deliver(detector_a, EventNotice{make_event(1, 6, 89ms, 84ms)});
  deliver(detector_a, EventNotice{make_event(0, 5, 91ms)});
  advance_to(now);
  EXPECT_THAT(take_commands(), ElementsAre("0 table 5 0-1", "1 table 5 1-1", "2 table 5 1-1"));
}

TEST_F(SubstationStormTest, RemoteEndsReportAfterASwitchShedsNothingMore) {
  push_table(6);
  advance_to(12'010ms);
  deliver_loss(0, 5);
  advance_to(12'320ms);
  deliver_loss(0, 6, 2);
  advance_to(now + 300ms);
  EXPECT_THAT(take_commands(), ElementsAre("0 table 5 0-1"));
}

/// A supply of 20 MW was lost 1 s ago, and its feeders 0 and 1 are open. 2 and 3 are the next.
class RepeatedLossTest : public SubstationStormTest {
 protected:
  RepeatedLossTest() {
    restart_on_default();
    for (const FeederId feeder : {0, 1, 2, 3}) {
      report_feeder(feeder, true);
    }
    ArmingTable table = make_table(7);
    table.common.storm.assured_count = 3;
    table.common.segment_sizes = {40};
    table.common.contingencies[0] = {
        .loss = 20, .supply = 20, .power_kw = 20'000, .min_power_kw = 19'000};
    table.zones[0] = {.feeders = {0, 1, 2, 3},
                      .balance_feeders = {{0, 0}, {1, 10}, {2, 20}, {3, 30}}};
    advance_to(14'500ms);
    deliver_image(make_image(7, table));
    deliver_loss(0, 7);
    EXPECT_THAT(take_commands(), ElementsAre("0 table 7 0-1", "1 table 7 0-1"));
    report_feeder(0, false);
    report_feeder(1, false);
    advance_to(now + 1s);
  }

  void deliver_recovery() {
    EventRecord event = make_event(0, 7);
    event.id.sequence = 2;
    event.power_kw = 0;
    event.remaining_kw = 20'000;
    deliver(detector_a, EventNotice{event});
  }
};

TEST_F(RepeatedLossTest, ASupplyThatTripsAgainIntoItsOwnSurplusShedsNoMore) {
  deliver_recovery();
  for (const float frequency_hz : {50.4F, 50.45F, 50.5F}) {
    deliver_sample({{PointKind::frequency, 0}, frequency_hz});
    advance_to(now + 200ms);
  }
  ASSERT_THAT(take_commands(), testing::IsEmpty());
  deliver_loss(0, 7, 3);
  EXPECT_THAT(take_commands(), testing::IsEmpty());
}

TEST_F(RepeatedLossTest, ASupplyThatTripsAgainOpensWhatWasReclosedSinceItsFirstTrip) {
  deliver_recovery();
  advance_to(now + 600ms);
  report_feeder(1, true);
  advance_to(now + 100ms);
  deliver_loss(0, 7, 3);
  EXPECT_THAT(take_commands(), ElementsAre("1 table 7 0-3"));
}

TEST_F(SubstationStormTest, SupplyWithLessThanItsMinimumPowerShedsOnlyItsShare) {
  ArmingTable table = make_table(7);
  table.common.storm.assured_count = 3;
  table.common.segment_sizes = {30};
  table.common.contingencies[0] = {
      .loss = 30, .supply = 30, .power_kw = 30'000, .min_power_kw = 25'000};
  table.zones[0].balance_feeders = {{2, 0}, {1, 10}, {0, 20}};
  advance_to(14'500ms);
  deliver_image(make_image(7, table));
  EventRecord event = make_event(0, 7);
  event.power_kw = 9000;
  deliver(detector_a, EventNotice{event});
  EXPECT_THAT(take_commands(), ElementsAre("2 table 7 0-1"));
}

TEST_F(SubstationStormTest, ReliefStaysWithheldIfAnEarlierEventArrivesLater) {
  ArmingTable table = make_table(7);
  table.common.storm = {.assured_count = 1, .budget = 15};
  table.common.contingencies[0].relief = table.common.contingencies[1].relief = 10;
  advance_to(14'500ms);
  deliver_image(make_image(7, table));
  deliver(detector_a, EventNotice{make_event(1, 7, 10ms)});
  deliver(detector_a, EventNotice{make_event(0, 7, 70ms)});
  advance_to(now + 30ms);
  EXPECT_THAT(take_commands(), ElementsAre("0 table 7 0-1"));
  advance_to(now + 100ms);
  EXPECT_THAT(take_commands(), testing::IsEmpty());
}

TEST_F(SubstationStormTest, ReliefInABitmapWaitsForTheEventsThatCanWithholdIt) {
  for (const bool has_earlier_event : {false, true}) {
    const Version version = has_earlier_event ? 8 : 6;
    push_table(version - 1);
    advance_to(2s * version + 500ms);
    EventNotice notice{make_event(1, version, 10ms)};
    notice.targets = encode_target_bitmaps(version, std::vector<FeederId>{4}, 99)[0];
    notice.targets.doubtful_event_count = 1;
    deliver(detector_a, notice);
    EXPECT_THAT(take_commands(), testing::IsEmpty());
    if (has_earlier_event) {
      deliver(detector_a, EventNotice{make_event(0, version, 70ms)});
    }
    advance_to(now + 75ms);
    EXPECT_THAT(take_commands(), testing::SizeIs(has_earlier_event ? 0 : 1));
  }
}

// A quiet grid's first three events wait for nothing, so the budget can be exceeded by the relief
// of the events that a substation heard first. Here that is all of it, and the fourth adds none.
TEST_F(SubstationStormTest, OnlyTheFirstThreeEventsThatAreHeardCanExceedTheBudget) {
  ArmingTable table = make_table(7);
  table.common.storm = {.assured_count = 3, .budget = 15};
  table.common.contingencies.assign(3, {.relief = 10});
  table.zones[0].constraints[2].terms = {{{2}, 1}};
  advance_to(14'500ms);
  deliver_image(make_image(7, table));
  deliver(detector_a, EventNotice{make_event(1, 7, 10ms)});
  deliver(detector_a, EventNotice{make_event(0, 7, 20ms)});
  EXPECT_THAT(take_commands(), ElementsAre("1 table 7 1-1", "0 table 7 0-1"));
  advance_to(now + 1100ms);
  deliver_loss(0, 7, 2);
  take_commands();
  deliver({Role::detector, 2}, EventNotice{make_event(2, 7)});
  advance_to(now + 100ms);
  EXPECT_THAT(take_commands(), testing::IsEmpty());
}

TEST_F(SubstationStormTest, ThirdEventOpensNoReliefThatAFourthInFlightWithholds) {
  ArmingTable table = make_table(7);
  table.common.storm = {.assured_count = 3, .budget = 15};
  table.common.contingencies.assign(3, {.relief = 10});
  table.zones[0].constraints[2].terms = {{{2}, 1}};
  advance_to(14'500ms);
  deliver_image(make_image(7, table));
  std::vector<EventRecord> events = {make_event(0, 7, 1300ms), make_event(0, 7, 30ms),
                                     make_event(2, 7, 20ms), make_event(1, 7, 10ms)};
  events[1].id.sequence = 2;
  deliver(detector_a, EventNotice{events[3], {events[0], events[1]}});
  deliver({Role::detector, 2}, EventNotice{events[2]});
  advance_to(now + 100ms);
  ASSERT_THAT(list_entry_feeders(table, events), testing::Not(testing::Contains(1)));
  EXPECT_KNOWN_BUG(std::ranges::count(take_commands(), "1 table 7 1-1") == 0);
}

TEST_F(SubstationStormTest, ReliefWaitsOnlyIfTwoDifferentContingenciesCanExceedTheBudget) {
  const auto has_prompt_trip = [&](Version version, std::uint32_t budget) {
    ArmingTable table = make_table(version);
    table.common.storm = {.assured_count = 0, .budget = budget};
    table.common.contingencies = {{.relief = 10}, {.relief = 10}, {.relief = 500}};
    advance_to(2s * version + 500ms);
    deliver_image(make_image(version, table));
    take_commands();
    deliver(detector_a, EventNotice{make_event(version % 2, version)});
    return !take_commands().empty();
  };
  EXPECT_FALSE(has_prompt_trip(7, 519));
  EXPECT_TRUE(has_prompt_trip(8, 520));
}

TEST_F(SubstationStormTest, TwoSuppliesInFlightShareTheHeadroom) {
  const auto has_prompt_trip = [&](Version version, std::uint32_t budget) {
    ArmingTable table = make_table(version);
    table.common.storm = {.assured_count = 0, .budget = budget};
    table.common.balance_headroom = 500;
    table.common.contingencies.assign(3, {.loss = 500, .supply = 500, .relief = 300});
    table.common.contingencies[version % 2] = {.relief = 10};
    advance_to(2s * version + 500ms);
    deliver_image(make_image(version, table));
    take_commands();
    deliver(detector_a, EventNotice{make_event(version % 2, version)});
    return !take_commands().empty();
  };
  EXPECT_FALSE(has_prompt_trip(7, 109));
  EXPECT_TRUE(has_prompt_trip(8, 110));
}

TEST_F(SubstationStormTest, OwnTableForAReportWithNoneDoesNotChooseTheVersionAfterAPause) {
  advance_to(11s);
  deliver({Role::detector, 2}, EventNotice{make_event(2, default_version)});
  push_table(6);
  advance_to(12'500ms);
  deliver_loss(1, 6);
  EXPECT_THAT(take_commands(), ElementsAre("4 table 6 1-1"));
}

TEST_F(SubstationStormTest, OwnTableForAReportWithNoneChoosesTheVersionUntilAPause) {
  push_table(6);
  advance_to(11'900ms);
  deliver({Role::detector, 2}, EventNotice{make_event(2, default_version)});
  for (const ContingencyId contingency : {0, 1}) {
    advance_to(now + 300ms);
    deliver_loss(contingency, 6);
  }
  EXPECT_THAT(take_commands(), ElementsAre("0 table 5 0-1", "1 table 5 1-1", "2 table 5 1-1"));
}

TEST_F(SubstationStormTest, VersionIsTheSameIfEveryCopyOfThePreferredReportIsLost) {
  push_table(6);
  advance_to(12'500ms);
  const EventRecord preferred = make_event(0, 6, 20ms, 85ms);
  deliver(detector_a, EventNotice{make_event(0, 5, 20ms, 85ms)});
  advance_to(now + 200ms);
  deliver({Role::detector, 1}, EventNotice{preferred});
  const auto commands = take_commands();
  ASSERT_EQ(commands.size(), 1);
  EXPECT_KNOWN_BUG(commands[0] == "3 table 6 0-1");
}

TEST_F(SubstationStormTest, TripsOnTimeWithNeitherTheTableNorTheBitmapOfThePreferredReport) {
  advance_to(12'500ms);
  deliver(detector_a, EventNotice{make_event(0, 5, 20ms, 85ms)});
  deliver({Role::detector, 1}, EventNotice{make_event(0, 6, 20ms, 85ms)});
  advance_to(now + 80ms);
  const bool has_tripped_on_time = !node->get_actions().commands.empty();
  deliver_image(make_image(6, make_table(6)));
  advance_to(now + 1ms);
  ASSERT_THAT(take_commands(), ElementsAre("3 table 6 0-1"));
  EXPECT_KNOWN_BUG(has_tripped_on_time);
}

// Both detectors were paused, and resume with different tables.
TEST_F(SubstationStormTest, ExpiredReportsChooseOneVersionInEitherOrderOfArrival) {
  for (const auto& versions : {std::array<Version, 2>{5, 6}, {6, 5}}) {
    restart();
    push_table(5);
    push_table(6);
    advance_to(std::max<Duration>(now, 12'600ms));
    for (const Version version : versions) {
      deliver(detector_a, EventNotice{make_event(0, version, 450ms, 525ms)});
    }
    deliver_loss(1, 6);
    EXPECT_THAT(take_commands(), ElementsAre("4 table 6 1-1", "5 table 6 1-1"));
  }
}

TEST_F(SubstationStormTest, HighestSequenceDoesNotDisarmAContingency) {
  push_table(7, {{0, UINT32_MAX}});
  advance_to(14'500ms);
  deliver_loss(0, 7);
  EXPECT_THAT(take_commands(), ElementsAre("0 table 7 0-1"));
}

TEST_F(SubstationStormTest, LossAfterARecloseByHandIsShedOnTheSameTable) {
  deliver_loss(0, 5);
  reclose_by_hand(0);
  deliver_loss(0, 5, 2);
  EXPECT_THAT(take_commands(), ElementsAre("0 table 5 0-2"));
}

TEST_F(SubstationStormTest, RecloseByHandDoesNotArmAFeederThatTheSettingsExclude) {
  // The default lists feeder 8, and omits 9, as it does an inhibited one or one beyond a cap.
  restart_on_default();
  report_feeder(9, true);
  ArmingTable table = make_table(7);
  table.zones[0] = {.constraints = {{0, {{{0}, 1}}, {{8}, {9}}}}};
  index_armed_feeders(table.zones[0]);
  advance_to(14'500ms);
  deliver_image(make_image(7, table));
  deliver_loss(0, 7);
  ASSERT_THAT(take_commands(), ElementsAre("8 table 7 0-1", "9 table 7 0-1"));
  report_feeder(8, false);
  report_feeder(9, false);
  table.zones[0] = {};
  advance_to(18'500ms);
  deliver_image(make_image(9, table));
  report_feeder(8, true);
  report_feeder(9, true);
  advance_to(19'500ms);
  deliver_loss(0, 9, 2);
  EXPECT_THAT(take_commands(), ElementsAre("8 table 9 0-2"));
}

TEST_F(SubstationStormTest, TableThatHasMeasuredARecloseByHandDecidesAlone) {
  deliver_loss(0, 5);
  reclose_by_hand(0);
  push_table(8);
  advance_to(16'500ms);
  deliver_loss(0, 8, 2);
  EXPECT_THAT(take_commands(), ElementsAre("3 table 8 0-2"));
}

TEST_F(SubstationStormTest, LossAfterARecloseByHandIsShedWithNoControllers) {
  advance_to(30s);
  deliver_loss(0, default_version);
  reclose_by_hand(6);
  advance_to(now + 15min);
  deliver_loss(0, default_version, 2);
  EXPECT_THAT(take_commands(), ElementsAre("6 default 0 0-2"));
}

TEST(TableStore, KeepsWhatThePreviousTableRetainedUntilTheNextPush) {
  const auto make_id = [](Version version, Duration snapshot_time) {
    return TableId{TimePoint(snapshot_time), version};
  };
  TableStore tables;
  for (const TableId& id : {make_id(1, 1s), make_id(2, 9s), make_id(3, 15s)}) {
    tables.add({id});
  }
  EXPECT_NE(tables.find(make_id(1, 1s)), nullptr);
  tables.add({make_id(4, 17s)});
  EXPECT_EQ(tables.find(make_id(1, 1s)), nullptr);
  // An older version with a later snapshot is misdated.
  tables.add({make_id(5, 16s)});
  EXPECT_EQ(tables.find(make_id(4, 17s)), nullptr);
}

}  // namespace
}  // namespace ras
