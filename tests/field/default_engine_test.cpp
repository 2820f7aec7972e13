#include "scheme/protocol/default_layout.hpp"
#include "scheme/protocol/target_bitmap.hpp"
#include "tests/field/substation_fixture.hpp"

namespace ras {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// A degraded substation whose feeders carry 2 MW each; see restart_on_default for its default.
class DefaultEngineTest : public SubstationTest {
 protected:
  DefaultEngineTest() { restart_on_default(); }

  std::vector<FeederId> lose_power(ContingencyId contingency, std::optional<std::int32_t> power_kw,
                                   std::optional<DefaultStart> start = std::nullopt) {
    advance_to(now + 1500ms);
    event = make_event(contingency, default_version);
    event.id.sequence = ++sequence;
    event.power_kw = power_kw;
    event.default_start = start;
    return deliver_event();
  }

  std::vector<FeederId> deliver_event(std::vector<EventRecord> earlier_events = {}) {
    deliver(detector_a, EventNotice{event, std::move(earlier_events)});
    std::vector<FeederId> feeders;
    for (const BreakerCommand& command : std::exchange(node->get_actions().commands, {})) {
      EXPECT_EQ(command.cause, TripCause::local_default);
      feeders.push_back(command.actuator.get_feeder());
      report_feeder(command.actuator.get_feeder(), event.id.is_test);
    }
    return feeders;
  }

