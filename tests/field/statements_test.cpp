// What the field nodes state to the history, and what they journal of it.

#include "field/detector/detector.hpp"
#include "tests/field/restoration_fixture.hpp"

namespace ras {
namespace {

using namespace testing;

class SubstationStatements : public RestorationTest {
 protected:
  SubstationStatements() { push_table_of_level_1(); }

  /// Version 5 again, as after a restart.
  void push_table_of_level_1() { restart_with_table(FormatLevel::level_1); }

  void restart_with_table(FormatLevel level) {
    restart(disk);
    TableImage image = make_image(5, make_table(5));
    image.header.format_level = level;
    deliver_image(image);
  }

  void report_unit(bool is_closed) {
    deliver_sample({get_point(fast_unit), is_closed ? 40.0F : 0.0F, is_closed, true});
    advance_to(now + timing::trip_deadline);
    finish_writes();
  }

  /// Runs for the duration, and acknowledges what is stated meanwhile.
  template <typename T>
  std::vector<T> take_statements(Duration duration = 450ms) {
    advance_to(now + duration);
    std::vector<T> statements;
    for (const Confirmation& confirmation : take_messages<Confirmation>()) {
      deliver(controller, Acknowledgement{.statements = confirmation.statements});
      for (const Statement& statement : confirmation.statements) {
        const T* const match = std::get_if<T>(&statement);
        if (match != nullptr && std::ranges::count(statements, *match) == 0) {
          statements.push_back(*match);
        }
      }
    }
    return statements;
  }

