#include "field/deferred_notices.hpp"
#include "scheme/protocol/lease.hpp"
#include "tests/field/substation_fixture.hpp"

namespace ras {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Holds make_unit_table as version 7, at 14.5 s. Both units generate 40 MW.
class UnitTripsTest : public SubstationTest {
 protected:
  explicit UnitTripsTest(std::uint32_t cap_kw = 1'000'000) {
    advance_to(13s);
    deliver_image(make_unit_image(7, cap_kw));
    advance_to(14'500ms);
    report_unit(fast_unit, true);
    report_unit(slow_unit, true);
    take_messages<Confirmation>();
  }

  void report_unit(UnitId unit, bool is_closed, bool is_valid = true) {
    deliver_sample({get_point(unit), is_closed ? 40.0F : 0.0F, is_closed, is_valid});
  }

  std::vector<TripRecord> take_trips(Duration wait_time) {
    advance_to(now + wait_time);
    std::vector<TripRecord> trips;
    for (const Confirmation& confirmation : take_messages<Confirmation>()) {
      std::ranges::copy_if(confirmation.trips, std::back_inserter(trips), [&](const auto& trip) {
        return trip.actuator.is_unit() && std::ranges::count(trips, trip) == 0;
      });
    }
    return trips;
  }

  BreakerOrder make_order(UnitId unit) const {
    return {.issued_at = TimePoint(now),
            .expires_at = TimePoint(now + 1500ms),
            .version = 7,
            .units = {unit}};
  }
};

TEST_F(UnitTripsTest, LineTripsItsUnitOnceAndConfirmsIt) {
  const EventRecord event = make_event(0, 7);
  deliver(detector_a, EventNotice{event});
  EXPECT_THAT(take_commands(), ElementsAre("unit 3 table 7 0-1", "0 table 7 0-1"));
  const TimePoint commanded_at(now);
  advance_to(now + 50ms);
  report_unit(fast_unit, false);
  EXPECT_THAT(take_trips(1ms),
              ElementsAre(TripRecord{fast_unit, event.id, 7, TripCause::table, TripOutcome::tripped,
                                     commanded_at, 40, EarlierPosition::closed}));
  report_unit(fast_unit, true);
  deliver(detector_b, EventNotice{event});
  advance_to(now + 100ms);
  EXPECT_THAT(take_commands(), IsEmpty());
}

TEST_F(UnitTripsTest, UnitTripsDuringAHoldIfEveryCandidateSelectsIt) {
  deliver_image(make_unit_image(6, 1'000'000));
  EventRecord event = make_event(0, 7, 10ms, 85ms);
  event.candidate_mask = get_candidate_bit(7, 7) | get_candidate_bit(7, 6);
  deliver(detector_a, EventNotice{event});
  EXPECT_THAT(take_commands(), testing::Contains("unit 3 table 7 0-1"));
  report_unit(fast_unit, false);
  EXPECT_THAT(take_trips(20ms), IsEmpty());
  deliver(detector_b, EventNotice{make_event(0, 6, 31ms)});
  EXPECT_THAT(take_trips(1ms), ElementsAre(testing::Field(&TripRecord::version, 6)));
}

TEST_F(UnitTripsTest, UnitWaitsForTheHoldIfACandidateOmitsIt) {
  // Version 5 has no units.
  EventRecord event = make_event(1, 7, 10ms, 85ms);
  event.candidate_mask = get_candidate_bit(7, 7) | get_candidate_bit(7, 5);
  deliver(detector_a, EventNotice{event});
  EXPECT_THAT(take_commands(), testing::Each(testing::Not(testing::StartsWith("unit"))));
  advance_to(now + 75ms);
  EXPECT_THAT(take_commands(), testing::Contains(testing::StartsWith("unit")));
}

TEST_F(UnitTripsTest, SelectionStatesTheUnitWithItsPosition) {
  report_unit(fast_unit, false);
  deliver(detector_a, EventNotice{make_event(0, 7)});
  EXPECT_THAT(take_commands(), ElementsAre("0 table 7 0-1"));
  advance_to(now + 1s);
  const Statement statement = take_messages<Confirmation>().back().statements.at(0);
  EXPECT_THAT(std::get<Selection>(statement).units,
              ElementsAre(SelectedUnit{fast_unit, EarlierPosition::open}));
}

TEST_F(UnitTripsTest, UnitFailsOnlyAfterItsOwnResponseTimeAndCanStillOpen) {
  deliver(detector_a, EventNotice{make_event(1, 7)});
  EXPECT_THAT(take_trips(190ms), IsEmpty());
  EXPECT_EQ(take_trips(20ms).at(0).outcome, TripOutcome::breaker_failed);
  report_unit(slow_unit, false);
  EXPECT_EQ(take_trips(1ms).at(0).outcome, TripOutcome::tripped);
}

TEST_F(UnitTripsTest, UnitOfUnknownPositionIsCommandedButNotReportedAsFailed) {
  report_unit(fast_unit, true, false);
  deliver(detector_a, EventNotice{make_event(0, 7)});
  EXPECT_THAT(take_commands(), testing::Contains("unit 3 table 7 0-1"));
  EXPECT_THAT(take_trips(1s), IsEmpty());
}

TEST_F(UnitTripsTest, UnacknowledgedTripSurvivesARestart) {
  deliver(detector_a, EventNotice{make_event(0, 7)});
  report_unit(fast_unit, false);
  const std::vector<TripRecord> trips = take_trips(200ms);
  ASSERT_EQ(trips.size(), 1);
  finish_writes();
  restart(disk);
  EXPECT_EQ(take_trips(1s), trips);
}

TEST_F(UnitTripsTest, OwnReportOfACommandedUnitOpensNothing) {
  EventRecord own_report = make_event(2, 7);
  own_report.commanded_by = EventId{0, 1};
  deliver({Role::detector, 2}, EventNotice{own_report});
  EXPECT_THAT(take_commands(), IsEmpty());
  advance_to(now + 1100ms);
  deliver({Role::detector, 2}, EventNotice{{{2, 2}, TimePoint(now), get_table_id(7)}});
  EXPECT_THAT(take_commands(), ElementsAre("2 table 7 2-2"));
}

TEST_F(UnitTripsTest, FunctionalTestConfirmsTheUnitAtOnce) {
  EventRecord event = make_event(0, 7);
  event.id.is_test = true;
  deliver(detector_a, EventNotice{event});
  EXPECT_THAT(take_commands(), ElementsAre("unit 3 table 7 0-test1", "0 table 7 0-test1"));
  EXPECT_EQ(take_trips(1ms).at(0).event, event.id);
}

TEST_F(UnitTripsTest, OrderTripsAUnitOnceAndNeverClosesIt) {
  BreakerOrder order = make_order(slow_unit);
  deliver(controller, order);
  deliver(controller, order);
  EXPECT_THAT(take_commands(), ElementsAre("unit 4 makeup 7 none"));
  report_unit(slow_unit, false);
  advance_to(now + 1s);
  order = make_order(slow_unit);
  order.action = BreakerAction::close;
  deliver(controller, order);
  deliver(controller, make_order(UnitId{5}));
  EXPECT_THAT(take_commands(), IsEmpty());
  EXPECT_EQ(get_drop_count(DropCause::unauthorized), 2);
}

TEST_F(UnitTripsTest, NoUnitTripsWithoutALiveTable) {
  advance_to(30s);
  deliver(controller, make_order(slow_unit));
  deliver(detector_a, EventNotice{make_event(0, 7)});
  deliver(detector_a, EventNotice{make_event(1, 15)});
  advance_to(now + 200ms);
  EXPECT_THAT(take_commands(), testing::Not(testing::Contains(testing::HasSubstr("unit"))));
}

TEST_F(UnitTripsTest, NoticeThatTripsOnlyAUnitIsNotDeferred) {
  const EventNotice notice{make_event(1, 7)};
  EXPECT_FALSE(DeferralState().try_add(*node, notice, now));
}

/// The cap admits one of the two units.
class GenerationCapTest : public UnitTripsTest {
 protected:
  GenerationCapTest() : UnitTripsTest(60'000) {}
};

TEST_F(GenerationCapTest, LaterLineThatArrivesFirstWaitsAndIsWithheld) {
  const EventRecord earlier = make_event(0, 7, 30ms);
  deliver(detector_a, EventNotice{make_event(1, 7, 10ms)});
  advance_to(now + 50ms);
  EXPECT_THAT(take_commands(), IsEmpty());
  deliver(detector_a, EventNotice{earlier});
  advance_to(now + 100ms);
  EXPECT_THAT(take_commands(), ElementsAre("unit 3 table 7 0-1", "0 table 7 0-1"));
}

}  // namespace
}  // namespace ras
