#include <cmath>
#include <numeric>

#include "base/time_units.hpp"
#include "tests/controller/shed_fixture.hpp"

namespace ras {
namespace {

using namespace testing;

class CommandOutcomes : public ShedFixture {
 protected:
  void start_command(OperatorCommand command) {
    result = execute(get_follower(), std::move(command));
    ASSERT_EQ(result.status, CommandStatus::committed) << result.message;
  }

  CommandOutcome get_outcome() {
    return get_view(0)->history->find_command(result.command_id)->field_command->outcome;
  }

  /// Returns the feeders, once a restoration would be accepted.
  std::vector<FeederId> complete_manual_shed() {
    start_command(ShedManually{100});
    execute_orders_for(3500ms);
    return result.feeders;
  }

  /// Plays the detector and the substations, until the test has an outcome.
  void run_functional_test(ContingencyId contingency,
                           std::optional<FeederId> unconfirmed_feeder = {},
                           Duration report_delay = {}) {
    start_command(StartFunctionalTest{contingency});
    run_for(nodes[get_leader()].record.get_messages<TestOrder>().back().detected_at - get_now());
    const EventRecord test{*result.test_event, get_now(),
                           get_history().find_active_table(get_now())->image.id};
    run_for(report_delay);
    send_to_controllers(get_detector(test.id), EventNotice{test});
    for (const FeederId feeder : list_targets(contingency)) {
      if (feeder != unconfirmed_feeder) {
        confirm_trip(test, feeder);
      }
    }
    run_until([&] { return get_outcome().state != CommandState::in_progress; });
  }