  void report_frequency(float frequency_hz) {
    deliver_sample(
        {.point = {PointKind::frequency, 0}, .value = frequency_hz, .measured_at = TimePoint(now)});
    finish_writes();
  }
};

TEST_F(SubstationStatements, SelectionHasTheVersionAndEachEarlierPositionUntilAcknowledged) {
  report_feeder(0, true);
  report_feeder(1, false);
  const EventRecord first = make_event(0, 5);
  const EventRecord second = make_event(1, 5, 10ms);
  deliver(detector_a, EventNotice{first});
  deliver(detector_a, EventNotice{second});
  EXPECT_THAT(
      take_statements<Selection>(),
      UnorderedElementsAre(
          Selection{first, 5, {}, {{0, EarlierPosition::closed}}},
          Selection{second, 5, {}, {{1, EarlierPosition::open}, {2, EarlierPosition::unknown}}}));
  EXPECT_THAT(take_statements<Selection>(5s), IsEmpty());
}

TEST_F(SubstationStatements, SelectionSurvivesACrashJustAfterTheTripDeadline) {
  report_feeder(0, true);
  const EventRecord event = make_event(0, 5);
  deliver(detector_a, EventNotice{event});
  advance_to(now + timing::trip_deadline);
  finish_writes();
  push_table_of_level_1();
  EXPECT_THAT(take_statements<Selection>(3s),
              ElementsAre(Selection{event, 5, {}, {{0, EarlierPosition::closed}}}));
}

TEST_F(SubstationStatements, EmptySelectionIsStatedOnlyForAHeldReport) {
  const NodeId other_site{Role::detector, 2};
  deliver(other_site, EventNotice{make_event(2, 5)});
  EXPECT_THAT(take_statements<Selection>(2s), IsEmpty());
  EventRecord held = make_event(2, 5, 20ms, timing::arrival_bound);
  ++held.id.sequence;
  deliver(other_site, EventNotice{held});
  EXPECT_THAT(take_statements<Selection>(600ms), ElementsAre(Selection{held, 5}));
}

TEST_F(SubstationStatements, NothingIsStatedBelowLevel1) {
  restart();
  push_table(6);
  report_feeder(0, true);
  report_feeder(0, false);
  advance_to(now + 3s);
  EXPECT_THAT(take_messages<Confirmation>(), IsEmpty());
}

TEST_F(SubstationStatements, OpeningWithNoCommandIsStatedOnceAndSurvivesARestart) {
  report_position_for(true, 500ms);
  const TimePoint opened_at(now);
  report_position_for(false, 500ms);
  push_table_of_level_1();
  report_position(false);
  EXPECT_THAT(take_statements<UncommandedOpening>(3s),
              ElementsAre(UncommandedOpening{0, opened_at - 250ms, opened_at, true, 2}));
}

TEST_F(SubstationStatements, OpeningJustAfterACloseIsStatedOnlyIfItOutlastsABounce) {
  report_position(true);
  shed_feeder();
  for (const bool is_closed : {true, false, true}) {
    report_feeder(0, is_closed);
    advance_to(now + 2ms);
  }
  report_position_for(true, 500ms);
  EXPECT_THAT(take_statements<UncommandedOpening>(), IsEmpty());

  shed_feeder();
  report_feeder(0, true);
  advance_to(now + 60ms);
  const TimePoint opened_at(now);
  report_position_for(false, 1s);
  EXPECT_THAT(take_statements<UncommandedOpening>(),
              ElementsAre(Field(&UncommandedOpening::opened_at, opened_at)));
}

TEST_F(SubstationStatements, TripIsNoUncommandedOpening) {
  report_position(true);
  shed_feeder();
  EXPECT_THAT(take_statements<UncommandedOpening>(), IsEmpty());
}

TEST_F(SubstationStatements, BreakerThatIsOpenAfterACrashIsAnUnobservedOpening) {
  report_position(true);
  command_manual_trip();
  push_table_of_level_1();
  report_position(false);
  EXPECT_THAT(take_statements<UncommandedOpening>(),
              ElementsAre(Field(&UncommandedOpening::is_observed, false)));
}

TEST_F(SubstationStatements, UnitThatIsOpenAfterACrashIsAnUnobservedOpeningOnce) {
  report_unit(true);
  restart_with_table(FormatLevel::level_2);
  report_unit(false);
  EXPECT_THAT(take_statements<UncommandedOpening>(3s),
              ElementsAre(AllOf(Field(&UncommandedOpening::actuator, ActuatorId(fast_unit)),
                                Field(&UncommandedOpening::is_observed, false))));
  node->handle_stop(now);
  finish_writes();
  restart_with_table(FormatLevel::level_2);
  report_unit(false);
  EXPECT_THAT(take_statements<UncommandedOpening>(3s), IsEmpty());
}

TEST_F(SubstationStatements, UnitOpeningIsHiddenFromRelease03AndStatedAtLevel2) {
  report_unit(true);
  report_unit(false);
  EXPECT_THAT(take_statements<UncommandedOpening>(3s), IsEmpty());
  EXPECT_THAT(decode_journal(disk.journal).value().unacknowledged, IsEmpty());
  restart_with_table(FormatLevel::level_2);
  EXPECT_THAT(take_statements<UncommandedOpening>(3s),
              ElementsAre(AllOf(Field(&UncommandedOpening::actuator, ActuatorId(fast_unit)),
                                Field(&UncommandedOpening::load_mw, 40))));
}

TEST_F(SubstationStatements, TripFromAJournalledPickupHasTheEndOfTheDelayAsItsTime) {
  const TimePoint picked_up_at(now);
  report_feeder(9, true);
  report_frequency(48.9F);
  advance_to(now + 200ms);
  restart(disk);
  report_feeder(9, false);
  advance_to(now + 100ms);
  EXPECT_THAT(
      take_confirmed_trips(),
      AllOf(Not(IsEmpty()), Each(AllOf(Field(&TripRecord::evidence, TripEvidence::pickup),
                                       Field(&TripRecord::commanded_at, picked_up_at + 100ms)))));
}

TEST_F(SubstationStatements, JournalledPickupKeepsItsTimeAfterAStartOnAWrongClock) {
  const TimePoint picked_up_at(now);
  report_feeder(9, true);
  report_frequency(48.9F);
  advance_to(now + 200ms);
  restart(disk, -4s);
  report_feeder(9, false);
  advance_to(now + 100ms);
  EXPECT_THAT(take_confirmed_trips(),
              AllOf(Not(IsEmpty()), Each(Field(&TripRecord::commanded_at, picked_up_at + 100ms))));
}

TEST_F(SubstationStatements, JournalledPickupKeepsItsTimeIfThePositionArrivesBeforeTheTime) {
  const TimePoint picked_up_at(now);
  report_feeder(9, true);
  report_frequency(48.9F);
  advance_to(now + 200ms);
  restart_unconfirmed(disk, -4s);
  report_feeder(9, false);
  advance_to(now + 100ms);
  take_confirmed_trips();
  confirm_time();
  advance_to(now + 3s);
  EXPECT_THAT(take_confirmed_trips(),
              AllOf(Not(IsEmpty()), Each(Field(&TripRecord::commanded_at, picked_up_at + 100ms))));
}

TEST_F(SubstationStatements, PickupThatHasDroppedOutIsNoTrip) {
  report_feeder(9, true);
  report_frequency(48.9F);
  advance_to(now + 40ms);
  report_frequency(49.1F);
  restart(disk);
  report_feeder(9, false);
  advance_to(now + 3s);
  EXPECT_EQ(count_confirmed_openings(), 0);
}

TEST_F(SubstationStatements, PickupBeforeACrashAndTheTripAfterItAreOneTrip) {
  report_feeder(9, true);
  report_frequency(48.9F);
  restart(disk);
  trip_on_underfrequency();
  report_feeder(9, false);
  advance_to(now + 3s);
  EXPECT_EQ(count_confirmed_openings(), 1);
}

class DetectorJournal : public FieldFixture {
 protected:
  void start_detector() {
    constexpr RelayInputSet inputs{{true, true}};
    node = std::make_unique<Detector>(detector_a, layout,
                                      std::vector<MonitoredElement>{{{0}, {inputs}}}, TableId{},
                                      ClockReading{now, TimePoint(now)}, journal);
    confirm_time();
  }

