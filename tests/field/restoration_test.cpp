// Which breakers a substation closes for a restoration, and how often.

#include "tests/field/restoration_fixture.hpp"

namespace ras {
namespace {

using namespace testing;

TEST_F(RestorationTest, LocallyOpenedFeederStaysOpenAcrossARestartAndIsReported) {
  report_position_for(true, 3s);
  report_position_for(false, 2s);
  EXPECT_THAT(take_messages<Heartbeat>().back().openings,
              ElementsAre(Field(&BreakerOpening::cause, OpeningCause::local)));
  EXPECT_THAT(execute_close_order(), IsEmpty());
  restart(disk);
  report_position_for(false, 3s);
  EXPECT_THAT(execute_close_order(), IsEmpty());
}

TEST_F(RestorationTest, FeederThatWasClosedAndOpenedLocallyAfterItsTripStaysOpen) {
  shed_feeder();
  report_feeder(0, true);
  report_position_for(false, 1s);
  EXPECT_THAT(execute_close_order(), IsEmpty());
}

TEST_F(RestorationTest, OrderDoesNotUndoALaterTripThanItNames) {
  shed_feeder();
  report_position_for(true, 2s);
  shed_feeder();
  EXPECT_THAT(execute_close_order(), IsEmpty());
}

TEST_F(RestorationTest, FailedBreakerThatIsOpenedLaterIsNoTrip) {
  command_manual_trip();
  report_position_for(true, 2s);
  report_position_for(false, 1s);
  EXPECT_EQ(count_confirmed_openings(), 0);
  EXPECT_THAT(execute_close_order(), IsEmpty());
}

TEST_F(RestorationTest, CommandToAnOpenBayUnderTestIsNoTrip) {
  report_feeder(0, false);
  report_feeder(0, false, 0, false);
  shed_feeder();
  EXPECT_EQ(count_confirmed_openings(), 0);
  EXPECT_THAT(execute_close_order(), IsEmpty());
}

TEST_F(RestorationTest, OpeningAfterALongPositionGapStaysOpen) {
  command_manual_trip();
  report_position_for(true, 6s, false);
  report_position_for(false, 1s);
  EXPECT_THAT(execute_close_order(), IsEmpty());
}

TEST_F(RestorationTest, CommandBeforeTheFirstPositionDoesNotRepeatAJournalledOpening) {
  map_counter();
  shed_feeder();
  restart(disk);
  shed_feeder();
  EXPECT_EQ(count_confirmed_openings(), 1);
}

// A breaker that has stayed open gives the same journal and positions, so the record says that its
// earlier position is unknown.
TEST_F(RestorationTest, TripBeforeTheFirstPositionOnAnOldJournalIsConfirmed) {
  report_position_for(false, 1s);
  const StoredFiles old_disk = disk;
  report_position_for(true, 1s);
  restart(old_disk);
  shed_feeder();
  EXPECT_THAT(take_confirmed_trips(),
              AllOf(Not(IsEmpty()),
                    Each(AllOf(Field(&TripRecord::outcome, TripOutcome::tripped),
                               Field(&TripRecord::earlier_position, EarlierPosition::unknown)))));
  EXPECT_THAT(execute_close_order(), IsEmpty());
}

TEST_F(RestorationTest, LostCloseCommandIsRepeatedALimitedNumberOfTimes) {
  shed_feeder();
  std::size_t command_count = 0;
  for (int order_index = 0; order_index < 20; ++order_index) {
    command_count += execute_close_order().size();
  }
  EXPECT_EQ(command_count, 4);
}

TEST_F(RestorationTest, CloseOntoAFaultIsNotRepeated) {
  shed_feeder();
  ASSERT_THAT(execute_close_order(), ElementsAre("0 close"));
  report_feeder(0, true);
  report_position_for(false, 3s);
  EXPECT_THAT(execute_close_order(), IsEmpty());
}

TEST_F(RestorationTest, CloseThatReachesOnlyTheIntermediatePositionIsNotRepeated) {
  shed_feeder();
  ASSERT_THAT(execute_close_order(), ElementsAre("0 close"));
  report_feeder(0, true, 0, false);
  report_position_for(false, 3s);
  EXPECT_THAT(execute_close_order(), IsEmpty());
}

TEST(BreakerBankTest, CloseThroughTheIntermediatePositionEndsTheTrip) {
  BreakerBank bank{std::array{FeederConfig{0}}};
  TimePoint now{1000s};
  const auto observe_position = [&](bool is_closed, bool is_valid) {
    now += 1s;
    bank.observe({.value = 5, .is_closed = is_closed, .is_valid = is_valid}, now, now);
  };
  std::vector<BreakerCommand> commands;
  OutputGate outputs(commands);
  observe_position(true, true);
  bank.trip({}, std::nullopt, now, outputs);
  observe_position(false, true);
  ASSERT_TRUE(bank.is_open_by_trip(0, now));
  observe_position(true, false);
  observe_position(true, true);
  EXPECT_EQ(bank.get_sheddable_mw(0), 5);
  observe_position(false, true);
  EXPECT_FALSE(bank.is_open_by_trip(0, now));
}

TEST_F(RestorationTest, CloseWhoseResultIsLostInARestartNeedsANewRestoration) {
  map_counter();
  shed_feeder();
  ASSERT_THAT(execute_close_order(), ElementsAre("0 close"));
  restart(disk);
  report_position_for(false, 3s);
  EXPECT_THAT(execute_close_order(), IsEmpty());
  issued_at.reset();
  EXPECT_THAT(execute_close_order(), ElementsAre("0 close"));
}

TEST_F(RestorationTest, JournalWriteThatOutlastsATablePeriodDelaysTheCloseOnly) {
  shed_feeder();
  for (int order_index = 0; order_index < 3; ++order_index) {
    deliver_close_order();
    advance_to(now);
    deliver_close_order();
    finish_writes();
    report_position(false);
    advance_to(now + 1100ms);
  }
  // The breaker stays open, so each round repeats the command once.
  EXPECT_THAT(take_commands(), ElementsAre("0 close", "0 close", "0 close"));
}

TEST_F(RestorationTest, NoNoticeIsDeferredWhileACloseOrderIsHeld) {
  shed_feeder();
  ASSERT_TRUE(node->is_unaffected_by(std::array{make_event(2, 5)}));
  deliver_close_order();
  EXPECT_FALSE(node->is_unaffected_by(std::array{make_event(2, 5)}));
}

TEST_F(RestorationTest, EventThatTheControllersDoNotKnowMakesTheOrderVoid) {
  shed_feeder();
  deliver(detector_a, EventNotice{make_event(1, 5)});
  report_position_for(false, 3s);
  take_commands();
  EXPECT_THAT(execute_close_order(), IsEmpty());
}

TEST_F(RestorationTest, UnderfrequencyTripIsConfirmedAfterACrashBeforeTheJournalWrite) {
  trip_on_underfrequency();
  restart(disk);
  report_feeder(9, false);
  advance_to(now + 3s);
  EXPECT_EQ(count_confirmed_openings(), 1);
}

TEST_F(RestorationTest, CloseIsNotRepeatedAfterALostState) {
  map_counter();
  shed_feeder();
  ASSERT_THAT(execute_close_order(), ElementsAre("0 close"));
  miss_state();
  report_position_for(false, 3s);
  EXPECT_THAT(execute_close_order(), IsEmpty());
}

TEST_F(RestorationTest, CloseIsNotRepeatedAfterAnOpenPositionOfBadQuality) {
  map_counter();
  shed_feeder();
  ASSERT_THAT(execute_close_order(), ElementsAre("0 close"));
  report_feeder(0, false, 0, false);
  report_position_for(false, 3s);
  EXPECT_THAT(execute_close_order(), IsEmpty());
}

TEST_F(RestorationTest, CrashBetweenTheOrderAndItsActivationDelaysTheCloseOnly) {
  map_counter();
  shed_feeder();
  advance_to(13'100ms);
  deliver_close_order();
  finish_writes();
  report_position_for(false, 500ms);
  ASSERT_THAT(take_commands(), IsEmpty());
  restart(disk);
  report_position_for(false, 3s);
  EXPECT_THAT(execute_close_order(), ElementsAre("0 close"));
}

TEST_F(RestorationTest, FeederThatOpensAfterACleanStopStaysOpenAndIsReported) {
  restart_cleanly();
  report_position_for(false, 3s);
  EXPECT_THAT(take_messages<Heartbeat>().back().openings,
              ElementsAre(AllOf(Field(&BreakerOpening::cause, OpeningCause::unproven),
                                Field(&BreakerOpening::known_at, Gt(started_at + 1s)))));
  EXPECT_THAT(execute_close_order(), IsEmpty());
}

// The order names the first trip, as it does once a backup has replaced the ledger.
TEST_F(RestorationTest, LocalOpeningThatAReadOnlyJournalMissedStaysOpenForAnOldLedger) {
  shed_feeder();
  const StoredFiles read_only_disk = disk;
  report_position_for(true, 10s);
  report_position_for(false, 3s);
  restart(read_only_disk);
  report_position_for(false, 3s);
  EXPECT_THAT(execute_close_order(), IsEmpty());
}

TEST_F(RestorationTest, BreakerIsReportedAfterItsLastCloseCommand) {
  shed_feeder();
  for (std::size_t command_count = 0; command_count < 4;
       command_count += execute_close_order().size()) {
    ASSERT_LT(TimePoint(now), started_at + 30s);
    EXPECT_THAT(take_messages<Heartbeat>(), Each(Field(&Heartbeat::unclosed_feeders, IsEmpty())));
  }
  report_position_for(false, 2s);
  const Heartbeat heartbeat = take_messages<Heartbeat>().back();
  EXPECT_THAT(heartbeat.unclosed_feeders, ElementsAre(0));
  EXPECT_EQ(heartbeat.failed_restoration_at, issued_at);
}

TEST_F(RestorationTest, OrderForAReplacedTableClosesNothing) {
  shed_feeder();
  push_table(7);
  push_table(8);
  report_position_for(false, 1500ms);
  deliver(controller, BreakerOrder{.action = BreakerAction::close,
                                   .feeders = {0},
                                   .issued_at = started_at + 1s,
                                   .expires_at = TimePoint(now + 1s),
                                   .table = get_table_id(7),
                                   .opened_at = {started_at}});
  report_position_for(false, 1s);
  EXPECT_THAT(take_commands(), IsEmpty());
}

TEST_F(RestorationTest, CommandBeforeTheFirstPositionAfterARestartProvesNoOpening) {
  restart_cleanly();
  shed_feeder();
  report_position_for(false, 2s);
  EXPECT_THAT(execute_close_order(), IsEmpty());
}

TEST_F(RestorationTest, CommandBeforeTheFirstPositionWithoutAJournalProvesNoOpening) {
  restart();
  shed_feeder();
  report_position_for(false, 2s);
  EXPECT_THAT(execute_close_order(), IsEmpty());
}

TEST_F(RestorationTest, UnprovenOpeningStaysOpenAfterACrash) {
  restart_cleanly();
  shed_feeder();
  restart(disk);
  report_position_for(false, 3s);
  EXPECT_THAT(execute_close_order(), IsEmpty());
}

TEST_F(RestorationTest, ContactBounceLeavesATripRestorable) {
  command_manual_trip();
  for (const bool is_closed : {false, true, false, true, false, true}) {
    report_feeder(0, is_closed);
    advance_to(now + 10ms);
  }
  report_position_for(false, 1s);
  EXPECT_THAT(execute_close_order(), ElementsAre("0 close"));
}

TEST_F(RestorationTest, ClosedPositionOfBadQualityPutsATripInDoubt) {
  shed_feeder();
  report_position_for(true, 500ms, false);
  report_position_for(false, 1s);
  EXPECT_THAT(execute_close_order(), IsEmpty());
}

TEST_F(RestorationTest, LongBayTestPutsATripInDoubt) {
  shed_feeder();
  report_position_for(false, 9s, false);
  restart(disk);
  report_position_for(false, 3s);
  EXPECT_THAT(execute_close_order(), IsEmpty());
}

TEST_F(RestorationTest, LongBayTestAfterTheLossOfTheJournalPutsATripInDoubt) {
  shed_feeder();
  for (const Duration valid_duration : {0s, 2s}) {
    restart();
    report_position_for(false, valid_duration);
    report_position_for(false, 9s, false);
    report_position_for(false, 2s);
    EXPECT_THAT(execute_close_order(), IsEmpty());
  }
}

TEST_F(RestorationTest, TripDuringASlowCloseIsReportedAsFailed) {
  shed_feeder();
  deliver_close_order();
  while (take_commands().empty()) {
    ASSERT_LT(TimePoint(now), started_at + 4s);
    report_position_for(false, 250ms);
  }
  ASSERT_EQ(count_confirmed_openings(), 1);
  advance_to(now + 10ms);
  const TimePoint commanded_at(now);
  command_manual_trip();
  report_position_for(false, 500ms);
  report_position_for(true, 1s);
  std::set<TripOutcome> outcomes;
  for (const Confirmation& confirmation : take_messages<Confirmation>()) {
    for (const TripRecord& trip : confirmation.trips) {
      if (trip.commanded_at >= commanded_at) {
        outcomes.insert(trip.outcome);
      }
    }
  }
  EXPECT_THAT(outcomes, ElementsAre(TripOutcome::breaker_failed));
}

TEST_F(RestorationTest, UnderfrequencyTripIsConfirmedAfterACrashBeforeItsPositionArrives) {
  trip_on_underfrequency();
  finish_writes();
  restart(disk);
  report_feeder(9, false);
  advance_to(now + 3s);
  EXPECT_EQ(count_confirmed_openings(), 1);
}

TEST_F(RestorationTest, ManualTripIsConfirmedAfterACrashBeforeItsPositionArrives) {
  command_manual_trip();
  finish_writes();
  restart(disk);
  report_position_for(false, 3s);
  EXPECT_EQ(count_confirmed_openings(), 1);
}

TEST_F(RestorationTest, JournalledCommandThatLeftTheBreakerClosedIsNoTrip) {
  command_manual_trip();
  finish_writes();
  advance_to(now + 2s);
  restart(disk);
  report_position_for(true, 1s);
  report_position_for(false, 3s);
  EXPECT_EQ(count_confirmed_openings(), 0);
  EXPECT_THAT(execute_close_order(), IsEmpty());
}

}  // namespace
}  // namespace ras
