// Which openings the ledger holds, and which of them a restoration undoes.

#include "controller/commands/reclose_check.hpp"
#include "controller/state/statements.hpp"
#include "grid/measurement_points.hpp"
#include "tests/controller/restoration_fixture.hpp"
#include "tests/controller/small_entry.hpp"

namespace ras {
namespace {

using namespace testing;

TEST_F(Restorations, EarlierEventThatIsLearnedLaterEndsTheRestoration) {
  const std::vector<FeederId> listed = shed_manually();
  for (Node& node : nodes) {
    node.is_cut_from_field = true;
  }
  shed_for(find_large_contingency());
  for (Node& node : nodes) {
    node.is_cut_from_field = false;
  }
  run_for(2s);
  ASSERT_EQ(execute(get_leader(), RestoreFeeders{}).feeders, listed);
  for (const FeederId feeder : targets) {
    confirm_trip(event, feeder);
  }
  execute_orders_for(8s);
  EXPECT_THAT(unite_feeders(targets, listed), Each(is_open()));
  EXPECT_THAT(get_outcome().message, HasSubstr("a new event"));
}

TEST_F(Restorations, UnderfrequencyTripEndsTheRestoration) {
  const std::vector<FeederId> listed = shed_manually();
  const TripRecord trip = trip_on_underfrequency(0);
  execute(get_leader(), RestoreFeeders{});
  send_confirmation(trip);
  execute_orders_for(8s);
  EXPECT_THAT(listed, Each(is_open()));
  EXPECT_THAT(0, is_open());
  EXPECT_EQ(get_outcome().state, CommandState::failed);
}

TEST_F(Restorations, RequestForAnEarlierShedRevisionIsRefused) {
  shed_manually();
  const RestoreFeeders outdated{.expected_shed_revision = get_view(0)->shed_revision};
  shed_manually();
  EXPECT_EQ(execute(0, outdated).status, CommandStatus::refused);
  EXPECT_EQ(execute(0, RestoreFeeders{.expected_shed_revision = get_view(0)->shed_revision}).status,
            CommandStatus::committed);
}

TEST_F(Restorations, TargetThatItsSubstationReportsAsLocallyOpenedIsNeitherStoredNorClosed) {
  const ContingencyId contingency = find_one_step_contingency(model, get_history());
  const FeederId feeder = list_targets(contingency).front();
  open_feeder(feeder);
  shed_for(contingency);
  run_for(1s);
  report_opening(feeder, OpeningCause::local, event.detected_at);
  grid.restore_element(contingency);
  run_for(4s);
  EXPECT_EQ(restore_feeders().state, CommandState::completed);
  EXPECT_THAT(feeder, is_open());
  EXPECT_THAT(summarize_episode(get_history().events).tripped_feeders, Not(Contains(feeder)));
}

TEST_F(Restorations, TargetThatIsFirstSeenOpenLongAfterItsEventStaysOpenAndIsReported) {
  const ContingencyId contingency = find_one_step_contingency(model, get_history());
  const FeederId feeder = list_targets(contingency).front();
  silent_substations = {get_substation(feeder).index};
  shed_for(contingency);
  run_for(20s);
  silent_substations.clear();
  grid.restore_element(contingency);
  run_for(4s);
  EXPECT_THAT(restore_feeders(17s).failed_feeders, Contains(feeder));
  EXPECT_THAT(feeder, is_open());
  report_opening(feeder, OpeningCause::trip, event.detected_at);
  execute_orders_for(5s);
  EXPECT_THAT(feeder, is_open());
  restore_feeders();
  EXPECT_THAT(feeder, Not(is_open()));
}

TEST_F(Restorations, BriefCloseOntoAFaultRemovesTheFeederFromTheLedger) {
  const FeederId feeder = shed_manually().front();
  execute(get_leader(), RestoreFeeders{});
  for (const bool is_closed : {true, false}) {
    grid.set_feeder_closed(feeder, is_closed);
    send_telemetry(get_substation(feeder).index);
  }
  execute_orders_for(8s);
  EXPECT_THAT(feeder, is_open());
  EXPECT_THAT(*get_view(0)->shed_feeders, IsEmpty());
}

TEST_F(Restorations, TripThatOnlyItsSubstationKnowsIsRestored) {
  const TripRecord trip = trip_on_underfrequency(0);
  run_for(3s);
  report_opening(0, OpeningCause::trip, trip.commanded_at);
  EXPECT_THAT(restore_feeders().operated_feeders, ElementsAre(0));
}

TEST_F(Restorations, TripFromAFastClockIsRestored) {
  TripRecord trip = trip_on_underfrequency(0);
  trip.commanded_at += 1h;
  send_confirmation(trip);
  run_for(3s);
  EXPECT_THAT(restore_feeders().operated_feeders, ElementsAre(0));
  EXPECT_THAT(*get_view(0)->shed_feeders, IsEmpty());
  EXPECT_FALSE(has_alarm(0, alarm_names::underfrequency_shed));
}

TEST_F(Restorations, ManualTripWhoseConfirmationIsLostIsRestored) {
  const std::vector<FeederId> feeders = execute(get_leader(), ShedManually{10, 5}).feeders;
  const TimePoint opened_at = get_now();
  for (const FeederId feeder : feeders) {
    open_feeder(feeder);
  }
  run_for(4s);
  EXPECT_EQ(restore_feeders(17s).failed_feeders, feeders);
  EXPECT_THAT(feeders, Each(is_open()));
  for (const FeederId feeder : feeders) {
    report_opening(feeder, OpeningCause::trip, opened_at);
  }
  restore_feeders();
  EXPECT_THAT(feeders, Each(Not(is_open())));
}

TEST_F(Restorations, TripWithoutAMeasurementIsStoredWithTheLoadFromTelemetry) {
  const double load_mw = grid.get_feeder_load_mw(0);
  send_confirmation(trip_on_underfrequency(0));
  run_for(1s);
  EXPECT_NEAR(get_history().other_trips->at(0).load_mw, load_mw, 0.05 * load_mw);
}

TEST_F(Restorations, ShedForALineStaysOpenUntilTheLineReturns) {
  std::size_t rank = 0;
  while (model.contingencies[find_large_contingency(rank)].kind != ContingencyKind::line) {
    ++rank;
  }
  shed_for(find_large_contingency(rank));
  run_for(4s);
  EXPECT_THAT(restore_feeders(17s).wait_reason, HasSubstr("emergency rating"));
  EXPECT_THAT(targets, AllOf(Not(IsEmpty()), Each(is_open())));
  grid.restore_element(event.id.contingency);
  execute_orders_for(6s);
  EXPECT_EQ(get_outcome().state, CommandState::completed);
}

TEST_F(Restorations, InhibitWithdrawsACloseOrderThatWasSent) {
  const std::vector<FeederId> feeders = shed_manually();
  execute(get_leader(), RestoreFeeders{});
  run_until([&] { return !get_ordered_feeders(BreakerAction::close).empty(); });
  change_settings([&](Settings& settings) { settings.inhibited_feeders = feeders; });
  run_for(300ms);
  EXPECT_THAT(nodes[get_leader()].record.get_messages<BreakerOrder>().back().feeders, IsEmpty());
}

TEST_F(Restorations, InhibitWithdrawsARecloseThatATableHasListed) {
  const std::vector<FeederId> feeders = shed_manually();
  execute(get_leader(), RestoreFeeders{});
  run_until([&] { return get_history().find_newest_table()->image.header.recloses_feeders; });
  change_settings([&](Settings& settings) { settings.inhibited_feeders = feeders; });
  execute_orders_for(6s);
  EXPECT_THAT(feeders, Each(is_open()));
}

TEST_F(Restorations, LaterRestorationDoesNotCompleteACancelledOne) {
  shed_manually();
  const CommandResult cancelled = execute(get_leader(), RestoreFeeders{});
  send_confirmation(trip_on_underfrequency(0));
  execute_orders_for(4s);
  EXPECT_EQ(restore_feeders().state, CommandState::completed);
  EXPECT_EQ(get_history().find_command(cancelled.command_id)->field_command->outcome.state,
            CommandState::failed);
}

TEST_F(Restorations, LaterShedDoesNotCompleteAFailedOne) {
  unreachable_substations = list_zone_substations(5);
  const std::vector<FeederId> feeders = shed_manually();
  execute_orders_for(8s);
  unreachable_substations.clear();
  const double load_mw = get_history().actions.front()->field_command->requested_mw;
  ASSERT_EQ(execute(get_leader(), ShedManually{load_mw, 5, feeders}).feeders, feeders);
  execute_orders_for(3500ms);
  EXPECT_EQ(get_history().actions.front()->field_command->outcome.state, CommandState::failed);
}

TEST_F(Restorations, TargetThatIsNotKnownToHaveOpenedIsNotOrdered) {
  const ContingencyId contingency = find_large_contingency();
  const FeederId feeder = list_targets(contingency).front();
  silent_substations = unreachable_substations = {get_substation(feeder).index};
  shed_for(contingency);
  execute_orders_for(12s);
  const CommandResult result = execute(get_leader(), RestoreFeeders{});
  EXPECT_THAT(result.feeders, AllOf(Not(IsEmpty()), Not(Contains(feeder))));
  EXPECT_THAT(result.message, HasSubstr("not known to have opened"));
}

TEST_F(Restorations, StatusOfATargetThatWasOpenAlreadyOutlastsTheTracking) {
  const ContingencyId contingency = find_large_contingency();
  open_feeder(list_targets(contingency).front());
  run_for(800ms);
  shed_for(contingency);
  run_for(65s);
  const EventSummary summary = summarize_event(*get_view(get_follower()), event.id).value();
  EXPECT_THAT(summary.targets,
              Contains(AllOf(Field(&TargetTimeline::actuator, ActuatorId(targets.front())),
                             Field(&TargetTimeline::status, TargetStatus::tripped))));
}

TEST_F(Restorations, FailedTargetThatOpensMuchLaterStaysFailedAcrossARestart) {
  event = trip_contingency(find_large_contingency());
  open_targets(event, {targets.front()});
  run_for(10s);
  open_feeder(targets.front());
  run_for(3s);
  ASSERT_THAT(get_history().find_event(event.id)->open_targets, IsEmpty());
  restart_controllers_after(0s);
  EXPECT_THAT(get_history().find_event(event.id)->open_targets, IsEmpty());
}

TEST_F(Restorations, MakeupFeederIsNoTargetOfALaterEventOfItsEpisode) {
  const EventId first{0, 1};
  const EventId second{1, 1};
  History history = get_history();
  history.insert_event(std::make_shared<const StoredEvent>(StoredEvent{
      .record = {first}, .episode = first, .entry = {.feeders = {1}}, .makeup_feeders = {2}}));
  history.insert_event(std::make_shared<const StoredEvent>(
      StoredEvent{.record = {second}, .episode = first, .entry = {.feeders = {1, 2, 3}}}));
  const ControllerView view{.history = std::make_shared<const History>(history)};
  EXPECT_THAT(summarize_event(view, second)->targets,
              ElementsAre(Field(&TargetTimeline::actuator, ActuatorId(3))));
}

TEST_F(Restorations, SubstationThatReportsOnceASecondIsRestored) {
  const FeederId feeder = shed_manually().front();
  const NodeId substation = get_substation(feeder);
  const std::vector<PointId> points = list_substation_points(model)[substation.index];
  silent_substations = {substation.index};
  // Each snapshot is taken 700 ms after a report.
  run_for(1900ms - get_now().time_since_epoch() % 1s);
  execute(get_leader(), RestoreFeeders{});
  for (int report_index = 0; report_index < 8; ++report_index) {
    execute_orders_for(1s - (get_now().time_since_epoch() + 100ms) % 1s);
    Telemetry telemetry;
    for (const PointId point : points) {
      telemetry.samples.push_back(grid.measure_point(point));
    }
    send_to_controllers(substation, telemetry);
  }
  EXPECT_THAT(feeder, Not(is_open()));
}

TEST_F(Restorations, TargetThatIsOpenedWhileItsSubstationIsDownIsNeitherStoredNorClosed) {
  const ContingencyId contingency = find_large_contingency();
  const FeederId feeder = list_targets(contingency).front();
  silent_substations = unreachable_substations = {get_substation(feeder).index};
  run_for(800ms);
  open_feeder(feeder);
  shed_for(contingency);
  ASSERT_THAT(targets, Contains(feeder));
  run_for(2s);
  silent_substations = unreachable_substations = {};
  grid.restore_element(contingency);
  run_for(6s);
  restore_feeders();
  EXPECT_THAT(feeder, is_open());
  EXPECT_THAT(summarize_episode(get_history().events).tripped_feeders, Not(Contains(feeder)));
}

TEST_F(Restorations, TargetThatACrewOpensJustAfterItsSubstationCrashesStaysOpen) {
  const ContingencyId contingency = find_large_contingency();
  const FeederId feeder = list_targets(contingency).front();
  silent_substations = unreachable_substations = {get_substation(feeder).index};
  run_for(100ms);
  open_feeder(feeder);
  shed_for(contingency);
  ASSERT_THAT(targets, Contains(feeder));
  run_for(2s);
  silent_substations = unreachable_substations = {};
  grid.restore_element(contingency);
  run_for(6s);
  EXPECT_THAT(restore_feeders(17s).failed_feeders, Contains(feeder));
  EXPECT_THAT(feeder, is_open());
}

// A crash just after the command leaves the same evidence.
TEST_F(Restorations, TargetThatACrewOpensJustAfterItsSubstationCrashesIsNoTrip) {
  const ContingencyId contingency = find_large_contingency();
  const FeederId feeder = list_targets(contingency).front();
  silent_substations = unreachable_substations = {get_substation(feeder).index};
  run_for(100ms);
  open_feeder(feeder);
  shed_for(contingency);
  ASSERT_THAT(targets, Contains(feeder));
  run_for(2s);
  silent_substations = unreachable_substations = {};
  run_for(6s);
  EXPECT_THAT(summarize_episode(get_history().events).tripped_feeders, Not(Contains(feeder)));
}

TEST_F(Restorations, InferredTripIsRestoredOnlyOnceItsSubstationReportsIt) {
  const ContingencyId contingency = find_large_contingency();
  const FeederId feeder = list_targets(contingency).front();
  // The telemetry has no gap, as after an immediate restart.
  unreachable_substations = {get_substation(feeder).index};
  shed_for(contingency);
  ASSERT_THAT(targets, Contains(feeder));
  open_feeder(feeder);
  run_for(2s);
  unreachable_substations.clear();
  grid.restore_element(contingency);
  run_for(6s);
  EXPECT_THAT(restore_feeders(17s).failed_feeders, Contains(feeder));
  EXPECT_THAT(feeder, is_open());
  report_opening(feeder, OpeningCause::trip, event.detected_at + 50ms);
  restore_feeders();
  EXPECT_THAT(feeder, Not(is_open()));
}

TEST_F(Restorations, TargetThatIsOpenInItsSubstationsFirstTelemetryIsListedAsShedAndStaysOpen) {
  const ContingencyId contingency = find_large_contingency();
  const FeederId feeder = list_targets(contingency).front();
  silent_substations = {get_substation(feeder).index};
  run_for(800ms);
  shed_for(contingency);
  ASSERT_THAT(targets, Contains(feeder));
  run_for(200ms);
  silent_substations.clear();
  grid.restore_element(contingency);
  run_for(6s);
  restore_feeders();
  EXPECT_THAT(feeder, is_open());
  EXPECT_THAT(*get_view(0)->shed_feeders, Contains(feeder));
  EXPECT_TRUE(is_target_open(*get_history().find_event(event.id), feeder));
}

TEST_F(Restorations, LedgerOfABackupIsRestoredOnlyWhereTheSubstationAgrees) {
  const TimePoint opened_at = get_now();
  const FeederId remembered = 0;
  const auto forgotten = static_cast<FeederId>(model.feeders.size() - 1);
  for (const FeederId feeder : {remembered, forgotten}) {
    send_confirmation(trip_on_underfrequency(feeder));
  }
  run_for(3s);
  restart_controllers_after(15s);
  report_opening(remembered, OpeningCause::trip, opened_at);
  // As a substation of the previous release reports after the loss of its journal.
  send_to_controllers(
      get_substation(forgotten),
      Heartbeat{.sent_at = get_now(), .openings = {{forgotten, OpeningCause::local, get_now()}}});
  run_for(1s);
  EXPECT_THAT(restore_feeders().unproven_feeders, ElementsAre(forgotten));
  EXPECT_THAT(remembered, Not(is_open()));
  EXPECT_THAT(forgotten, is_open());
}

TEST_F(Restorations, OutageWithoutAStoredEventHoldsTheRestoration) {
  const ContingencyId contingency = find_large_contingency();
  const std::vector<FeederId> feeders = list_targets(contingency);
  grid.trip_element(contingency);
  for (const FeederId feeder : feeders) {
    send_confirmation(trip_on_underfrequency(feeder));
  }
  run_for(8s);
  ASSERT_THAT(get_history().events, IsEmpty());
  EXPECT_THAT(restore_feeders(17s).wait_reason, HasSubstr("a lost element is still out"));
  EXPECT_THAT(feeders, Each(is_open()));
}

TEST_F(Restorations, ManualShedDoesNotReleaseAHeldRestoration) {
  shed_for(find_large_contingency());
  run_for(8s);
  ASSERT_THAT(restore_feeders(17s).message, HasSubstr("reserve"));
  for (int shed_index = 0; shed_index < 6; ++shed_index) {
    const CommandResult result = execute(get_leader(), ShedManually{entry_mw / 6});
    if (result.status != CommandStatus::committed) {
      ASSERT_GT(shed_index, 0);
      ASSERT_THAT(result.message, HasSubstr("MW can be shed"));
    }
    execute_orders_for(8s);
  }
  EXPECT_THAT(targets, Each(is_open()));
}

TEST(RecloseCheckTest, HeadroomOfAUnitWithoutParticipationIsNoReserve) {
  GridModel model;
  model.generators = {{.output_mw = 100, .capacity_mw = 110, .participation = 1},
                      {.output_mw = 50, .capacity_mw = 400, .is_interconnector = true}};
  model.buses.resize(1);
  model.feeders = {{.load_mw = 150}, {.load_mw = 25}};
  GridSnapshot before;
  before.generators = {{100, true, true}, {50, true, true}};
  before.feeders = {{150, true, true}, {0, false, true}};
  GridSnapshot after = before;
  after.feeders[1] = {25, true, true};
  EXPECT_THAT(find_reclose_violation(model, before, after),
              Optional(HasSubstr("reserve of 10.0 MW")));
}

TEST_F(Restorations, OpeningThatItsSubstationDoubtsIsNotOrdered) {
  const FeederId feeder = shed_manually().front();
  report_opening(feeder, OpeningCause::unproven, get_now() - 3s);
  EXPECT_THAT(restore_feeders(17s).failed_feeders, ElementsAre(feeder));
  EXPECT_THAT(feeder, is_open());
}

TEST_F(Restorations, TablesStopCountingTheLoadOfBreakersThatDoNotClose) {
  const std::vector<FeederId> feeders = shed_manually();
  jammed_feeders = {feeders.begin(), feeders.end()};
  restore_feeders(10s);
  for (int heartbeat_index = 0; heartbeat_index < 8; ++heartbeat_index) {
    for (const FeederId feeder : feeders) {
      send_to_controllers(get_substation(feeder),
                          Heartbeat{.sent_at = get_now(),
                                    .failed_restoration_at =
                                        get_history().actions.back()->field_command->decided_at,
                                    .unclosed_feeders = feeders});
    }
    execute_orders_for(1s);
  }
  ASSERT_EQ(get_outcome().state, CommandState::failed);
  const auto details = decode_stored_details(*get_history().find_active_table(get_now()));
  EXPECT_EQ(get_total_mw(details, feeders), 0);
  jammed_feeders.clear();
  EXPECT_EQ(restore_feeders().state, CommandState::completed);
}

TEST_F(Restorations, FollowerWithoutALeaderClosesNoFeederThatMayBeInhibited) {
  const std::vector<FeederId> feeders = shed_manually();
  execute(get_leader(), RestoreFeeders{});
  run_until([&] { return get_history().find_newest_table()->image.header.recloses_feeders; });
  run_for(30ms);
  nodes[get_follower()].is_cut_from_peers = true;
  change_settings([&](Settings& settings) { settings.inhibited_feeders = feeders; });
  execute_orders_for(8s);
  EXPECT_THAT(feeders, Each(is_open()));
}

TEST_F(Restorations, FeederThatItsSilentSubstationCanStillConfirmIsNotLeftToACrew) {
  const TripRecord trip = trip_on_underfrequency(0);
  send_confirmation(trip);
  run_for(3s);
  silent_substations = {get_substation(0).index};
  restart_controllers_after(15s);
  EXPECT_THAT(restore_feeders(17s).wait_reason, HasSubstr("silent"));
  silent_substations.clear();
  run_for(1s);
  report_opening(0, OpeningCause::trip, trip.commanded_at);
  execute_orders_for(5s);
  EXPECT_EQ(get_outcome().state, CommandState::completed);
}

TEST_F(Restorations, TripInTheJournalOfACrashedSubstationOutlastsTwoControllerOutages) {
  const TripRecord trip = trip_on_underfrequency(0);
  send_confirmation(trip);
  run_for(3s);
  const TimePoint opened_at = trip.commanded_at + 50ms;
  for (int outage_index = 0; outage_index < 2; ++outage_index) {
    restart_controllers_after(15s);
    send_to_controllers(get_substation(0),
                        Heartbeat{.sent_at = get_now(),
                                  .openings = {{0, OpeningCause::trip, opened_at, opened_at}}});
    run_for(1s);
  }
  EXPECT_EQ(restore_feeders().state, CommandState::completed);
}

TEST_F(Restorations, LocalOpeningFromAnOutdatedJournalErasesNoLaterTrip) {
  const TimePoint journal_time = get_now() - 1s;
  const FeederId feeder = shed_manually().front();
  report_opening(feeder, OpeningCause::local, journal_time);
  EXPECT_THAT(restore_feeders().operated_feeders, Contains(feeder));
}

TEST_F(Restorations, ManualShedWithdrawsARecloseThatATableHasListed) {
  const std::vector<FeederId> feeders = shed_manually();
  ContingencyId line = 0;
  while (model.contingencies.at(line).kind != ContingencyKind::line ||
         std::ranges::any_of(list_targets(line),
                             [&](FeederId feeder) { return model.get_feeder_zone(feeder) == 5; })) {
    ++line;
  }
  shed_for(line);
  run_for(9s);
  execute(get_leader(), RestoreFeeders{5});
  run_until([&] { return get_history().find_newest_table()->image.header.recloses_feeders; });
  ASSERT_EQ(execute(get_leader(), ShedManually{10, 5}).status, CommandStatus::committed);
  execute_orders_for(8s);
  EXPECT_THAT(feeders, Each(is_open()));
}

TEST_F(Restorations, FeedersThatMayHaveStayedOpenKeepTheirShareOfTheZoneCap) {
  constexpr double cap_mw = 70;
  const ContingencyId contingency = find_large_contingency();
  change_settings([](Settings& settings) { settings.zone_caps_mw[0] = cap_mw; });
  run_for(9s);
  const std::vector<FeederId> feeders = execute(get_leader(), ShedManually{50, 0}).feeders;
  ASSERT_THAT(feeders, Not(IsEmpty()));
  execute_orders_for(9s);
  execute(get_leader(), RestoreFeeders{});
  run_until([&] { return get_history().find_newest_table()->image.header.recloses_feeders; });
  for (const FeederId feeder : feeders) {
    silent_substations.insert(get_substation(feeder).index);
  }
  unreachable_substations = silent_substations;
  execute_orders_for(10s);
  double zone_mw = shed_mw;
  for (const FeederId feeder : list_targets(contingency)) {
    zone_mw += model.get_feeder_zone(feeder) == 0 ? grid.get_feeder_load_mw(feeder) : 0;
  }
  EXPECT_LE(zone_mw, 1.03 * cap_mw);
}

TEST_F(Restorations, FeederWhosePositionIsFromBeforeAnOutageHasNotFailed) {
  const FeederId feeder = shed_manually().front();
  execute(get_leader(), RestoreFeeders{});
  run_until([&] { return get_history().find_newest_table()->image.header.recloses_feeders; });
  silent_substations = {get_substation(feeder).index};
  grid.set_feeder_closed(feeder, true);
  shed_for(find_large_contingency());
  run_for(11s);
  // The substation's other points report first.
  edit_sample = [&](PointSample& sample) {
    if (sample.point == PointId{PointKind::feeder, feeder}) {
      sample = grid.measure_point({PointKind::frequency, 0});
    }
  };
  silent_substations.clear();
  run_for(1s);
  EXPECT_THAT(get_outcome().unconfirmed_feeders, Contains(feeder));
  edit_sample = [](PointSample& /*sample*/) {};
  run_for(2s);
  EXPECT_THAT(get_outcome().operated_feeders, Contains(feeder));
}

// No controller has seen a step of it, as after a restart.
TEST_F(Restorations, ManualShedHoldsTheRemainderOfASteppedRestoration) {
  const FeederId feeder = shed_manually().front();
  silent_substations = {get_substation(feeder).index};
  run_for(2s);
  restore_feeders(6s);
  ASSERT_EQ(execute(get_leader(), ShedManually{10, 0}).status, CommandStatus::committed);
  silent_substations.clear();
  execute_orders_for(10s);
  EXPECT_FALSE(grid.is_feeder_closed(feeder));
}

TEST_F(Restorations, FollowerThatHasJustLostItsLeaderClosesNoInhibitedFeeder) {
  const std::vector<FeederId> feeders = shed_manually();
  execute(get_leader(), RestoreFeeders{});
  run_until([&] { return get_history().find_newest_table()->image.header.recloses_feeders; });
  run_for(get_history().find_newest_table()->image.header.activation_time - get_now());
  nodes[get_follower()].is_cut_from_peers = true;
  change_settings([&](Settings& settings) { settings.inhibited_feeders = feeders; });
  ASSERT_THAT(get_ordered_feeders(BreakerAction::close), IsEmpty());
  execute_orders_for(8s);
  EXPECT_THAT(feeders, Each(is_open()));
}

TEST_F(Restorations, FollowerRepeatsACloseOrderThatHasHadNoEffect) {
  shed_manually();
  execute(get_leader(), RestoreFeeders{});
  run_until([&] { return get_history().find_newest_table()->image.header.recloses_feeders; });
  run_for(get_history().find_newest_table()->image.header.activation_time + 1s - get_now());
  EXPECT_THAT(nodes[get_follower()].record.get_messages<BreakerOrder>(),
              Contains(Field(&BreakerOrder::action, BreakerAction::close)));
}

TEST_F(Restorations, StepThatOverloadsABranchIsHeldAlthoughTheWholeWouldRelieveIt) {
  // The relief loop would shed for this loss.
  change_settings([](Settings& settings) { settings.modes.back() = ContingencyMode::disarmed; });
  grid.trip_element(model.contingencies.size() - 1);
  std::size_t branch = 0;
  auto effects_mw = measure_flow_effects_mw(branch);
  while (effects_mw.begin()->first > -3 || effects_mw.rbegin()->first < 3) {
    ASSERT_LT(++branch, model.branches.size());
    effects_mw = measure_flow_effects_mw(branch);
  }
  const FeederId loading_feeder = effects_mw.rbegin()->second;
  const double closed_mw = get_flow_mw(branch);
  // The first step starts with this zone, and the low frequency keeps that step small.
  change_settings([&](Settings& settings) {
    settings.zone_priorities[model.get_feeder_zone(loading_feeder)] =
        std::ranges::max(settings.zone_priorities) + 1;
  });
  report_frequency(49.6F);
  send_confirmation(trip_on_underfrequency(loading_feeder));
  for (const auto& [effect_mw, feeder] : effects_mw) {
    if (effect_mw < 0 && (shed_mw < 100 || get_flow_mw(branch) < closed_mw) &&
        model.get_feeder_zone(feeder) != model.get_feeder_zone(loading_feeder)) {
      send_confirmation(trip_on_underfrequency(feeder));
    }
  }
  ASSERT_GE(get_flow_mw(branch), closed_mw);
  GridModel rated = model;
  for (std::size_t index = 0; index < rated.branches.size(); ++index) {
    rated.branches[index].emergency_rating_mw = index == branch ? 0.9 * closed_mw : 10'000;
  }
  const SettingsRevision settings = *get_history().settings.back();
  const ChangeModel change{0, encode_model(rated), "test", {settings.revision, settings.settings}};
  ASSERT_EQ(execute(get_leader(), change).status, CommandStatus::committed);
  run_for(8s);
  restore_feeders(17s);
  EXPECT_THAT(loading_feeder, is_open());
  EXPECT_THAT(get_outcome().message, HasSubstr("its next step is held"));
}

TEST_F(Restorations, TableReducesItsHeadroomWhileClosedLoadStillLowersTheFrequency) {
  const auto get_headroom_mw = [&] {
    return decode_stored_details(*get_history().find_newest_table()).balance_headroom_mw;
  };
  const float quiet_headroom_mw = get_headroom_mw();
  const FeederId feeder = shed_manually().front();
  // The frequency falls through nominal at this snapshot, 4 s after the close.
  const TimePoint snapshot_time = get_history().find_newest_table()->image.id.snapshot_time + 10s;
  edit_sample = [&](PointSample& sample) {
    if (sample.point.kind == PointKind::frequency) {
      const std::chrono::duration<float> remaining = snapshot_time - get_now();
      sample.value = 50 + 0.25F * std::min(remaining.count(), 4.0F);
    }
  };
  run_for(snapshot_time - 4s - get_now());
  grid.set_feeder_closed(feeder, true);
  run_until([&] {
    return get_history().find_newest_table()->image.id.snapshot_time > snapshot_time - 1s;
  });
  EXPECT_LT(get_headroom_mw(), 0.5 * quiet_headroom_mw);
}

TEST_F(Restorations, StepWaitsAfterALossThatEndsNoRestoration) {
  for (const bool is_reported : {true, false}) {
    const std::vector<FeederId> feeders = shed_manually();
    ASSERT_THAT(execute(get_leader(), RestoreFeeders{}).feeders, Not(IsEmpty()));
    run_until([&] { return get_history().find_newest_table()->image.header.recloses_feeders; });
    const TimePoint activation_time =
        get_history().find_newest_table()->image.header.activation_time;
    if (is_reported) {
      event = {.id = {0, 1},
               .detected_at = get_now(),
               .table = get_history().find_active_table(get_now())->image.id};
      event.is_disarmed = true;
      send_to_controllers(get_detector(event.id), EventNotice{event});
    } else {
      grid.trip_element(0);
    }
    execute_orders_for(activation_time + 1s - get_now());
    EXPECT_THAT(feeders, Each(is_open())) << is_reported;
    if (is_reported) {
      execute_orders_for(12s);
      EXPECT_EQ(get_outcome().state, CommandState::completed);
    }
  }
}

TEST_F(Restorations, RestartResumesNoStepsThatAnEarlyManualShedHasStopped) {
  const std::vector<FeederId> feeders = start_waiting_restoration();
  execute_orders_for(3s);
  ASSERT_THAT(shed_manually(), Not(IsEmpty()));
  report_frequency(50);
  restart_controllers_after(0s);
  execute_orders_for(8s);
  EXPECT_THAT(feeders, Each(is_open()));
}

TEST_F(Restorations, StepsContinueAcrossARollingRestart) {
  const std::vector<FeederId> feeders = start_waiting_restoration();
  execute_orders_for(18s);
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    nodes[index].controller.reset();
    run_for(500ms);
    start_controller(index);
    run_for(8s);
    ASSERT_EQ(get_outcome().state, CommandState::in_progress);
  }
  report_frequency(50);
  execute_orders_for(22s);
  EXPECT_THAT(feeders, Each(Not(is_open())));
}

TEST_F(Restorations, StepsOutlastABriefSilenceOfTheirSubstations) {
  const std::vector<FeederId> feeders = start_waiting_restoration();
  silent_substations = list_zone_substations(0);
  silent_substations.erase(get_substation(feeders.front()).index);
  execute_orders_for(6s);
  silent_substations.clear();
  execute_orders_for(30s);
  grid.set_feeder_closed(feeders.front(), true);
  execute_orders_for(restoration_life - 30s);
  report_frequency(50);
  // Cold-load pickup now needs several steps.
  execute_orders_for(22s);
  EXPECT_THAT(feeders, Each(Not(is_open())));
}

TEST_F(Restorations, FeederThatClosesLateStaysAvailable) {
  const FeederId feeder = shed_manually().front();
  execute(get_leader(), RestoreFeeders{});
  run_until([&] { return get_history().find_newest_table()->image.header.recloses_feeders; });
  run_for(timing::table_period + 200ms);
  const auto details = decode_stored_details(*get_history().find_newest_table());
  ASSERT_THAT(details.reclosing_feeders, Contains(feeder));
  EXPECT_THAT(details.unavailable_feeders, Not(Contains(feeder)));
}

class RestartDuringSteps : public Restorations {
 protected:
  /// Restarts all controllers after the first step, and repeats the restoration. Returns the load
  /// that is closed 14 s later, as a multiple of that step. The frequency alternates between 49.8
  /// Hz and noise_hz above that.
  double measure_closed_step_count(float noise_hz) {
    const std::vector<FeederId> feeders = execute(get_leader(), ShedManually{200, 0}).feeders;
    execute_orders_for(9s);
    edit_sample = [this, noise_hz](PointSample& sample) {
      if (sample.point.kind == PointKind::frequency) {
        sample.value = 49.8F + (get_now().time_since_epoch() % 500ms < 250ms ? 0 : noise_hz);
      }
    };
    run_for(8s);
    const auto sum_closed_mw = [&] {
      double closed_mw = 0;
      for (const FeederId feeder : feeders) {
        closed_mw += grid.get_feeder_load_mw(feeder);
      }
      return closed_mw;
    };
    EXPECT_EQ(restore_feeders(6s).state, CommandState::in_progress);
    const double first_step_mw = sum_closed_mw();
    EXPECT_GT(first_step_mw, 0);
    restart_controllers_after(0s);
    restore_feeders(6s);
    return sum_closed_mw() / first_step_mw;
  }
};

TEST_F(RestartDuringSteps, RestartWithFrozenFrequencyMetersForgetsNoStep) {
  EXPECT_LT(measure_closed_step_count(0), 1.5);
}

TEST_F(RestartDuringSteps, RestartWithLiveFrequencyMetersDelaysNoStep) {
  EXPECT_GT(measure_closed_step_count(0.001F), 1.5);
}

class ColdLoad : public Restorations {
 protected:
  /// Restores 150 MW of shed load, which returns multiplied by cold_load_factor. Returns
  /// the lowest frequency.
  double measure_nadir_hz(float cold_load_factor) {
    edit_sample = [this, cold_load_factor](PointSample& sample) {
      if (sample.point.kind == PointKind::feeder &&
          model.get_feeder_zone(sample.point.index) == 0) {
        sample.value /= cold_load_factor;
      }
    };
    restart_controllers_after(0s);
    EXPECT_THAT(execute(get_leader(), ShedManually{150, 0}).feeders, Not(IsEmpty()));
    execute_orders_for(3s);
    edit_sample = [](PointSample& /*sample*/) {};
    // Generation control takes up the shed.
    run_for(120s);
    grid.set_pickup_dispatched(false);
    grid.reset_min_frequency();
    restore_feeders(20s);
    return grid.get_min_frequency_hz();
  }
};

TEST_F(ColdLoad, UnchangedLoadTripsNoStage) {
  const double nadir_hz = measure_nadir_hz(1);
  EXPECT_GT(nadir_hz, model.frequency.get_first_stage_hz());
  EXPECT_LT(nadir_hz, 49.7);
}

TEST_F(ColdLoad, ColdLoadPickupTripsNoStage) {
  const double nadir_hz = measure_nadir_hz(2);
  EXPECT_GT(nadir_hz, model.frequency.get_first_stage_hz());
  EXPECT_LT(nadir_hz, 49.5);
}

TEST_F(Restorations, FrozenFrequencyMetersDoNotHideEarlierSteps) {
  const std::vector<FeederId> feeders = execute(get_leader(), ShedManually{100, 0}).feeders;
  execute_orders_for(9s);
  report_frequency(49.3F);
  run_for(8s);
  execute(get_leader(), RestoreFeeders{});
  const auto count_closed_feeders = [&] {
    return std::ranges::count_if(feeders, [&](FeederId id) { return grid.is_feeder_closed(id); });
  };
  execute_orders_for(6s);
  const auto first_step_count = count_closed_feeders();
  // The first step has used the whole margin to the security limit.
  execute_orders_for(8s);
  EXPECT_EQ(count_closed_feeders(), first_step_count);
}

}  // namespace
}  // namespace ras