  CommandResult result;
};

TEST_F(CommandOutcomes, ManualShedCompletesWhenItsBreakersHaveOpened) {
  start_command(ShedManually{100});
  run_for(500ms);
  EXPECT_EQ(get_outcome().state, CommandState::in_progress);
  EXPECT_EQ(get_outcome().actual_mw, 0);
  execute_orders_for(600ms);
  EXPECT_EQ(get_outcome().state, CommandState::completed);
  EXPECT_EQ(get_outcome().operated_feeders, result.feeders);
  EXPECT_NEAR(get_outcome().actual_mw, shed_mw, 0.5);
}

TEST_F(CommandOutcomes, JammedBreakerOfAManualShedIsReplacedInItsZoneAndAlarmed) {
  start_command(ShedManually{100, 2});
  jammed_feeders = {result.feeders.begin(), result.feeders.begin() + 3};
  execute_orders_for(3s);
  EXPECT_EQ(get_outcome().state, CommandState::completed);
  EXPECT_THAT(get_outcome().failed_feeders, ElementsAreArray(jammed_feeders));
  EXPECT_THAT(shed_mw, AllOf(Ge(97), Lt(125), DoubleNear(get_outcome().actual_mw, 0.5)));
  EXPECT_THAT(ordered_feeders,
              Each(ResultOf([&](FeederId feeder) { return model.get_feeder_zone(feeder); }, 2)));
  EXPECT_TRUE(has_alarm(0, alarm_names::breaker_failed));
  EXPECT_FALSE(has_alarm(0, alarm_names::command_failed));
}

TEST_F(CommandOutcomes, ReplacementOfAManualShedIsTheClosestFit) {
  start_command(ShedManually{30, 2});
  jammed_feeders = {result.feeders.front()};
  execute_orders_for(3s);
  EXPECT_THAT(shed_mw, DoubleNear(30, 1));
}

TEST_F(CommandOutcomes, ManualShedAwaitsThePositionsAfterItsLastOrder) {
  start_command(ShedManually{20, 2});
  unreachable_substations = list_zone_substations(2);
  run_until([&] { return get_outcome().state != CommandState::in_progress; });
  EXPECT_EQ(get_outcome().state, CommandState::failed);
}

TEST_F(CommandOutcomes, ManualShedInACutOffZoneIsUnconfirmedUntilTheZoneShowsItFailed) {
  start_command(ShedManually{100, 2});
  silent_substations = unreachable_substations = list_zone_substations(2);
  execute_orders_for(7s);
  EXPECT_EQ(get_outcome().state, CommandState::unconfirmed);
  EXPECT_TRUE(has_alarm(0, alarm_names::command_failed));
  silent_substations = unreachable_substations = {};
  execute_orders_for(3s);
  EXPECT_EQ(get_outcome().state, CommandState::failed);
  EXPECT_EQ(get_outcome().failed_feeders, result.feeders);
  EXPECT_EQ(shed_mw, 0);
}

TEST_F(CommandOutcomes, ManualShedThatNeverArrivedIsNotCompletedByAStage) {
  start_command(ShedManually{100, 2});
  silent_substations = unreachable_substations = list_zone_substations(2);
  execute_orders_for(1s);
  const TimePoint tripped_at = get_now();
  for (const FeederId feeder : result.feeders) {
    open_feeder(feeder);
  }
  execute_orders_for(12s);
  silent_substations.clear();
  execute_orders_for(2s);
  for (const FeederId feeder : result.feeders) {
    send_to_controllers(get_substation(feeder),
                        Confirmation{.trips = {{.actuator = feeder,
                                                .cause = TripCause::underfrequency,
                                                .commanded_at = tripped_at}},
                                     .sent_at = get_now()});
  }
  execute_orders_for(5s);
  EXPECT_EQ(get_outcome().state, CommandState::failed);
  EXPECT_EQ(get_outcome().actual_mw, 0);
}

TEST_F(CommandOutcomes, ManualShedDoesNotFailWhileItsReplacementIsBeingCommitted) {
  start_command(ShedManually{50, 2});
  const TimePoint decided_at =
      get_history().find_command(result.command_id)->field_command->decided_at;
  silent_substations = unreachable_substations = list_zone_substations(2);
  execute_orders_for(decided_at + 4550ms - get_now());
  silent_substations = unreachable_substations = {};
  for (const SubstationId substation : list_zone_substations(2)) {
    send_telemetry(substation);
  }
  execute_orders_for(1100ms);
  cut_links = {{0, 1}, {0, 2}, {1, 2}};
  execute_orders_for(450ms);
  cut_links.clear();
  for (int step = 0; step < 300 && get_outcome().state == CommandState::in_progress; ++step) {
    execute_orders_for(10ms);
  }
  EXPECT_EQ(get_outcome().state, CommandState::completed);
  EXPECT_GT(shed_mw, 45);
}

TEST_F(CommandOutcomes, NewLeaderCompletesAManualShedWhoseOrderExpired) {
  start_command(ShedManually{100, 2});
  unreachable_substations = list_zone_substations(2);
  cut_links = {{0, 1}, {0, 2}, {1, 2}};
  execute_orders_for(3200ms);
  cut_links.clear();
  unreachable_substations.clear();
  execute_orders_for(4s);
  EXPECT_EQ(get_outcome().state, CommandState::completed);
  EXPECT_THAT(shed_mw, AllOf(Ge(97), Lt(125), DoubleNear(get_outcome().actual_mw, 0.5)));
}

TEST_F(CommandOutcomes, ManualShedsStopAtTheOverfrequencyLimit) {
  while ((result = execute(0, ShedManually{100})).status == CommandStatus::committed) {
    execute_orders_for(100ms);
  }
  EXPECT_THAT(result.message, HasSubstr("over-frequency"));
  execute_orders_for(10s);
  EXPECT_THAT(grid.get_max_frequency_hz(), AllOf(Gt(50.5), Le(51.5)));
}

TEST_F(CommandOutcomes, ManualShedsStopAtTheOverfrequencyLimitOnFilteredMeters) {
  constexpr double filter_s = 0.5;
  double filtered_hz = grid.get_frequency_hz();
  TimePoint filtered_at = get_now();
  edit_sample = [&](PointSample& sample) {
    if (sample.point.kind == PointKind::frequency) {
      const double elapsed_s = to_seconds(get_now() - std::exchange(filtered_at, get_now()));
      filtered_hz =
          std::lerp(grid.get_frequency_hz(), filtered_hz, std::exp(-elapsed_s / filter_s));
      sample.value = float(filtered_hz);
    }
  };
  run_for(4s);
  const TableDetails details = decode_stored_details(*get_history().find_active_table(get_now()));
  ASSERT_EQ(execute(0, ShedManually{0.9 * details.safe_surplus_mw}).status,
            CommandStatus::committed);
  execute_orders_for(1300ms);
  result = execute(0, ShedManually{0.2 * details.safe_surplus_mw});
  EXPECT_THAT(result.message, HasSubstr("over-frequency"));
  execute_orders_for(10s);
  EXPECT_LE(grid.get_max_frequency_hz(), 51.5);
}

TEST_F(CommandOutcomes, RestorationLeavesAnInhibitedFeederOpen) {
  const std::vector<FeederId> feeders = complete_manual_shed();
  change_settings([&](Settings& settings) { settings.inhibited_feeders = {feeders.front()}; });
  start_command(RestoreFeeders{});
  EXPECT_THAT(result.message, HasSubstr("inhibited"));
  execute_orders_for(5s);
  EXPECT_EQ(get_outcome().state, CommandState::completed);
  EXPECT_THAT(get_outcome().operated_feeders, ElementsAreArray(std::span(feeders).subspan(1)));
  EXPECT_FALSE(grid.is_feeder_closed(feeders.front()));
}

TEST_F(CommandOutcomes, LaterActionsEndNeitherTheAlarmNorTheTrackingOfACommand) {
  const FeederId feeder = complete_manual_shed().front();
  silent_substations = {get_substation(feeder).index};
  start_command(RestoreFeeders{});
  execute_orders_for(restoration_life + 15s);
  ASSERT_TRUE(has_alarm(0, alarm_names::command_failed));
  ASSERT_TRUE(has_alarm(0, alarm_names::node_silent));
  const auto alarms = get_view(0)->alarms;
  const AcknowledgeAlarm acknowledgement{
      std::ranges::find(*alarms, alarm_names::node_silent, &Alarm::name)->get_key()};
  for (int count = 0; count < 300; ++count) {
    ASSERT_EQ(execute(get_leader(), acknowledgement).status, CommandStatus::committed);
  }
  EXPECT_TRUE(has_alarm(0, alarm_names::command_failed));
  for (const FeederId open_feeder : get_outcome().unconfirmed_feeders) {
    grid.set_feeder_closed(open_feeder, true);
  }
  silent_substations.clear();
  execute_orders_for(4s);
  EXPECT_EQ(get_outcome().state, CommandState::completed);
  EXPECT_FALSE(has_alarm(0, alarm_names::command_failed));
}

TEST_F(CommandOutcomes, RestorationThatWasRequestedBeforeAnEventIsRefused) {
  const std::uint32_t follower = get_follower();
  nodes[follower].is_cut_from_peers = true;
  nodes[follower].controller->submit_request({"early", {"operator"}, RestoreFeeders{}},
                                             get_now() - nodes[follower].controller->get_time(0s));
  run_for(100ms);
  shed_for(find_large_contingency());
  run_for(1500ms);
  nodes[follower].is_cut_from_peers = false;
  run_for(2s);
  EXPECT_THAT(nodes[follower].record.answers["early"].message, HasSubstr("since the restoration"));
}

TEST_F(CommandOutcomes, FunctionalTestFailsIfNoDetectorAnswers) {
  start_command(StartFunctionalTest{find_large_contingency()});
  run_for(6s);
  EXPECT_EQ(get_outcome().state, CommandState::failed);
  EXPECT_THAT(get_outcome().message, HasSubstr("no detector"));
  EXPECT_TRUE(has_alarm(0, alarm_names::command_failed));
}

TEST_F(CommandOutcomes, RestorationWithABreakerThatStaysOpenIsPartialUntilANewRequest) {
  jammed_feeders = {complete_manual_shed().front()};
  const double jammed_mw = model.feeders[*jammed_feeders.begin()].load_mw;
  start_command(RestoreFeeders{});
  // The order stands until restoration_life after the last close.
  execute_orders_for(restoration_life + 25s);
  EXPECT_EQ(get_outcome().state, CommandState::partial);
  EXPECT_THAT(get_outcome().failed_feeders, ElementsAreArray(jammed_feeders));
  EXPECT_NEAR(get_outcome().actual_mw, shed_mw - jammed_mw, 0.05 * shed_mw);
  EXPECT_EQ(std::ranges::count(*get_view(0)->alarms, alarm_names::command_failed, &Alarm::name), 1);
  const FeederId repaired_feeder = *std::exchange(jammed_feeders, {}).begin();
  execute_orders_for(4s);
  EXPECT_FALSE(grid.is_feeder_closed(repaired_feeder));
  start_command(RestoreFeeders{});
  execute_orders_for(8s);
  EXPECT_EQ(get_outcome().state, CommandState::completed);
  EXPECT_NEAR(get_outcome().actual_mw, jammed_mw, 0.05 * jammed_mw);
}

TEST_F(CommandOutcomes, TripAndRestorationRaiseNoTelemetryAlarm) {
  do_detectors_acknowledge = true;
  const auto watch_alarms_for = [&](Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 50ms) {
      execute_orders_for(50ms);
      const TelemetryStore& telemetry = nodes[0].controller->get_telemetry();
      for (const ArmingAlarm& alarm : telemetry.take_snapshot(get_now()).alarms) {
        ASSERT_EQ(alarm.kind, ArmingAlarmKind::topology_change) << alarm.detail;
      }
    }
  };
  // Units stay at their minimum output for several steps, and only noise shows that a meter works.
  edit_sample = [this](PointSample& sample) {
    if (sample.point.kind == PointKind::generator && get_now().time_since_epoch() % 500ms < 250ms) {
      sample.value *= 1.0005F;
    }
  };
  shed_for(find_large_contingency());
  watch_alarms_for(3s);
  grid.restore_element(event.id.contingency);
  start_command(RestoreFeeders{});
  for (int elapsed_s = 0; elapsed_s < 120 && get_outcome().state == CommandState::in_progress;
       ++elapsed_s) {
    watch_alarms_for(1s);
  }
  EXPECT_EQ(get_outcome().state, CommandState::completed);
}

TEST_F(CommandOutcomes, ReleasedFeederWaitsForANewRestoration) {
  const FeederId feeder = complete_manual_shed().front();
  change_settings([&](Settings& settings) { settings.inhibited_feeders = {feeder}; });
  start_command(RestoreFeeders{});
  EXPECT_THAT(result.message, EndsWith("/" + model.feeders[feeder].name));
  change_settings([](Settings& settings) { settings.inhibited_feeders.clear(); });
  execute_orders_for(8s);
  EXPECT_FALSE(grid.is_feeder_closed(feeder));
  start_command(RestoreFeeders{});
  execute_orders_for(6s);
  EXPECT_TRUE(grid.is_feeder_closed(feeder));
}

TEST_F(CommandOutcomes, JammedFeedersAreNeverShownAsShed) {
  start_command(ShedManually{100});
  jammed_feeders.insert(result.feeders.begin(), result.feeders.end());
  for (Duration elapsed{}; elapsed < 4s; elapsed += 100ms) {
    execute_orders_for(100ms);
    ASSERT_THAT(*get_view(0)->shed_feeders, Each(Not(AnyOfArray(result.feeders))));
  }
  EXPECT_THAT(*get_view(0)->shed_feeders,
              AllOf(Not(IsEmpty()), Eq(get_outcome().operated_feeders)));
}

TEST_F(CommandOutcomes, FunctionalTestFailsIfANeededShedHasNoTarget) {
  const ContingencyId contingency = find_large_contingency();
  change_settings([&](Settings& settings) {
    settings.inhibited_feeders.resize(model.feeders.size());
    std::iota(settings.inhibited_feeders.begin(), settings.inhibited_feeders.end(), 0);
  });
  run_until([&] { return list_targets(contingency).empty(); });
  run_functional_test(contingency);
  EXPECT_EQ(get_outcome().state, CommandState::failed);
  EXPECT_THAT(get_outcome().message, HasSubstr("no target"));
}

TEST_F(CommandOutcomes, FunctionalTestCanFollowOneThatHasPassed) {
  const ContingencyId contingency = find_large_contingency();
  run_functional_test(contingency);
  ASSERT_EQ(get_outcome().state, CommandState::completed) << get_outcome().message;
  start_command(StartFunctionalTest{contingency});
}

TEST_F(CommandOutcomes, TargetsOfADeadSubstationAreNotShownAsShed) {
  const ContingencyId contingency = find_large_contingency();
  const FeederId feeder = list_targets(contingency).front();
  silent_substations = unreachable_substations = {model.get_feeder_substation(feeder)};
  shed_for(contingency);
  execute_orders_for(5s);
  EXPECT_THAT(*get_view(0)->shed_feeders, AllOf(Not(IsEmpty()), Not(Contains(feeder))));
  EXPECT_THAT(get_view(0)->unconfirmed_feeders, Contains(feeder));
}

TEST_F(CommandOutcomes, ManualShedListsNoFeederThatAnEventOpenedFirst) {
  start_command(ShedManually{100});
  event = trip_contingency(find_large_contingency());
  ASSERT_THAT(result.feeders, IsSubsetOf(targets));
  for (const FeederId feeder : targets) {
    grid.set_feeder_closed(feeder, false);
  }
  run_for(700ms);
  EXPECT_EQ(get_outcome().state, CommandState::in_progress);
  for (const FeederId feeder : targets) {
    confirm_trip(event, feeder);
  }
  execute_orders_for(20s);
  EXPECT_THAT(get_outcome().operated_feeders,
              AllOf(Not(IsEmpty()), Each(Not(AnyOfArray(targets)))));
  EXPECT_NEAR(get_outcome().actual_mw, shed_mw, 0.02 * shed_mw);
}

TEST_F(CommandOutcomes, FunctionalTestIsUnconfirmedUntilASilentSubstationReports) {
  const ContingencyId contingency = find_large_contingency();
  const FeederId feeder = list_targets(contingency).front();
  silent_substations = {model.get_feeder_substation(feeder)};
  run_functional_test(contingency, feeder);
  EXPECT_EQ(get_outcome().state, CommandState::unconfirmed);
  EXPECT_THAT(get_outcome().failed_feeders, IsEmpty());
  silent_substations = {};
  run_for(2s);
  EXPECT_THAT(get_outcome().failed_feeders, IsEmpty());
  confirm_trip(get_history().find_event(*result.test_event)->record, feeder);
  run_for(1s);
  EXPECT_EQ(get_outcome().state, CommandState::completed);
}

TEST_F(CommandOutcomes, FunctionalTestStaysFailedIfItsReportsAreLate) {
  run_functional_test(find_large_contingency(), {}, 14s);
  run_for(2s);
  ASSERT_TRUE(get_history().find_event(*result.test_event));
  EXPECT_EQ(get_outcome().state, CommandState::failed);
  EXPECT_THAT(get_outcome().message, HasSubstr("in time"));
}

TEST_F(CommandOutcomes, FunctionalTestFailsIfASubstationThatIsHeardConfirmsNothing) {
  const ContingencyId contingency = find_large_contingency();
  const FeederId feeder = list_targets(contingency).front();
  run_functional_test(contingency, feeder);
  EXPECT_EQ(get_outcome().state, CommandState::failed);
  EXPECT_THAT(get_outcome().failed_feeders, ElementsAre(feeder));
  confirm_trip(get_history().find_event(*result.test_event)->record, feeder);
  run_for(1s);
  EXPECT_EQ(get_outcome().state, CommandState::failed);
  EXPECT_THAT(get_outcome().failed_feeders, ElementsAre(feeder));
}

TEST_F(CommandOutcomes, ManualShedThatACrewUndidUnheardDoesNotFail) {
  start_command(ShedManually{20, 2});
  silent_substations = list_zone_substations(2);
  const TimePoint commanded_at = get_now();
  execute_orders_for(1s);
  for (const FeederId feeder : result.feeders) {
    grid.set_feeder_closed(feeder, true);
  }
  execute_orders_for(6s);
  silent_substations.clear();
  execute_orders_for(2s);
  for (const FeederId feeder : result.feeders) {
    const TripRecord trip{.actuator = feeder,
                          .cause = TripCause::manual,
                          .commanded_at = commanded_at,
                          .load_mw = static_cast<float>(grid.get_feeder_load_mw(feeder))};
    send_to_controllers(get_substation(feeder),
                        Confirmation{.trips = {trip}, .sent_at = get_now()});
  }
  execute_orders_for(2s);
  EXPECT_EQ(get_outcome().state, CommandState::completed);
  EXPECT_EQ(get_outcome().operated_feeders, result.feeders);
}

TEST_F(CommandOutcomes, ManualShedAfterARiseOfTheLoadReplacesNoTargetInFlight) {
  grid.step_load(5);
  run_for(300ms);
  start_command(ShedManually{100, 2});
  run_for(700ms);
  execute_orders_for(3s);
  EXPECT_THAT(ordered_feeders, ElementsAreArray(result.feeders));
}

}  // namespace
}  // namespace ras
