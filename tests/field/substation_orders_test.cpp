#include "scheme/protocol/target_bitmap.hpp"
#include "tests/field/substation_fixture.hpp"

namespace ras {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

/// Event 0-1 has just commanded feeder 0.
class TrippedSubstationTest : public SubstationTest {
 protected:
  TrippedSubstationTest() : notice{make_event(0, 5)} {
    confirm_time();
    report_feeder(0, true);
    deliver(detector_a, notice);
    take_commands();
  }

  BreakerOrder make_close_order(Version version, OpeningId confirmed_id = no_opening_id) {
    return {.action = BreakerAction::close,
            .feeders = {0},
            .issued_at = TimePoint(now),
            .expires_at = TimePoint(now + 2s),
            .table = get_table_id(version),
            .confirmed_ids = {confirmed_id}};
  }

  /// Advances the time, and publishes feeder 0 as open at both ends.
  void report_open_until(Duration time) {
    report_feeder(0, false);
    advance_to(time);
    report_feeder(0, false);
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

TEST_F(TrippedSubstationTest, UnacknowledgedTripIsRepeatedWhenItsBreakerCloses) {
  report_feeder(0, false, 0);
  advance_to(now + 200ms);
  const TripRecord trip = take_messages<Confirmation>().at(0).trips.at(0);
  report_feeder(0, true);
  advance_to(now);
  EXPECT_THAT(take_messages<Confirmation>(),
              ElementsAre(testing::Field(&Confirmation::trips, testing::Contains(trip))));
}

TEST_F(TrippedSubstationTest, RecloseNeedsAConfirmedTime) {
  restart_unconfirmed();
  report_feeder(0, false);
  // The opening's ID is the time at which its observation began.
  const auto id = static_cast<OpeningId>(now.count());
  push_table(6, {{0, 1}});
  report_open_until(13s);
  deliver(controller, make_close_order(6, id));
  finish_writes();
  EXPECT_THAT(take_commands(), IsEmpty());
  confirm_time();
  deliver(controller, make_close_order(6, id));
  finish_writes();
  finish_writes();
  EXPECT_THAT(take_commands(), ElementsAre("0 close"));
}

TEST_F(TrippedSubstationTest, BreakerFailureIsReportedAndCorrected) {
  advance_to(now + 100ms);
  EXPECT_EQ(take_messages<Confirmation>().at(0).trips.at(0).outcome, TripOutcome::breaker_failed);
  report_feeder(0, false);
  advance_to(now + 10ms);
  EXPECT_EQ(take_messages<Confirmation>().at(0).trips.at(0).outcome, TripOutcome::tripped);
}

TEST_F(SubstationTest, LaterEventDoesNotOpenTheTargetsOfAnExpiredOne) {
  deliver(detector_a, EventNotice{make_event(1, 5), {make_event(0, 5, 600ms)}});
  advance_to(now + 400ms);
  EXPECT_THAT(take_commands(), ElementsAre("1 table 5 1-1", "2 table 5 1-1"));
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
  finish_writes();
  finish_writes();
  deliver(controller, make_makeup_order(5));
  EXPECT_THAT(take_commands(), ElementsAre("4 makeup 5 0-1", "0 close"));
}

TEST_F(TrippedSubstationTest, TelemetryFromAWrongClockIsSentInTheSchemesTime) {
  for (const Duration error : {Duration(37s), Duration(1h)}) {
    const TimePoint measured_at(now);
    const PointSample sample{.point = {PointKind::feeder, 4}, .measured_at = measured_at + error};
    for (int repeat = 0; repeat < 2; ++repeat) {
      deliver_sample(sample);
      EXPECT_EQ(take_messages<Telemetry>().back().samples.at(0).measured_at, measured_at);
      advance_to(now + 1s);
    }
  }
}

TEST_F(TrippedSubstationTest, AMeterWhoseClockStepsBackIsSentInTheSchemesTime) {
  const auto send_sample = [&](FeederId feeder, TimePoint measured_at) {
    deliver_sample({.point = {PointKind::feeder, feeder}, .measured_at = measured_at});
    return take_messages<Telemetry>().back().samples.at(0).measured_at;
  };
  send_sample(4, TimePoint(now));
  for (int scan = 0; scan < 3; ++scan) {
    advance_to(now + 1s);
    EXPECT_EQ(send_sample(0, TimePoint(now)), TimePoint(now));
    EXPECT_EQ(send_sample(4, TimePoint(now - 1h)), TimePoint(now));
  }
  const TimePoint frozen_at(now);
  advance_to(now + 20s);
  send_sample(0, TimePoint(now));
  EXPECT_EQ(send_sample(4, frozen_at - 1h), frozen_at);
}

TEST_F(TrippedSubstationTest, UnknownPositionIsNotBreakerFailure) {
  report_feeder(0, true, 0, false);
  advance_to(now + 1s);
  EXPECT_THAT(take_messages<Confirmation>(), IsEmpty());
}

TEST_F(TrippedSubstationTest, RecloseWaitsForCoverageAndDurability) {
  report_feeder(0, false);
  deliver(controller, make_close_order(5));
  finish_writes();
  EXPECT_THAT(take_commands(), IsEmpty());

  push_table(7, {{0, 1}});
  report_open_until(14s);
  deliver(controller, make_close_order(7));
  finish_writes(false);
  EXPECT_THAT(take_commands(), IsEmpty());
  EXPECT_TRUE(has_alarm(FieldAlarm::disk_failure));
  advance_to(now + 500ms);
  finish_writes();
  EXPECT_THAT(take_commands(), ElementsAre("0 close"));
}

TEST_F(TrippedSubstationTest, RecloseIsHeldUntilItsTableActivates) {
  report_feeder(0, false);
  push_table(6, {{0, 1}});
  push_table(7, {{0, 1}});
  deliver(controller, make_close_order(7));
  finish_writes();
  finish_writes();
  report_open_until(13'999ms);
  EXPECT_THAT(take_commands(), IsEmpty());
  advance_to(14s);
  EXPECT_THAT(take_commands(), ElementsAre("0 close"));
}

TEST_F(TrippedSubstationTest, EventVoidsAHeldReclose) {
  report_feeder(0, false);
  push_table(6, {{0, 1}});
  push_table(7, {{0, 1}});
  deliver(controller, make_close_order(7));
  finish_writes();
  finish_writes();
  deliver(detector_a, EventNotice{make_event(1, 6)});
  report_open_until(13'999ms);
  advance_to(15s);
  EXPECT_THAT(take_commands(), Each(Not("0 close")));
}

TEST_F(TrippedSubstationTest, ClosedEventTripsNothingAfterRestartWithClockSetBack) {
  report_feeder(0, false);
  const Duration event_time = now;
  push_table(7, {{0, 1}});
  report_open_until(14s);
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
  report_feeder(0, false);
  push_table(7, {{0, 1}});
  report_open_until(14s);
  const BreakerOrder order = make_close_order(7);
  deliver(controller, order);
  finish_writes();
  finish_writes();
  advance_to(now + 500ms);
  EventRecord next = make_event(0, 7);
  next.id.sequence = 2;
  deliver(detector_a, EventNotice{next});
  deliver(controller, order);
  EXPECT_THAT(take_commands(), ElementsAre("0 close", "0 table 7 0-2"));
}

TEST_F(TrippedSubstationTest, TripOrderFromBeforeARestartIsRefused) {
  BreakerOrder order{.feeders = {4},
                     .issued_at = TimePoint(now),
                     .expires_at = TimePoint(now + 1500ms),
                     .event = notice.event,
                     .version = 5};
  advance_to(now + 500ms);
  restart();
  deliver(controller, order);
  EXPECT_THAT(take_commands(), IsEmpty());
  order.issued_at = TimePoint(now);
  deliver(controller, order);
  EXPECT_THAT(take_commands(), ElementsAre("4 makeup 5 0-1"));
}

TEST_F(TrippedSubstationTest, MakeupOrderIsVoidOnceAStageThatItDidNotCountIsReached) {
  BreakerOrder order{.feeders = {4},
                     .issued_at = TimePoint(now),
                     .expires_at = TimePoint(now + 7s),
                     .event = notice.event,
                     .version = 5,
                     .min_frequency_hz = 49.5F};
  for (const float frequency_hz : {49.4F, 49.9F, 49.9F}) {
    deliver_sample({{PointKind::frequency, 0}, frequency_hz});
    deliver(controller, order);
    advance_to(now + 2s);
  }
  EXPECT_THAT(take_commands(), IsEmpty());
  order.issued_at = TimePoint(now);
  deliver_sample({{PointKind::frequency, 0}, 0});
  deliver(controller, order);
  EXPECT_THAT(take_commands(), ElementsAre("4 makeup 5 0-1"));
}

TEST_F(TrippedSubstationTest, RecloseIsBlockedBelowItsFrequency) {
  push_table(6, {{0, 1}});
  report_feeder(0, false);
  advance_to(12'100ms);
  finish_writes();
  BreakerOrder order = make_close_order(6);
  deliver_sample({{PointKind::frequency, 0}, 49.4F});
  order.min_frequency_hz = 49.5F;
  deliver(controller, order);
  finish_writes();
  EXPECT_THAT(take_commands(), IsEmpty());
  order.min_frequency_hz = 49.3F;
  deliver(controller, order);
  finish_writes();
  EXPECT_THAT(take_commands(), ElementsAre("0 close"));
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
