// A substation closes a breaker only on proof of its own trip, or on an operator's confirmation.

#include "tests/field/restoration_fixture.hpp"

namespace ras {
namespace {

using namespace testing;

enum class Interruption : std::uint8_t { crash, clean_stop, lost_state, expiry, bad_quality };

class InterruptedObservation : public RestorationTest, public WithParamInterface<Interruption> {
 protected:
  /// With has_crew_operated, a crew closes the breaker and opens it again meanwhile.
  void interrupt_observation(bool has_crew_operated) {
    switch (GetParam()) {
      case Interruption::crash:
        restart(disk);
        break;
      case Interruption::clean_stop:
        restart_cleanly();
        break;
      case Interruption::lost_state:
        miss_state();
        break;
      case Interruption::expiry:
        report_position(false, false);
        advance_to(now + 8s);
        break;
      case Interruption::bad_quality:
        report_position_for(false, 500ms, false);
        break;
    }
    move_breaker(has_crew_operated);
    report_position_for(false, 3s);
  }
};

INSTANTIATE_TEST_SUITE_P(Causes, InterruptedObservation,
                         Values(Interruption::crash, Interruption::clean_stop,
                                Interruption::lost_state, Interruption::expiry,
                                Interruption::bad_quality));

TEST_P(InterruptedObservation, UnchangedCounterRenewsTheProof) {
  map_counter();
  shed_feeder();
  interrupt_observation(false);
  EXPECT_EQ(take_reported_opening().cause, OpeningCause::trip);
  EXPECT_THAT(execute_close_order(), ElementsAre("0 close"));
}

TEST_P(InterruptedObservation, CrewsOpeningStaysOpenWithACounter) {
  map_counter();
  shed_feeder();
  interrupt_observation(true);
  EXPECT_THAT(execute_close_order(), IsEmpty());
}

TEST_P(InterruptedObservation, CrewsOpeningStaysOpenWithAConstantCounter) {
  count_step = 0;
  map_counter();
  shed_feeder();
  interrupt_observation(true);
  EXPECT_THAT(execute_close_order(), IsEmpty());
}

TEST_P(InterruptedObservation, FeederWithoutACounterClosesOnlyOnAConfirmation) {
  shed_feeder();
  interrupt_observation(false);
  EXPECT_THAT(execute_close_order(), IsEmpty());
  const BreakerOpening opening = take_reported_opening();
  EXPECT_EQ(opening.cause, OpeningCause::unproven);
  EXPECT_EQ(opening.tripped_load_mw, 2);
  confirmed_id = opening.id;
  EXPECT_THAT(execute_close_order(), ElementsAre("0 close"));
}

TEST_P(InterruptedObservation, ConfirmationDoesNotApplyToALaterOpening) {
  shed_feeder();
  interrupt_observation(false);
  confirmed_id = take_reported_opening().id;
  interrupt_observation(true);
  EXPECT_THAT(execute_close_order(), IsEmpty());
  EXPECT_THAT(take_reported_opening().id, AllOf(Ne(confirmed_id), Ne(no_opening_id)));
}

using CloseProof = RestorationTest;

TEST_F(CloseProof, ConfirmationEndsWithAnObservedClose) {
  shed_feeder();
  miss_state();
  confirmed_id = take_reported_opening().id;
  report_position(true);
  report_position_for(false, 1s);
  EXPECT_THAT(execute_close_order(), IsEmpty());
  EXPECT_EQ(take_reported_opening().id, no_opening_id);
}

TEST_F(CloseProof, CounterRevealsAnOperationBetweenTwoScans) {
  map_counter();
  shed_feeder();
  move_breaker(true);
  EXPECT_THAT(execute_close_order(), IsEmpty());
  confirmed_id = take_reported_opening().id;
  move_breaker(true);
  EXPECT_THAT(execute_close_order(), IsEmpty());
}

TEST_F(CloseProof, CounterThatFollowsThePositionIsAccepted) {
  count_step = 0;
  map_counter();
  shed_feeder();
  ++*operation_count;
  report_position_for(false, 1s);
  restart(disk);
  report_position_for(false, 3s);
  EXPECT_THAT(execute_close_order(), ElementsAre("0 close"));
}

TEST_F(CloseProof, RestartDoesNotLetAnOrderForAnEarlierOpeningUndoATrip) {
  map_counter();
  issued_at = TimePoint(now);
  report_position_for(true, 5s);
  const TimePoint tripped_at(now);
  shed_feeder();
  restart(disk);
  report_position_for(false, 3s);
  EXPECT_THAT(execute_close_order(), IsEmpty());
  issued_at.reset();
  ledger_opened_at = tripped_at;
  EXPECT_THAT(execute_close_order(), ElementsAre("0 close"));
}

TEST_F(CloseProof, CounterProvesNothingWithoutTheJournal) {
  map_counter();
  shed_feeder();
  restart();
  report_position_for(false, 3s);
  EXPECT_THAT(execute_close_order(), IsEmpty());
  confirmed_id = take_reported_opening().id;
  EXPECT_THAT(execute_close_order(), ElementsAre("0 close"));
}

TEST_F(CloseProof, TripThatAReadOnlyJournalMissedClosesOnAConfirmation) {
  report_position_for(false, 1s);
  const StoredFiles read_only_disk = disk;
  report_position_for(true, 3s);
  ledger_opened_at = TimePoint(now);
  shed_feeder();
  restart(read_only_disk);
  report_position_for(false, 3s);
  EXPECT_THAT(execute_close_order(), IsEmpty());
  confirmed_id = take_reported_opening().id;
  EXPECT_THAT(execute_close_order(), ElementsAre("0 close"));
}

// A crew's opening after a command that never left gives the same journal and the same counter.
TEST_F(CloseProof, CrashBetweenTheCommandAndItsPositionNeedsAConfirmation) {
  map_counter();
  command_manual_trip();
  finish_writes();
  restart(disk);
  report_position_for(false, 3s);
  EXPECT_THAT(execute_close_order(), IsEmpty());
  confirmed_id = take_reported_opening().id;
  EXPECT_THAT(execute_close_order(), ElementsAre("0 close"));
}

TEST_F(CloseProof, LostStateDuringTheTripNeedsTheCounter) {
  for (const bool has_counter : {false, true}) {
    operation_count = has_counter ? std::optional(7U) : std::nullopt;
    report_position_for(true, 3s);
    ledger_opened_at = TimePoint(now);
    command_manual_trip();
    miss_state();
    report_position_for(false, 1s);
    issued_at.reset();
    EXPECT_THAT(execute_close_order(), SizeIs(has_counter ? 1 : 0));
  }
}

TEST_F(CloseProof, TripThroughTheIntermediatePositionIsProven) {
  command_manual_trip();
  report_position(true, false);
  advance_to(now + 30ms);
  report_position_for(false, 1s);
  EXPECT_THAT(execute_close_order(), ElementsAre("0 close"));
}

TEST_F(CloseProof, TripOfABreakerWithAnInvalidPositionIsUnproven) {
  report_position_for(true, 500ms, false);
  shed_feeder();
  EXPECT_THAT(execute_close_order(), IsEmpty());
}

// The loss of later states is evident only once the device is heard again.
TEST_F(CloseProof, OldPositionIsNoProof) {
  shed_feeder();
  advance_to(now + 2s);
  deliver_close_order();
  finish_writes();
  advance_to(now + 1250ms);
  EXPECT_THAT(take_commands(), IsEmpty());
  report_position(false);
  EXPECT_THAT(execute_close_order(), ElementsAre("0 close"));
}

TEST_F(CloseProof, WithdrawalStopsAHeldOrderAndADelayedCopy) {
  shed_feeder();
  const BreakerOrder order = deliver_close_order();
  deliver(controller, BreakerOrder{.action = BreakerAction::close,
                                   .issued_at = TimePoint(now),
                                   .expires_at = order.expires_at});
  deliver(controller, order);
  report_position_for(false, 2s);
  EXPECT_THAT(take_commands(), IsEmpty());
  EXPECT_THAT(execute_close_order(), ElementsAre("0 close"));
}

TEST_F(CloseProof, JournalWithTheCleanStopFlagOfAnEarlierReleaseIsNoProof) {
  shed_feeder();
  JournalContent content = decode_journal(disk.journal).value();
  content.openings.at(0).reserved_flag = true;
  content.openings.at(0).opening.tripped_load_mw.reset();
  restart({encode_journal(content)});
  report_position_for(false, 3s);
  EXPECT_THAT(execute_close_order(), IsEmpty());
  EXPECT_EQ(take_reported_opening().tripped_load_mw, 0);
}

}  // namespace
}  // namespace ras
