#include "protocol/target_bitmap.hpp"
#include "tests/field/substation_fixture.hpp"

namespace ras {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;
using testing::StartsWith;

/// Excludes feeder 0, from 500 ms after the event.
BreakerOrder make_exclusion(const EventRecord& event) {
  return {.feeders = {0},
          .issued_at = event.detected_at + 500ms,
          .expires_at = event.detected_at + 2s,
          .event = event,
          .is_exclusion = true};
}

/// Event 0-1 has just commanded feeder 0.
class TrippedSubstationTest : public SubstationTest {
 protected:
  TrippedSubstationTest() : notice{make_event(0, 5)} {
    deliver(controller, TimeReply{now, TimePoint(now)});
    report_feeder(0, true);
    deliver(detector_a, notice);
    take_commands();
  }

  BreakerOrder make_close_order(Version version) {
    return {.action = BreakerAction::close,
            .feeders = {0},
            .issued_at = TimePoint(now),
            .expires_at = TimePoint(now + 2s),
            .table = get_table_id(version)};
  }

  EventNotice notice;
};

TEST_F(TrippedSubstationTest, ConfirmationIsRepeatedAcrossRestartUntilAcknowledged) {
  report_feeder(0, false, 0);
  advance_to(now + 10ms);
  const TripRecord trip = take_messages<Confirmation>().at(0).trips.at(0);
  EXPECT_EQ(trip.outcome, TripOutcome::tripped);
  EXPECT_EQ(trip.load_mw, 2);
  advance_to(now + 200ms);
  finish_writes();
  restart(disk);
  advance_to(now);
  EXPECT_THAT(take_messages<Confirmation>().at(0).trips, ElementsAre(trip));
  deliver(controller, Acknowledgement{{}, {trip}});
  advance_to(now + 5s);
  EXPECT_THAT(take_messages<Confirmation>(), IsEmpty());
}

/// Feeder 0 has reclosed at the activation of version 7, which detector A has missed.
class RestoredSubstationTest : public TrippedSubstationTest {
 protected:
  RestoredSubstationTest() {
    report_feeder(0, false);
    advance_to(13s);
    TableImage image = make_image(7, make_table(7), {{0, 1}});
    image.header.recloses_feeders = true;
    deliver_image(image);
    deliver(controller, make_close_order(7));
    finish_writes();
    finish_writes();
    advance_to(14'500ms);
    EXPECT_THAT(take_commands(), ElementsAre("0 close"));
    report_feeder(0, true);
  }

  /// With the bitmap of both events.
  void deliver_stale_event(Version version) {
    EventRecord event = make_event(1, version, 20ms, 85ms);
    event.open_since = notice.event.open_since;
    const std::array<FeederId, 3> entry{0, 1, 2};
    deliver(detector_a,
            EventNotice{event, {notice.event}, encode_target_bitmaps(5, entry, 750).at(0)});
    advance_to(now + 100ms);
  }
};

TEST_F(RestoredSubstationTest, StalePinStartsAnEpisodeOnTheRestorationsTable) {
  deliver_stale_event(5);
  EXPECT_THAT(take_commands(), ElementsAre("1 table 7 1-1"));
}

TEST_F(RestoredSubstationTest, TableThatArrivedOnAFastClockStillCorrectsAStalePin) {
  restart({}, 37s);
  TableImage image = make_image(7, make_table(7), {{0, 1}});
  image.header.recloses_feeders = true;
  deliver_image(image);
  deliver(controller, TimeReply{now, TimePoint(now)});
  advance_to(now + 200ms);
  deliver_stale_event(5);
  EXPECT_THAT(take_commands(), ElementsAre("1 table 7 1-1"));
}

TEST_F(RestoredSubstationTest, DefaultPinDoesNotJoinTheRestoredEpisode) {
  advance_to(16'500ms);
  deliver_stale_event(default_version);
  EXPECT_THAT(take_commands(), ElementsAre("7 default 0 1-1"));
}

TEST_F(RestoredSubstationTest, RestartedSubstationIgnoresTheRestoredEpisodesBitmap) {
  restart(disk);
  deliver_stale_event(5);
  EXPECT_THAT(take_commands(), IsEmpty());
  deliver_image(make_image(7, make_table(7), {{0, 1}}));
  EXPECT_THAT(take_commands(), ElementsAre("1 table 7 1-1"));
}

TEST_F(RestoredSubstationTest, LateReportIsCorrectedAfterTheRestorationsTableHasBeenDropped) {
  EventRecord late = make_event(2, 5);
  late.open_since = notice.event.open_since;
  push_table(20, {{0, 1}});
  EventRecord event = make_event(1, default_version, 90ms);
  event.open_since = late.open_since;
  deliver(detector_a, EventNotice{event, {notice.event, late}});
  EXPECT_THAT(take_commands(), ElementsAre("7 default 0 1-1"));
}

TEST_F(RestoredSubstationTest, LaterRestorationDoesNotReplaceTheCurrentOneInTheJournal) {
  TableImage image = make_image(8, make_table(8), {{0, 1}});
  image.header.recloses_feeders = true;
  deliver_image(image);
  deliver(controller, make_close_order(8));
  finish_writes();
  restart(disk);
  deliver_stale_event(5);
  EXPECT_THAT(take_commands(), IsEmpty());
}

TEST_F(RestoredSubstationTest, EventThatTheRestorationsLeaderMissedIsRefusedOnASlowClock) {
  now = 11s;
  restart(disk);
  deliver(detector_a, EventNotice{make_event(1, default_version, 90ms)});
  EXPECT_THAT(take_commands(), IsEmpty());
}

TEST_F(TrippedSubstationTest, RestartDoesNotLetAnEarlierCloseOrderUndoATrip) {
  const BreakerOrder order = make_close_order(5);
  restart();
  deliver(controller, TimeReply{now, TimePoint(now)});
  deliver_image(make_image(5, make_table(5)));
  deliver(controller, order);
  finish_writes();
  EXPECT_THAT(take_commands(), IsEmpty());
}

TEST_F(TrippedSubstationTest, RecloseNeedsAConfirmedTime) {
  restart();
  push_table(6, {{0, 1}});
  advance_to(13s);
  deliver(controller, make_close_order(6));
  finish_writes();
  EXPECT_THAT(take_commands(), IsEmpty());
  deliver(controller, TimeReply{now, TimePoint(now)});
  deliver(controller, make_close_order(6));
  finish_writes();
  EXPECT_THAT(take_commands(), ElementsAre("0 close"));
}

TEST_F(SubstationTest, TableThatArrivesDuringTheHoldDoesNotCorrectTheRecord) {
  advance_to(12'100ms);
  const EventNotice notice{make_event(0, 5, 20ms, 85ms)};
  deliver(detector_a, notice);
  TableImage image = make_image(6, make_table(6));
  image.header.recloses_feeders = true;
  deliver_image(image);
  deliver(detector_b, notice);
  advance_to(now + 100ms);
  EXPECT_THAT(take_commands(), ElementsAre("0 table 5 0-1"));
}

TEST_F(TrippedSubstationTest, CoveredEpisodeIsKeptForADetectorThatMissedItsTables) {
  report_feeder(0, false);
  push_table(20, {{0, 1}});
  EventRecord event = make_event(1, default_version, 90ms);
  event.open_since = notice.event.open_since;
  deliver(detector_a, EventNotice{event});
  EXPECT_THAT(take_commands(),
              ElementsAre("6 default 0 1-1", "7 default 0 1-1", "8 default 0 1-1"));
}

TEST_F(TrippedSubstationTest, BreakerFailureIsReportedAndCorrected) {
  advance_to(now + 100ms);
  EXPECT_EQ(take_messages<Confirmation>().at(0).trips.at(0).outcome, TripOutcome::breaker_failed);
  report_feeder(0, false);
  advance_to(now + 10ms);
  EXPECT_EQ(take_messages<Confirmation>().at(0).trips.at(0).outcome, TripOutcome::tripped);
}

TEST_F(SubstationTest, LaterEventSkipsFeederThatMakeupHasReplaced) {
  const EventRecord missed = make_event(0, 5, 600ms);
  deliver(controller, make_exclusion(missed));
  EXPECT_THAT(take_commands(), IsEmpty());
  deliver(detector_a, EventNotice{make_event(1, 5), {missed}});
  advance_to(now + 100ms);
  EXPECT_THAT(take_commands(), AllOf(Not(IsEmpty()), Each(Not(StartsWith("0 ")))));
}

TEST_F(SubstationTest, ExclusionAppliesWhenTheLaterNoticeOmitsItsEvent) {
  deliver(controller, make_exclusion(make_event(0, 5, 600ms)));
  deliver(detector_a, EventNotice{make_event(1, 5)});
  advance_to(now + 100ms);
  EXPECT_THAT(take_commands(), AllOf(Not(IsEmpty()), Each(Not(StartsWith("0 ")))));
}

TEST_F(SubstationTest, EventThatOnlyAnExclusionNamesExtendsALiveEntry) {
  ArmingTable table = make_table(7);
  table.zones.front().constraints = {{0, {{{0}, 1}}, {{0, 0}}}, {1, {{{0, 1}, 1}}, {{1, 0}}}};
  advance_to(13s);
  deliver_image(make_image(7, table));
  advance_to(15s);
  const EventRecord missed = make_event(0, 7, 600ms);
  deliver(detector_a, EventNotice{make_event(1, 7)});
  advance_to(now + 100ms);
  EXPECT_THAT(take_commands(), IsEmpty());
  deliver(controller, make_exclusion(missed));
  EXPECT_THAT(take_commands(), ElementsAre("1 table 7 1-1"));
}

Exclusions make_relayed_exclusions(const EventRecord& event) {
  return {event.id, event.detected_at + 500ms,
          encode_target_bitmaps(5, std::vector<FeederId>{0}, max_bitmap_size).at(0)};
}

TEST_F(SubstationTest, ExclusionInARepeatedNoticeNeedsNoController) {
  const EventRecord missed = make_event(0, 5, 600ms);
  EventNotice notice{make_event(1, 5), {missed}};
  deliver(detector_a, notice);
  notice.exclusions = make_relayed_exclusions(missed);
  deliver(detector_b, notice);
  EXPECT_TRUE(node->is_redundant(notice, now));
  advance_to(now + 400ms);
  EXPECT_THAT(take_commands(), ElementsAre("1 table 5 1-1", "2 table 5 1-1"));
}

TEST_F(SubstationTest, RelayedExclusionOfAnotherEpisodeHasNoEffect) {
  const EventRecord earlier = make_event(1, 3, 4s);
  deliver(detector_a, EventNotice{earlier});
  deliver(detector_a, EventNotice{make_event(0, 5), {}, {}, make_relayed_exclusions(earlier)});
  EXPECT_THAT(take_commands(), ElementsAre("0 table 5 0-1"));
}

TEST_F(SubstationTest, TargetOfMissedEventWaitsForAnExclusion) {
  const EventRecord missed = make_event(0, 5, 600ms);
  deliver(detector_a, EventNotice{make_event(1, 5, 20ms), {missed}});
  advance_to(now + 60ms);
  deliver(controller, make_exclusion(missed));
  advance_to(now + 100ms);
  EXPECT_THAT(take_commands(), AllOf(Not(IsEmpty()), Each(Not(StartsWith("0 ")))));
}

TEST_F(SubstationTest, TargetOfMissedEventWaitsLongerOnceTheDeadlineHasPassed) {
  deliver(detector_a, EventNotice{make_event(1, 5, 150ms), {make_event(0, 5, 900ms)}});
  advance_to(now + 50ms);
  EXPECT_THAT(take_commands(), ElementsAre("1 table 5 1-1", "2 table 5 1-1"));
  advance_to(now + 10ms);
  EXPECT_THAT(take_commands(), ElementsAre("0 table 5 1-1"));
}

TEST_F(TrippedSubstationTest, MakeupIsExecutedAfterTheCoveringTableAndRefusedAfterAReclose) {
  push_table(6, {{0, 1}});
  finish_writes();
  report_feeder(0, false);
  advance_to(now + 200ms);
  finish_writes();
  ASSERT_THAT(decode_journal(disk.journal)->covered_counts, Not(IsEmpty()));
  const auto make_makeup_order = [&](FeederId feeder) {
    return BreakerOrder{.feeders = {feeder},
                        .issued_at = TimePoint(now),
                        .expires_at = TimePoint(now + 1s),
                        .event = notice.event,
                        .version = 5};
  };
  deliver(controller, make_makeup_order(4));
  advance_to(12'100ms);
  deliver(controller, make_close_order(6));
  deliver(controller, make_makeup_order(5));
  EXPECT_THAT(take_commands(), ElementsAre("4 makeup 5 0-1", "0 close"));
}

TEST_F(TrippedSubstationTest, UnknownPositionIsNotBreakerFailure) {
  report_feeder(0, true, 0, false);
  advance_to(now + 1s);
  EXPECT_THAT(take_messages<Confirmation>(), IsEmpty());
}

TEST_F(TrippedSubstationTest, RecloseWaitsForCoverageAndDurability) {
  push_table(6);
  deliver(controller, make_close_order(6));
  finish_writes();
  EXPECT_THAT(take_commands(), IsEmpty());

  push_table(7, {{0, 1}});
  deliver(controller, make_close_order(6));
  finish_writes();
  finish_writes();
  EXPECT_THAT(take_commands(), IsEmpty()) << "version 7 is not active yet";

  push_table(8, {{0, 1}, {1, 1}});
  const BreakerOrder order = make_close_order(7);
  deliver(controller, order);
  finish_writes(false);
  EXPECT_THAT(take_commands(), IsEmpty());
  EXPECT_TRUE(has_alarm(FieldAlarm::disk_failure));
  advance_to(now + 500ms);
  finish_writes();
  deliver(controller, order);
  EXPECT_THAT(take_commands(), ElementsAre("0 close"));
}

TEST_F(TrippedSubstationTest, RecloseIsHeldUntilItsTableActivates) {
  push_table(6, {{0, 1}});
  push_table(7, {{0, 1}});
  deliver(controller, make_close_order(7));
  finish_writes();
  finish_writes();
  advance_to(13'999ms);
  EXPECT_THAT(take_commands(), IsEmpty());
  advance_to(14s);
  EXPECT_THAT(take_commands(), ElementsAre("0 close"));
}

TEST_F(TrippedSubstationTest, EventVoidsAHeldReclose) {
  push_table(6, {{0, 1}});
  push_table(7, {{0, 1}});
  deliver(controller, make_close_order(7));
  finish_writes();
  finish_writes();
  deliver(detector_a, EventNotice{make_event(1, 6)});
  advance_to(15s);
  EXPECT_THAT(take_commands(), Each(Not("0 close")));
}

TEST_F(TrippedSubstationTest, ClosedEventTripsNothingAfterRestartWithClockSetBack) {
  const Duration event_time = now;
  push_table(7, {{0, 1}});
  advance_to(14s);
  deliver(controller, make_close_order(7));
  finish_writes();
  finish_writes();
  ASSERT_THAT(take_commands(), ElementsAre("0 close"));
  now = event_time;
  restart(disk);
  push_table(5);
  deliver(detector_a, notice);
  EXPECT_THAT(take_commands(), IsEmpty());
}

TEST_F(TrippedSubstationTest, NextOperationTripsAgainAndReplayedCloseIsIgnored) {
  push_table(7, {{0, 1}});
  advance_to(14s);
  const BreakerOrder order = make_close_order(7);
  deliver(controller, order);
  finish_writes();
  finish_writes();
  advance_to(now + 500ms);
  EventRecord next = make_event(0, 7);
  next.id.operation_count = 2;
  deliver(detector_a, EventNotice{next});
  deliver(controller, order);
  EXPECT_THAT(take_commands(), ElementsAre("0 close", "0 table 7 0-2"));
}

TEST_F(TrippedSubstationTest, MakeupOrderIsIdempotentAndExpires) {
  BreakerOrder order{.feeders = {4},
                     .issued_at = TimePoint(now),
                     .expires_at = TimePoint(now + 1s),
                     .event = notice.event,
                     .version = 5};
  deliver(controller, order);
  deliver(controller, order);
  advance_to(now + 2s);
  order.feeders = {5};
  deliver(controller, order);
  EXPECT_THAT(take_commands(), ElementsAre("4 makeup 5 0-1"));
}

}  // namespace
}  // namespace ras