  void report_relay(double position, double flow_mw) {
    const std::array readings = {RelayReading{0, 0, RelayInput::value, flow_mw},
                                 RelayReading{0, 0, RelayInput::position, position}};
    node->handle_relay_message({readings, 1h}, {}, now);
  }

  void run_and_write(Duration duration) {
    advance_to(now + duration);
    for (const FileWrite& write : std::exchange(node->get_actions().writes, {})) {
      journal = write.content;
      node->handle_write_result(write.file, true, now);
    }
  }

  Bytes journal;
};

TEST_F(DetectorJournal, ReportIsWrittenAfterItsNoticeAndConfirmedAfterARestartUntilAcknowledged) {
  start_detector();
  report_relay(1, 300);
  run_and_write(3s);
  report_relay(0, 0);
  const EventRecord event = take_messages<EventNotice>().at(0).event;
  EXPECT_THAT(node->get_actions().writes, IsEmpty());
  run_and_write(30ms);

  start_detector();
  run_and_write(100ms);
  EXPECT_THAT(take_messages<Confirmation>(),
              Contains(Field(&Confirmation::events, ElementsAre(event))));
  deliver(controller, Acknowledgement{{event.id}});
  run_and_write(2s);

  start_detector();
  run_and_write(3s);
  EXPECT_THAT(take_messages<Confirmation>(), IsEmpty());
}

TEST_F(DetectorJournal, DamagedFileIsAlarmedAndRewritten) {
  journal = {1, 2, 3};
  start_detector();
  EXPECT_TRUE(has_alarm(FieldAlarm::disk_failure));
  run_and_write(2s);
  EXPECT_FALSE(has_alarm(FieldAlarm::disk_failure));
  start_detector();
  EXPECT_FALSE(has_alarm(FieldAlarm::disk_failure));
}

}  // namespace
}  // namespace ras