  const std::uint32_t held_layout = compute_layout_id({TimePoint(1s)});
  EventRecord event;
  std::uint32_t sequence = 0;
};

TEST_F(DefaultEngineTest, ShedsItsPartOfTheSummedLossesOnce) {
  EXPECT_THAT(lose_power(0, 20'000), IsEmpty());
  EXPECT_THAT(lose_power(0, 13'500), ElementsAre(0, 1));
  ++event.id.sequence;
  EXPECT_THAT(deliver_event(), IsEmpty());
  EXPECT_THAT(lose_power(0, 90'000), ElementsAre(2, 3));
}

TEST_F(DefaultEngineTest, QuotaFollowsThePreFaultFlowIfTheEventNamesAMissingTable) {
  advance_to(now + 12s);
  event = make_event(1, now / 2s);
  event.power_kw = 5'000;
  deliver(detector_a, EventNotice{.event = event, .pre_fault_kw = 20'000});
  EXPECT_THAT(take_commands(), ElementsAre("0 default 0 1-1", "1 default 0 1-1"));
}

TEST_F(DefaultEngineTest, IntervalStartsWhereTheReportSaysWhateverWasCounted) {
  EXPECT_THAT(lose_power(0, 90'000, DefaultStart{held_layout, 40'000}), IsEmpty());
  EXPECT_THAT(lose_power(0, 13'500, DefaultStart{held_layout, 20'000}), ElementsAre(0, 1));
}

TEST_F(DefaultEngineTest, AddsTheLossesThatWereInFlightToTheReportsStart) {
  EXPECT_THAT(lose_power(0, 20'000, DefaultStart{held_layout, 0}), IsEmpty());
  // A step of the same supply is another loss.
  advance_to(now + 100ms);
  event.id.sequence = ++sequence;
  event.detected_at += 100ms;
  event.power_kw = 20'000;
  event.remaining_kw = 6'500;
  EXPECT_THAT(deliver_event(), ElementsAre(0, 1));
}

TEST_F(DefaultEngineTest, ShedsNoShareButItsQuotaForAnotherLayout) {
  EXPECT_THAT(lose_power(0, 90'000, DefaultStart{held_layout + 1, 0}), IsEmpty());
  EXPECT_THAT(lose_power(1, 16'000, DefaultStart{held_layout + 1, 0}), ElementsAre(0, 1));
}

TEST_F(DefaultEngineTest, NegativePowerIsASupplyOnlyIfTheDetectorKnowsItsSignIsInverted) {
  EXPECT_THAT(lose_power(0, -3'500, DefaultStart{held_layout, 30'000}), IsEmpty());
  EXPECT_THAT(lose_power(0, -3'500, DefaultStart{held_layout, 30'000, true}), ElementsAre(0, 1));
}

TEST_F(DefaultEngineTest, NewFilesProtectAFeederThatTheStoredDefaultDoesNot) {
  const auto make_default = [&](std::vector<FeederId> feeders) {
    return TableImage{.id = {.digest_prefix = 1 + feeders.size()},
                      .common = encode_default_common({layout.feeder_count, 1, 10'000, 500'000, 700,
                                                       1100, 50'000, 30'000, 60'000}),
                      .zones = {encode_default_zone({.protected_feeders = std::move(feeders)})}};
  };
  const auto run_stage = [&](const StoredFiles& stored) {
    node = std::make_unique<SubstationNode>(
        NodeId{Role::substation, 0}, layout, 0,
        std::vector<FeederConfig>{{9, UnderfrequencyStage{49, 100ms}}}, make_default({9}), stored,
        ClockReading{now, TimePoint(now)});
    for (int step = 0; step < 10; ++step) {
      deliver_sample({{PointKind::frequency, 0}, 48.7F});
      advance_to(now + 100ms);
    }
    return take_commands();
  };
  ASSERT_THAT(run_stage({}), IsEmpty());
  TableImage older_default = make_default({});
  older_default.id.snapshot_time = TimePoint(1s);
  EXPECT_THAT(run_stage({{}, encode_table_image(older_default)}), IsEmpty());

  // Once a version names the stored default, it decides, also after a restart.
  confirm_time();
  const Version version = now / 2s + 1;
  TableImage image = make_image(version, make_table(version));
  image.header.default_table = older_default.id;
  deliver_image(image);
  advance_to(now + 1s);
  finish_writes();
  EXPECT_THAT(run_stage(disk), ElementsAre("9 underfrequency 0 none"));
}

TEST_F(DefaultEngineTest, BreakerThatHasFailedOnceIsUsedLast) {
  event = make_event(1, default_version);
  event.power_kw = 10'000;
  deliver(detector_a, EventNotice{event});
  ASSERT_THAT(take_commands(), ElementsAre("0 default 0 1-1"));
  advance_to(now + 30s);
  report_feeder(0, true);
  for (FeederId feeder = 3; feeder < 9; ++feeder) {
    report_feeder(feeder, false);
  }
  EXPECT_THAT(lose_power(0, 32'000), ElementsAre(1));
  EXPECT_THAT(lose_power(0, 4'000), ElementsAre(2, 0));
}

TEST_F(DefaultEngineTest, FeederWithAPositionAndNoLoadMeasurementCountsAsNominal) {
  restart_on_default({}, std::numeric_limits<float>::quiet_NaN());
  EXPECT_THAT(lose_power(0, 33'500), ElementsAre(0, 1));
}

TEST_F(DefaultEngineTest, KeepsTheSummedLossAcrossARestart) {
  EXPECT_THAT(lose_power(0, 20'000), IsEmpty());
  advance_to(now + 1s);
  advance_to(now + 1s);
  finish_writes();
  restart_on_default();
  EXPECT_THAT(lose_power(0, 13'500), ElementsAre(0, 1));
}

TEST_F(DefaultEngineTest, CountsAMissedLossThatALaterNoticeLists) {
  EventRecord missed = make_event(0, default_version);
  missed.power_kw = 20'000;
  advance_to(now + 20s);
  event = make_event(0, default_version);
  event.id.sequence = 2;
  event.power_kw = 13'500;
  EXPECT_THAT(deliver_event({missed}), ElementsAre(0, 1));
}

TEST_F(DefaultEngineTest, CountsALossHistoryOnceAndTripsNothingForIt) {
  EventRecord missed = make_event(0, default_version);
  missed.power_kw = 31'500;
  sequence = missed.id.sequence;
  deliver(detector_a, LossHistory{{missed}});
  deliver(detector_a, LossHistory{{missed}});
  EXPECT_THAT(take_commands(), IsEmpty());
  EXPECT_THAT(lose_power(0, 2'000), ElementsAre(0));
}

TEST_F(DefaultEngineTest, DoesNotCountAListedLossAgainAfterARestart) {
  EXPECT_THAT(lose_power(0, 20'000), IsEmpty());
  advance_to(now + 1s);
  advance_to(now + 1s);
  finish_writes();
  restart_on_default();
  const EventRecord earlier = std::exchange(event, make_event(0, default_version));
  event.id.sequence = 2;
  event.power_kw = 13'500;
  EXPECT_THAT(deliver_event({earlier}), ElementsAre(0, 1));
}

TEST_F(DefaultEngineTest, FeederWhoseMeterReadsAnImpossibleLoadCountsAsNominal) {
  report_feeder(0, true, 3276.7);
  advance_to(now + 1s);
  report_feeder(0, true, 3276.7);
  EXPECT_THAT(lose_power(0, 33'500), ElementsAre(0, 1));
}

TEST_F(DefaultEngineTest, ChoosesByMeasuredLoadAndPosition) {
  restart_on_default({}, 2, 3'000);
  report_feeder(0, false);
  report_feeder(1, true, -1);
  report_feeder(2, true, 6.5);
  advance_to(now + 1s);
  report_feeder(2, true, 6.5);
  EXPECT_THAT(lose_power(0, 90'000), ElementsAre(2, 3));
}

TEST_F(DefaultEngineTest, ReplacesAnAbsentOrImplausiblePower) {
  for (const auto power_kw :
       std::vector<std::optional<std::int32_t>>{std::nullopt, 0, 100'001, -20'000, INT32_MIN}) {
    restart_on_default();
    EXPECT_THAT(lose_power(0, power_kw), ElementsAre(0, 1));
  }
  restart_on_default();
  EXPECT_THAT(lose_power(0, -5'000), IsEmpty());
}

TEST_F(DefaultEngineTest, RoundsAQuotaUpWhicheverEndReportsIt) {
  EXPECT_THAT(lose_power(1, -16'000), ElementsAre(0, 1));
}

TEST_F(DefaultEngineTest, WithholdsQuotasInAStormUntilTheFrequencyHasRecovered) {
  EXPECT_THAT(lose_power(1, 15'000), ElementsAre(0));
  EXPECT_THAT(lose_power(1, 15'000), ElementsAre(1));
  EXPECT_THAT(lose_power(1, 15'000), IsEmpty());
  const auto report_frequency = [&](float frequency_hz) {
    advance_to(now + 6s);
    deliver_sample({{PointKind::frequency, 0}, frequency_hz, true, true});
  };
  report_frequency(51);
  EXPECT_THAT(lose_power(1, 15'000), IsEmpty());
  report_frequency(50.1F);
  EXPECT_THAT(lose_power(1, 15'000), ElementsAre(2));
}

TEST_F(DefaultEngineTest, ShedsNoShareThatALiveVersionHasPlacedElsewhere) {
  const auto count_trips = [&](const std::vector<FeederId>& targets) {
    restart_on_default();
    advance_to(now + 3s);
    EventNotice notice{make_event(0, 9)};
    notice.event.table.snapshot_time = TimePoint(now - 2s);
    deliver(detector_a, notice);
    if (!targets.empty()) {
      notice.targets = encode_target_bitmaps(9, targets, 100).at(0);
      deliver(detector_a, notice);
    }
    advance_to(now + 70ms);
    return take_commands().size();
  };
  EXPECT_EQ(count_trips({40}), 0);
  EXPECT_EQ(count_trips({0, 1, 40}), 2);
  EXPECT_EQ(count_trips({}), 2);
}

TEST_F(DefaultEngineTest, AFunctionalTestDoesNotCountAsALoss) {
  event = make_event(0, default_version);
  event.id.is_test = true;
  EXPECT_THAT(deliver_event(), ElementsAre(0, 1));
  EXPECT_THAT(lose_power(0, 20'000), IsEmpty());
}

TEST_F(DefaultEngineTest, AStoredArmingTableAddsFeedersForALaterLoss) {
  ArmingTable table{{.feeder_count = 10,
                     .zone_count = 1,
                     .segment_sizes = {60},
                     .contingencies = {{.loss = 20, .supply = 20}, {.loss = 20, .supply = 20}}}};
  table.zones.push_back({.feeders = {0, 1, 2, 3, 4, 5},
                         .balance_feeders = {{0, 0}, {1, 10}, {2, 20}, {3, 30}, {4, 40}, {5, 50}}});
  TableImage image = make_image(default_version, table);
  image.id.snapshot_time = TimePoint(1s);
  restart({{}, encode_table_image(image)});
  EXPECT_THAT(lose_power(0, std::nullopt), ElementsAre(0, 1));
  advance_to(now + 10s);
  report_feeder(0, true);
  EXPECT_THAT(lose_power(1, std::nullopt), ElementsAre(2, 3));
}

TEST_F(DefaultEngineTest, AStageOpensOnlyAFeederThatAStoredArmingTableLists) {
  for (const FeederId listed : {8, 9}) {
    ArmingTable table{{.feeder_count = 10, .zone_count = 1, .segment_sizes = {10}}};
    table.zones.push_back({.feeders = {listed}, .balance_feeders = {{0, 0}}});
    TableImage image = make_image(default_version, table);
    image.id.snapshot_time = TimePoint(1s);
    restart({{}, encode_table_image(image)});
    for (int step = 0; step < 10; ++step) {
      deliver_sample({{PointKind::frequency, 0}, 48.7F});
      advance_to(now + 100ms);
    }
    EXPECT_EQ(take_commands().size(), listed == 9 ? 1 : 0);
  }
}

TEST(DefaultProtectionTest, ADefaultOfAnEarlierModelLiftsNoProtection) {
  const BreakerBank breakers{std::array{FeederConfig{9}}};
  DefaultEngine engine(0, 0, breakers);
  const auto adopt_default = [&](std::uint32_t feeder_count, std::vector<FeederId> feeders) {
    const DefaultCommon common{feeder_count, 1, 10'000, 500'000, 700, 1100, 50'000, 30'000, 60'000};
    ASSERT_TRUE(
        engine.adopt({.common = encode_default_common(common),
                      .zones = {encode_default_zone({.protected_feeders = std::move(feeders)})}}));
  };
  adopt_default(10, {9});
  adopt_default(9, {});
  EXPECT_TRUE(engine.is_protected(9));
  adopt_default(10, {});
  EXPECT_FALSE(engine.is_protected(9));

  // After a restore from backup, a version names the default of the earlier model.
  adopt_default(10, {9});
  adopt_default(9, {});
  engine.rebase({TimePoint(1s), 5}, {.default_table = {}});
  EXPECT_FALSE(engine.is_protected(9));
}

TEST_F(DefaultEngineTest, AFeederStaysProtectedIfAnotherZonesSectionListsIt) {
  restart_on_default({.protected_feeders = {9}});
  for (int step = 0; step < 10; ++step) {
    deliver_sample({{PointKind::frequency, 0}, 48.7F});
    advance_to(now + 100ms);
  }
  EXPECT_THAT(take_commands(), IsEmpty());
}

}  // namespace
}  // namespace ras
