#include "tests/field/substation_fixture.hpp"

namespace ras {
namespace {

/// The two detectors of a site hold different tables, so both reports are held in full.
class StalledSubstationTest : public SubstationTest {
 protected:
  StalledSubstationTest() {
    push_table(6);
    advance_to(12'500ms);
    older = make_event(0, 5, 20ms, timing::arrival_bound);
    preferred = make_event(0, 6, 20ms, timing::arrival_bound);
  }

  EventRecord older;
  EventRecord preferred;
};

TEST_F(StalledSubstationTest, QueuedReportsGiveTheVersionOfASubstationThatRan) {
  now += 150ms;
  deliver(detector_a, EventNotice{older});
  EXPECT_LE(node->get_deadline(), now);
  deliver(detector_b, EventNotice{preferred});
  advance_to(now);
  EXPECT_THAT(take_commands(), testing::ElementsAre("3 table 6 0-1"));
}

TEST_F(StalledSubstationTest, StallBetweenTheReportsChangesNoVersion) {
  deliver(detector_a, EventNotice{older});
  now += 150ms;
  deliver(detector_b, EventNotice{preferred});
  advance_to(now);
  EXPECT_THAT(take_commands(), testing::ElementsAre("3 table 6 0-1"));
}

TEST_F(StalledSubstationTest, ReportThatArrivesAfterTheTripsAddsNone) {
  deliver(detector_a, EventNotice{older});
  advance_to(now + 150ms);
  deliver(detector_b, EventNotice{preferred});
  advance_to(now + 100ms);
  EXPECT_THAT(take_commands(), testing::ElementsAre("0 table 5 0-1"));
}

class StalledOutcomeTest : public SubstationTest {
 protected:
  /// Commands feeder 0, and runs the timer after a stall of 200 ms, before any position is read.
  StalledOutcomeTest() {
    report_feeder(0, true);
    deliver(detector_a, EventNotice{make_event(0, 5)});
    now += 200ms;
    advance_to(now);
  }

  std::set<TripOutcome> take_outcomes() {
    std::set<TripOutcome> outcomes;
    for (const Confirmation& confirmation : take_messages<Confirmation>()) {
      for (const TripRecord& trip : confirmation.trips) {
        outcomes.insert(trip.outcome);
      }
    }
    return outcomes;
  }
};

TEST_F(StalledOutcomeTest, BreakerThatOpenedDuringTheStallHasNotFailed) {
  deliver_sample({{PointKind::feeder, 0}, 0, false}, 150ms);
  advance_to(now + 200ms);
  EXPECT_THAT(take_outcomes(), testing::ElementsAre(TripOutcome::tripped));
}

TEST_F(StalledOutcomeTest, RepeatedStallsDoNotHideAJammedBreaker) {
  now += 200ms;
  advance_to(now);
  EXPECT_THAT(take_outcomes(), testing::ElementsAre(TripOutcome::breaker_failed));
}

TEST_F(StalledOutcomeTest, UnacknowledgedTripFollowsEachClosedPosition) {
  report_feeder(0, false);
  report_feeder(0, true);
  for (int second = 0; second < 8; ++second) {
    advance_to(now + 500ms);
    take_outcomes();
    report_feeder(0, true);
    advance_to(now + 500ms);
    EXPECT_THAT(take_outcomes(), testing::ElementsAre(TripOutcome::tripped)) << second;
  }
}

TEST_F(StalledSubstationTest, TimeInTheQueueMakesNoReportLate) {
  const EventRecord later = make_event(1, 6, 10ms, timing::arrival_bound);
  deliver(detector_a, EventNotice{later});
  now += 150ms;
  deliver(detector_a, EventNotice{.event = older, .queue_time = 140ms});
  advance_to(now);
  EXPECT_THAT(take_commands(),
              testing::ElementsAre("0 table 5 0-1", "1 table 5 1-1", "2 table 5 1-1"));
}

}  // namespace
}  // namespace ras
