// What a substation does with trip commands that overlap or fail.

#include "tests/field/substation_fixture.hpp"

namespace ras {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class TripOutcomesTest : public testing::Test {
 protected:
  TripOutcomesTest() { observe_position(true); }

  void command_trip(TripCause cause) {
    bank_.trip({.cause = cause, .expires_at = now_ + timing::event_life}, std::nullopt, now_,
               outputs_);
  }
  void command_close() { bank_.close(0, now_, outputs_); }
  void observe_position(bool is_closed, bool is_valid = true) {
    bank_.observe({.is_closed = is_closed, .is_valid = is_valid, .measured_at = now_ - 1h}, now_,
                  now_);
  }

  /// Returns the causes of the trips that get the outcome `tripped` within the duration.
  std::vector<TripCause> run_for(Duration duration) {
    std::vector<TripCause> causes;
    now_ += duration;
    for (const CommandedTrip& trip : bank_.take_outcomes(now_)) {
      if (trip.record.outcome == TripOutcome::tripped) {
        causes.push_back(trip.record.cause);
      }
    }
    return causes;
  }

 private:
  BreakerBank bank_{std::array{FeederConfig{0}}};
  TimePoint now_{1000s};
  std::vector<BreakerCommand> sent_commands_;
  OutputGate outputs_{sent_commands_};
};

TEST(BreakerBankTest, LoadIgnoresASpikeAndFollowsALastingJump) {
  BreakerBank bank{std::array{FeederConfig{0}}};
  TimePoint now{1000s};
  std::vector<float> loads_mw;
  for (const float value : {5.0F, 50.0F, 6.0F, 60.0F, 60.0F, 60.0F, 7.0F}) {
    now += 250ms;
    bank.observe({.value = value}, now, now);
    loads_mw.push_back(bank.get_load_mw(0));
  }
  EXPECT_THAT(loads_mw, ElementsAre(5, 5, 6, 6, 6, 60, 7));
}

TEST(BreakerBankTest, OnlyAnEventsFirstTripRecordsTheLoadFromBeforeADip) {
  for (const auto& [cause, expected_mw] :
       {std::pair(TripCause::table, 10.0F), std::pair(TripCause::manual, 3.0F)}) {
    BreakerBank bank{std::array{FeederConfig{0}}};
    TimePoint now{1000s};
    for (const float value : {10.0F, 10.0F, 10.0F, 3.0F}) {
      now += 1s;
      bank.observe({.value = value}, now, now);
    }
    std::vector<BreakerCommand> commands;
    OutputGate outputs(commands);
    bank.trip({.action = BreakerAction::trip, .cause = cause}, {}, now, outputs);
    EXPECT_EQ(bank.get_last_trip(0)->record.load_mw, expected_mw);
  }
}

TEST_F(TripOutcomesTest, LatePositionConfirmsACommandThatHasExpired) {
  command_trip(TripCause::table);
  EXPECT_THAT(run_for(1s), IsEmpty());
  command_trip(TripCause::underfrequency);
  observe_position(false);
  EXPECT_THAT(run_for(10ms), ElementsAre(TripCause::table, TripCause::underfrequency));
}

TEST_F(TripOutcomesTest, CommandThatIsMeasuredToHaveFailedIsNotConfirmedByALaterOne) {
  command_trip(TripCause::table);
  run_for(1s);
  observe_position(true);
  command_trip(TripCause::manual);
  observe_position(false);
  EXPECT_THAT(run_for(10ms), ElementsAre(TripCause::manual));
}

TEST_F(TripOutcomesTest, CloseCommandThatOvertakesThePositionKeepsTheTrip) {
  command_trip(TripCause::table);
  observe_position(true, false);
  run_for(3s);
  command_close();
  observe_position(false);
  observe_position(true);
  EXPECT_THAT(run_for(10ms), ElementsAre(TripCause::table));
}

TEST_F(TripOutcomesTest, OpeningAfterARestorationDoesNotConfirmAFailedTrip) {
  command_trip(TripCause::table);
  run_for(3s);
  command_close();
  observe_position(true);
  observe_position(false);
  EXPECT_THAT(run_for(10ms), IsEmpty());
}

TEST_F(SubstationTest, UnderfrequencyCommandKeepsTheRecordOfAnOpeningBreaker) {
  const PointSample low_frequency{{PointKind::frequency, 0}, 48.9F};
  report_feeder(9, true);
  deliver_sample(low_frequency);
  advance_to(now + 100ms);
  const EventRecord event = make_event(0, 5, 500ms);
  deliver(controller, BreakerOrder{.feeders = {9},
                                   .issued_at = TimePoint(now),
                                   .expires_at = TimePoint(now + 1s),
                                   .event = event,
                                   .version = 5});
  deliver_sample(low_frequency);
  ASSERT_THAT(take_commands(), ElementsAre("9 makeup 5 0-1", "9 underfrequency 0 none"));
  report_feeder(9, false);
  advance_to(now + 10ms);
  EXPECT_THAT(take_messages<Confirmation>().at(0).trips,
              UnorderedElementsAre(testing::Field(&TripRecord::event, event.id),
                                   testing::Field(&TripRecord::event, std::nullopt)));
}

}  // namespace
}  // namespace ras
