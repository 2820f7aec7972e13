// The replacement of failed commands.

#include "controller/backup_shed/shed_demand.hpp"
#include "controller/tracking/loop_action_summary.hpp"
#include "grid/measurement_points.hpp"
#include "tests/controller/makeup_fixture.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras {
namespace {

using namespace testing;

TEST_F(Makeup, CompleteShedNeedsNone) {
  shed_for(largest);
  execute_orders_for(9s);
  EXPECT_THAT(ordered_feeders, IsEmpty());
}

TEST_F(Makeup, JammedBreakersAreReplacedAfterTheExpiry) {
  jam_targets(8);
  shed_for(largest);
  execute_orders_for(400ms);
  EXPECT_THAT(ordered_feeders, IsEmpty());
  execute_orders_for(400ms);
  expect_entry_shed();
  execute_orders_for(4s);
  expect_entry_shed();
  EXPECT_THAT(get_history().events.back()->excluded_feeders, ElementsAreArray(jammed_feeders));
  EXPECT_TRUE(has_alarm(0, alarm_names::breaker_failed));
  EXPECT_FALSE(has_alarm(0, alarm_names::shed_incomplete));
  EXPECT_THAT(list_targets(find_large_contingency()), Each(Not(AnyOfArray(jammed_feeders))));
}

TEST_F(Makeup, JammedReplacementsAreReplacedInTurn) {
  for (FeederId feeder = 0; feeder < model.feeders.size(); feeder += 3) {
    jammed_feeders.insert(feeder);
  }
  shed_for(largest);
  execute_orders_for(3s);
  expect_entry_shed();
}

TEST_F(Makeup, BranchReliefIsRestored) {
  const ContingencyId line = list_armed_lines().front();
  jam_two_largest_targets(line);
  shed_for(line);
  ASSERT_GT(grid.get_max_loading_percent(), 100);
  execute_orders_for(2s);
  EXPECT_LE(grid.get_max_loading_percent(), 100);
  EXPECT_NEAR(shed_mw, entry_mw, entry_mw / static_cast<double>(2 * targets.size()));
}

TEST_F(Makeup, BreakerThatOpensAfterItsReplacementAddsOnlyItsOwnLoad) {
  jam_targets(8);
  shed_for(largest);
  execute_orders_for(1s);
  expect_entry_shed();
  const std::set<FeederId> replacements = ordered_feeders;
  for (const FeederId feeder : jammed_feeders) {
    open_feeder(feeder);
  }
  execute_orders_for(8s);
  EXPECT_EQ(ordered_feeders, replacements);
}

TEST_F(Makeup, FallOfTheLoadAfterTheSnapshotIsMadeUp) {
  grid.step_load(-8);
  run_for(300ms);
  shed_for(largest);
  ASSERT_LT(shed_mw, 0.93 * entry_mw);
  execute_orders_for(1s);
  EXPECT_NEAR(shed_mw, entry_mw, 0.03 * entry_mw);
}

TEST_F(Makeup, FallOfTheLoadIsMadeUpWithoutConfirmations) {
  grid.step_load(-8);
  run_for(300ms);
  event = trip_contingency(largest);
  entry_mw = get_total_mw(decode_stored_details(*get_history().find_table(event.table)), targets);
  std::ranges::for_each(targets, [&](FeederId feeder) { open_feeder(feeder); });
  ASSERT_LT(shed_mw, 0.93 * entry_mw);
  execute_orders_for(2s);
  EXPECT_NEAR(shed_mw, entry_mw, 0.03 * entry_mw);
}

TEST_F(Makeup, TargetsThatHaveOpenedCountForGood) {
  shed_for(largest);
  // One close comes within the life of the command, and the others after it.
  for (const std::size_t first : {0, 6, 12}) {
    execute_orders_for(first == 12 ? 2s : 300ms);
    close_feeders(std::span(entry).subspan(first, 6));
  }
  execute_orders_for(8s);
  EXPECT_THAT(ordered_feeders, IsEmpty());
}

TEST_F(Makeup, FailureThatIsNotReplacedWithinThreeSecondsIsOnlyAlarmed) {
  jam_targets(8);
  split_controllers();
  shed_for(largest);
  execute_orders_for(3100ms);
  cut_links.clear();
  execute_orders_for(4s);
  EXPECT_THAT(get_history().events.back()->excluded_feeders, ElementsAreArray(jammed_feeders));
  EXPECT_THAT(ordered_feeders, IsEmpty());
  EXPECT_TRUE(has_alarm(0, alarm_names::shed_incomplete));
}

TEST_F(Makeup, ReplacementHasItsOwnRecord) {
  jam_targets(8);
  shed_for(largest);
  execute_orders_for(2s);
  const History& history = get_history();
  ASSERT_THAT(history.loop_actions, SizeIs(1));
  const LoopAction& action = *history.loop_actions.front();
  EXPECT_EQ(action.id, 1);
  EXPECT_EQ(action.order.cause, TripCause::makeup);
  EXPECT_EQ(action.order.replaced_event, event.id);
  EXPECT_THAT(action.failed_feeders, ElementsAreArray(jammed_feeders));
  EXPECT_THAT(action.order.feeders, ElementsAreArray(ordered_feeders));
  EXPECT_THAT(collect_action_trips(history, action), SizeIs(ordered_feeders.size()));
  EXPECT_THAT(history.events.back()->trips, SizeIs(entry.size()));
  EXPECT_THAT(history.events.back()->makeup_feeders, IsEmpty());
  EXPECT_NEAR(summarize_with_replacements(history, history.events).tripped_mw, shed_mw, 0.1);
}

class DepressedReadingMakeup : public Makeup {
 protected:
  /// The last closed sample of each target reads reading_share of its load.
  void depress_target_readings(float reading_share) {
    edit_sample = [this, reading_share](PointSample& sample) {
      if (sample.point.kind == PointKind::feeder &&
          std::ranges::binary_search(entry, sample.point.index)) {
        sample.value *= reading_share;
      }
    };
    run_for(1ms);
    for (SubstationId substation = 0; substation < model.substations.size(); ++substation) {
      send_telemetry(substation);
    }
    run_for(1ms);
  }
};

TEST_F(DepressedReadingMakeup, CompleteShedNeedsNone) {
  depress_target_readings(0.8F);
  shed_for(largest);
  execute_orders_for(9s);
  EXPECT_THAT(ordered_feeders, IsEmpty());
}

TEST_F(DepressedReadingMakeup, JammedBreakersAreReplacedByTheirLoadOnly) {
  jam_targets(8);
  depress_target_readings(0.8F);
  shed_for(largest);
  execute_orders_for(800ms);
  expect_entry_shed();
  execute_orders_for(4s);
  expect_entry_shed();
}

TEST_F(DepressedReadingMakeup, LateConfirmationsCauseNone) {
  depress_target_readings(0.8F);
  Confirmation confirmation;
  event = trip_contingency(largest);
  for (const FeederId feeder : entry) {
    confirmation.trips.push_back({feeder, event.id, event.table.version, TripCause::table,
                                  TripOutcome::tripped, get_now(),
                                  static_cast<float>(grid.get_feeder_load_mw(feeder))});
    open_feeder(feeder);
  }
  execute_orders_for(550ms);
  for (const TripRecord& trip : confirmation.trips) {
    Confirmation single{.sent_at = get_now()};
    single.trips = {trip};
    single.events = {event};
    send_to_controllers(get_substation(trip.actuator.get_feeder()), single);
  }
  execute_orders_for(8s);
  EXPECT_THAT(ordered_feeders, IsEmpty());
}

// A substation confirms a reading above 90% of the earlier load unchanged.
TEST_F(Makeup, ShallowDipAtTheTripCausesNone) {
  grid.step_load(-8);
  run_for(300ms);
  shed_for(largest);
  grid.step_load(100 / 0.92 - 100);
  execute_orders_for(3s);
  EXPECT_THAT(ordered_feeders, IsEmpty());
}

TEST_F(Makeup, TargetsThatWereOpenAlreadyAreReplacedAndNeverRestored) {
  const std::vector<FeederId> opened_by_hand(entry.begin(), entry.begin() + 10);
  for (const FeederId feeder : opened_by_hand) {
    grid.set_feeder_closed(feeder, false);
  }
  // The urgent table that omits them is not active yet.
  run_for(500ms);
  shed_for(largest);
  ASSERT_LT(shed_mw, 0.93 * entry_mw);
  execute_orders_for(3s);
  expect_entry_shed();
  EXPECT_THAT(*get_view(0)->shed_feeders, Each(Not(AnyOfArray(opened_by_hand))));
}

TEST_F(Makeup, UnderfrequencyTripsWithoutAQuorumAreCounted) {
  jam_targets(20);
  split_controllers();
  shed_for(largest);
  execute_orders_for(1s);
  for (FeederId feeder = entry.back() + 1; shed_mw < 0.9 * entry_mw; ++feeder) {
    open_feeder(feeder);
  }
  execute_orders_for(500ms);
  cut_links.clear();
  execute_orders_for(5s);
  expect_entry_shed();
}

TEST_F(Makeup, OrderIsNotRepeatedAfterAnUncommittedTripOfTheFrequencyLoop) {
  jam_targets(8);
  shed_for(largest);
  run_until([&] { return !get_ordered_feeders(BreakerAction::trip).empty(); });
  split_controllers();
  const FeederId feeder = model.feeders.size() - 1;
  Confirmation confirmation{.sent_at = get_now()};
  confirmation.trips.push_back({feeder, std::nullopt, default_version, TripCause::frequency_loop,
                                TripOutcome::tripped, get_now(),
                                static_cast<float>(grid.get_feeder_load_mw(feeder))});
  open_feeder(feeder);
  send_to_controllers(get_substation(feeder), confirmation);
  // Every copy of the order until now is lost.
  for (Node& node : nodes) {
    node.record.messages.clear();
  }
  execute_orders_for(2s);
  EXPECT_THAT(ordered_feeders, IsEmpty());
}

TEST_F(Makeup, RepeatedOrderLeavesOutTheTargetsThatHaveOpenedSinceItsPlan) {
  jam_targets(8);
  shed_for(largest);
  run_until([&] { return !get_ordered_feeders(BreakerAction::trip).empty(); });
  split_controllers();
  for (const FeederId feeder : std::span(entry).first(5)) {
    open_feeder(feeder);
    send_telemetry(get_substation(feeder).index);
  }
  run_for(20ms);
  // Every copy of the order until now is lost.
  for (Node& node : nodes) {
    node.record.messages.clear();
  }
  execute_orders_for(2s);
  EXPECT_THAT(ordered_feeders, testing::Not(IsEmpty()));
  expect_entry_shed();
}

TEST_F(Makeup, StageThatTheFrequencyHasReachedIsCountedBeforeItTrips) {
  jam_targets(std::ssize(entry));
  split_controllers();
  shed_for(largest);
  const double stage_hz = model.frequency.get_first_stage_hz();
  while (grid.get_frequency_hz() >= stage_hz) {
    ASSERT_LT(get_now(), event.detected_at + 4s);
    execute_orders_for(10ms);
  }
  // The stage trips at substations that the controllers do not hear.
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    if (model.feeders[feeder].underfrequency_stage == 0 && !jammed_feeders.contains(feeder) &&
        !first_zone.contains(model.get_feeder_substation(feeder))) {
      silent_substations.insert(model.get_feeder_substation(feeder));
      open_feeder(feeder);
    }
  }
  cut_links.clear();
  execute_orders_for(4s);
  EXPECT_LE(shed_mw, 1.05 * entry_mw);
}

TEST_F(Makeup, OpeningsThatALaterEventSelectsAreStillCounted) {
  jam_targets(12);
  shed_for(largest);
  for (FeederId feeder = entry.back() + 1; shed_mw < entry_mw; ++feeder) {
    open_feeder(feeder);
  }
  execute_orders_for(1s);
  shed_for(find_large_contingency(1));
  execute_orders_for(2s);
  EXPECT_NEAR(shed_mw, entry_mw, 0.03 * entry_mw);
}

TEST_F(Makeup, ShedAndRestorationWithinAGapInTheTelemetryNeedNone) {
  for (SubstationId substation = 0; substation < model.substations.size(); ++substation) {
    silent_substations.insert(substation);
  }
  shed_for(largest);
  execute_orders_for(2s);
  grid.restore_element(largest);
  for (const FeederId feeder : entry) {
    grid.set_feeder_closed(feeder, true);
  }
  const Generator& supply = model.generators[model.contingencies[largest].element];
  silent_substations = {model.buses[supply.bus].substation};
  execute_orders_for(700ms);
  silent_substations.clear();
  execute_orders_for(3s);
  EXPECT_THAT(ordered_feeders, IsEmpty());
}

TEST_F(Makeup, ReplacementsThatALaterEventSelectsAreReplacedAgain) {
  jam_targets(12);
  const ContingencyId second = find_large_contingency(1);
  shed_for(largest);
  execute_orders_for(1s);
  shed_for(second);
  execute_orders_for(2s);
  expect_entry_shed();
}

TEST_F(Makeup, CutOffZoneIsReplacedOutsideIt) {
  cut_off_first_zone();
  shed_for(largest);
  execute_orders_for(1200ms);
  expect_entry_shed();
  silent_substations = unreachable_substations = {};
  execute_orders_for(4s);
  expect_entry_shed();
}

TEST_F(Makeup, JammedBreakerDoesNotPostponeACutOffZoneForLong) {
  cut_off_first_zone();
  jammed_feeders = {entry.back(), entry.back() + 1};
  shed_for(largest);
  execute_orders_for(1700ms);
  expect_entry_shed();
}

TEST_F(Makeup, SurvivesTheLossOfTheLeader) {
  cut_off_first_zone();
  shed_for(largest);
  nodes[get_leader()].controller.reset();
  execute_orders_for(5s);
  expect_entry_shed();
}

TEST_F(Makeup, RestartedControllersCountTargetsThatAnEarlierShedHadOpenedToo) {
  shed_for(find_large_contingency(1));
  execute_orders_for(1s);
  grid.restore_element(event.id.contingency);
  for (const FeederId feeder : std::exchange(targets, {})) {
    grid.set_feeder_closed(feeder, true);
  }
  execute_orders_for(4s);
  // No confirmation of the second shed arrives.
  silent_substations = first_zone;
  shed_for(largest);
  execute_orders_for(200ms);
  silent_substations.clear();
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    start_controller(index);
  }
  execute_orders_for(6s);
  EXPECT_THAT(ordered_feeders, IsEmpty());
}

TEST_F(Makeup, ReplayedTelemetryDoesNotHideASilentSubstation) {
  cut_off_first_zone();
  shed_for(largest);
  for (int replay = 0; replay < 4; ++replay) {
    for (const FeederId feeder : entry) {
      const PointSample old{.point = {PointKind::feeder, feeder},
                            .measured_at = event.detected_at - 3s};
      send_to_controllers(get_substation(feeder), Telemetry{{old}});
    }
    execute_orders_for(300ms);
  }
  expect_entry_shed();
}

TEST_F(Makeup, ShedOfALargerAreaIsNotCreditedToASilentSubstationInIt) {
  silent_substations = unreachable_substations = {model.get_feeder_substation(entry.at(10))};
  shed_for(largest);
  execute_orders_for(300ms);
  // The rest of the zone has reported its shed, but has no measurement from after the expiry.
  silent_substations = first_zone;
  execute_orders_for(600ms);
  silent_substations = unreachable_substations;
  execute_orders_for(800ms);
  EXPECT_GT(shed_mw, 0.99 * entry_mw);
  expect_entry_shed();
}

TEST_F(Makeup, SilentZoneThatDidShedCausesOnlyAnAlarm) {
  silent_substations = first_zone;
  shed_for(largest);
  confirm_trip(event, entry.front(), TripOutcome::breaker_failed);
  execute_orders_for(1500ms);
  EXPECT_EQ(execute(0, RestoreFeeders{}).status, CommandStatus::refused);
  execute_orders_for(8s);
  EXPECT_THAT(ordered_feeders, IsEmpty());
  EXPECT_TRUE(has_alarm(0, alarm_names::shed_incomplete));
  EXPECT_EQ(execute(0, RestoreFeeders{}).status, CommandStatus::committed);
}

TEST_F(Makeup, TargetsThatARecloserClosesAreReplaced) {
  shed_for(largest);
  execute_orders_for(500ms);
  close_feeders(std::span(targets).first(targets.size() / 2));
  execute_orders_for(2s);
  EXPECT_KNOWN_BUG(!ordered_feeders.empty());
}

TEST_F(Makeup, SilentZoneThatShedHalfIsNotOvercompensated) {
  silent_substations = first_zone;
  for (const FeederId feeder : entry) {
    if (feeder % 2 == 0 && first_zone.contains(model.get_feeder_substation(feeder))) {
      jammed_feeders.insert(feeder);
    }
  }
  shed_for(largest);
  execute_orders_for(3s);
  expect_entry_shed();
  silent_substations.clear();
  execute_orders_for(6s);
  expect_entry_shed();
}

TEST_F(Makeup, FlowsFromBothSidesOfASwitchingAreNotCompared) {
  silent_substations = first_zone;
  const ContingencyId other = find_large_contingency(1);
  shed_for(largest);
  execute_orders_for(450ms);
  grid.trip_element(other);
  // Between two rounds of telemetry, the substations report the new flows one after the other.
  for (SubstationId substation = 0; substation < model.substations.size(); ++substation) {
    send_telemetry(substation);
    run_for(1ms);
  }
  execute_orders_for(3s);
  EXPECT_THAT(ordered_feeders, IsEmpty());
}

TEST_F(Makeup, LaterRiseOfAnAreasLoadDoesNotUndoAMeasuredShed) {
  silent_substations = {model.get_feeder_substation(entry.at(10))};
  shed_for(largest);
  execute_orders_for(1500ms);
  // To the ties, this is a step of the load that no feeder's sample shows yet.
  for (const FeederId feeder : entry) {
    grid.set_feeder_closed(feeder,
                           silent_substations.contains(model.get_feeder_substation(feeder)));
  }
  execute_orders_for(2s);
  EXPECT_THAT(ordered_feeders, IsEmpty());
}

TEST_F(Makeup, BaselineFromBothSidesOfALoadStepIsNoEvidence) {
  const SubstationId shedding = model.get_feeder_substation(entry.at(10));
  // The ties of one substation are measured after the step, and most feeders before it.
  for (SubstationId substation = 0; substation < model.substations.size(); ++substation) {
    silent_substations.insert(substation);
  }
  for (const Branch& branch : model.branches) {
    const SubstationId from = model.buses[branch.from_bus].substation;
    const SubstationId to = model.buses[branch.to_bus].substation;
    if ((from == shedding) != (to == shedding)) {
      silent_substations.erase(from == shedding ? to : from);
    }
  }
  grid.step_load(-20);
  run_for(1s);
  silent_substations = {shedding};
  shed_for(largest);
  execute_orders_for(4s);
  EXPECT_THAT(get_history().events.at(0)->excluded_feeders, IsEmpty());
  EXPECT_LE(shed_mw, entry_mw);
}

TEST_F(Makeup, FeedersThatACrewClosesAreNotShedAgain) {
  jam_targets(8);
  split_controllers();
  shed_for(largest);
  execute_orders_for(700ms);
  close_feeders(entry);
  execute_orders_for(300ms);
  cut_links.clear();
  execute_orders_for(8s);
  // Only the jammed ones are replaced.
  expect_entry_shed();
  EXPECT_THAT(ordered_feeders, Each(Not(AnyOfArray(entry))));
}

TEST_F(Makeup, TargetThatItsRecloserClosesDoesNotEndIt) {
  jam_targets(8);
  shed_for(largest);
  execute_orders_for(410ms);
  close_feeders(std::span(entry).last(1));
  execute_orders_for(3s);
  expect_entry_shed();
  EXPECT_THAT(ordered_feeders, Not(Contains(entry.back())));
}

TEST_F(Makeup, SupplyThatReclosesWithoutPowerDoesNotEndIt) {
  const PointId unit{PointKind::generator, model.contingencies[largest].element};
  const SubstationId substation = model.buses[model.generators[unit.index].bus].substation;
  jam_targets(8);
  shed_for(largest);
  silent_substations = {substation};
  // The event is committed only after the reclose.
  split_controllers();
  for (Duration elapsed{}; elapsed < 3s; elapsed += 50ms) {
    if (elapsed > 400ms) {
      cut_links.clear();
    }
    Telemetry telemetry;
    for (const auto points = list_substation_points(model);
         const PointId point : points[substation]) {
      telemetry.samples.push_back(grid.measure_point(point));
      telemetry.samples.back().is_closed |= point == unit && elapsed > 400ms;
    }
    for (Node& node : nodes) {
      node.controller->handle_samples({Role::substation, substation}, telemetry.samples,
                                      get_now() - node.controller->get_time(0s));
    }
    execute_orders_for(50ms);
  }
  expect_entry_shed();
}

TEST_F(Makeup, SupplyThatReclosesWithinTheEventsLifeEndsIt) {
  jam_targets(8);
  shed_for(largest);
  execute_orders_for(300ms);
  grid.restore_element(largest);
  send_telemetry(
      model.buses[model.generators[model.contingencies[largest].element].bus].substation);
  execute_orders_for(3s);
  EXPECT_THAT(ordered_feeders, IsEmpty());
}

class FilteredMeterMakeup : public Makeup {
 protected:
  void shed_with_silent_target(double time_constant_s) {
    filter_meters(time_constant_s);
    silent_substations = {model.get_feeder_substation(entry.front())};
    shed_for(largest);
    execute_orders_for(8s);
  }

  /// The substation at the site of a supply that has targets there dies just before its loss.
  void shed_with_dead_site(double time_constant_s) {
    filter_meters(time_constant_s);
    const ContingencyId supply = cut_off_site_with_targets();
    shed_for(supply);
    ASSERT_LT(shed_mw, 0.93 * entry_mw);
    Telemetry relays;
    relays.samples.push_back(
        {.point = {PointKind::contingency, supply}, .is_closed = false, .measured_at = get_now()});
    for (Duration elapsed{}; elapsed < 8s; elapsed += 250ms) {
      send_to_controllers(get_detector(event.id), relays);
      execute_orders_for(250ms);
    }
  }
};

TEST_F(FilteredMeterMakeup, SilentTargetThatHasShedCausesNoneWithFastMeters) {
  shed_with_silent_target(0.01);
  EXPECT_THAT(ordered_feeders, IsEmpty());
}

TEST_F(FilteredMeterMakeup, SilentTargetThatHasShedCausesNoneWithSlowMeters) {
  shed_with_silent_target(0.6);
  EXPECT_THAT(ordered_feeders, IsEmpty());
}

TEST_F(FilteredMeterMakeup, DeadSiteIsReplacedWithFastMeters) {
  shed_with_dead_site(0.01);
  expect_entry_shed();
}

TEST_F(FilteredMeterMakeup, DeadSiteIsReplacedWithSlowMeters) {
  shed_with_dead_site(0.6);
  expect_entry_shed();
}

TEST_F(Makeup, ContinuesAfterANewEpisodeHasStarted) {
  const ContingencyId line = list_armed_lines().back();
  for (SubstationId substation = 0; substation < model.substations.size(); ++substation) {
    unreachable_substations.insert(substation);
  }
  std::erase_if(unreachable_substations, [&](SubstationId substation) {
    return substation != model.get_feeder_substation(entry.front()) &&
           std::ranges::any_of(entry, [&](FeederId feeder) {
             return model.get_feeder_substation(feeder) == substation;
           });
  });
  shed_for(largest);
  const EventId first = event.id;
  execute_orders_for(3800ms);
  unreachable_substations.clear();
  shed_for(line);
  execute_orders_for(4s);
  ASSERT_NE(get_history().events.back()->episode, first);
  EXPECT_GT(shed_mw, 0.97 * entry_mw);
}

TEST_F(Makeup, LineThatReturnsDoesNotEndThatOfAnotherLine) {
  const std::vector<ContingencyId> lines = list_armed_lines();
  const ContingencyId line = lines.front();
  const auto get_zone = [&](ContingencyId id) {
    return model.get_feeder_zone(list_targets(id).front());
  };
  const ContingencyId other = *std::ranges::find_if(
      lines, [&](ContingencyId id) { return get_zone(id) != get_zone(line); });
  jam_two_largest_targets(line);
  shed_for(other);
  shed_for(line);
  execute_orders_for(410ms);
  grid.restore_element(other);
  for (SubstationId substation = 0; substation < model.substations.size(); ++substation) {
    send_telemetry(substation);
  }
  ASSERT_GT(grid.get_max_loading_percent(), 100);
  execute_orders_for(3s);
  EXPECT_LE(grid.get_max_loading_percent(), 100);
}

TEST_F(Makeup, BreakerThatOpensAtTheEndOfItsCommandIsNotReplaced) {
  jam_targets(8);
  shed_for(largest);
  execute_orders_for(timing::event_life + timing::breaker_time + timing::get_settings().max_delay -
                     40ms);
  for (const FeederId feeder : std::exchange(jammed_feeders, {})) {
    open_feeder(feeder);
    confirm_trip(event, feeder);
  }
  execute_orders_for(2s);
  EXPECT_THAT(ordered_feeders, IsEmpty());
}

class MakeupWithOpenContacts : public Makeup {
 protected:
  /// Sheds the largest supply. One substation's targets then read open, and still read their load.
  void shed_with_load_readings(bool are_jammed) {
    const SubstationId substation = model.get_feeder_substation(entry.front());
    const std::vector<PointId> points = list_substation_points(model)[substation];
    for (const FeederId feeder : entry) {
      if (model.get_feeder_substation(feeder) == substation) {
        loads_mw[feeder] = grid.get_feeder_load_mw(feeder);
        if (are_jammed) {
          jammed_feeders.insert(feeder);
        }
      }
    }
    silent_substations = {substation};
    shed_for(largest);
    for (int scan_index = 0; scan_index < 20; ++scan_index) {
      Telemetry telemetry;
      for (const PointId point : points) {
        PointSample& sample = telemetry.samples.emplace_back(grid.measure_point(point));
        if (point.kind == PointKind::feeder && loads_mw.contains(point.index)) {
          sample.is_closed = false;
          sample.value = static_cast<float>(loads_mw[point.index] + 0.001 * scan_index);
        }
      }
      send_to_controllers({Role::substation, substation}, telemetry);
      execute_orders_for(250ms);
    }
  }

  std::map<FeederId, double> loads_mw;
};

TEST_F(MakeupWithOpenContacts, TargetsThatCarryLoadAreReplaced) {
  shed_with_load_readings(true);
  EXPECT_THAT(get_history().events.back()->excluded_feeders, ElementsAreArray(jammed_feeders));
  EXPECT_GT(shed_mw, 0.99 * entry_mw);
  EXPECT_TRUE(has_alarm(0, alarm_names::breaker_failed));
}

TEST_F(MakeupWithOpenContacts, MetersThatLagCauseNone) {
  shed_with_load_readings(false);
  EXPECT_THAT(ordered_feeders, IsEmpty());
  EXPECT_FALSE(has_alarm(0, alarm_names::breaker_failed));
}

TEST_F(Makeup, LateEvidenceFromASubstationThatReportsOnceASecondCounts) {
  const SubstationId substation = model.get_feeder_substation(entry.front());
  const auto scan_slowly_for = [&](int second_count) {
    for (int second = 0; second < second_count; ++second) {
      silent_substations.clear();
      send_telemetry(substation);
      silent_substations = {substation};
      execute_orders_for(990ms);
    }
  };
  scan_slowly_for(6);
  jammed_feeders = {list_targets(largest).front()};
  ASSERT_EQ(model.get_feeder_substation(*jammed_feeders.begin()), substation);
  split_controllers();
  shed_for(largest);
  scan_slowly_for(3);
  cut_links.clear();
  scan_slowly_for(4);
  EXPECT_THAT(get_history().events.back()->excluded_feeders, ElementsAreArray(jammed_feeders));
}

TEST_F(Makeup, DeadSubstationWithAPendingRestorationDoesNotHideAnotherArea) {
  const FeederId feeder = execute(get_leader(), ShedManually{1, 5}).feeders.at(0);
  execute_orders_for(3s);
  const SubstationId dead = model.get_feeder_substation(feeder);
  silent_substations = unreachable_substations = {dead};
  execute(get_leader(), RestoreFeeders{});
  execute_orders_for(6s);
  shed_mw = 0;
  cut_off_first_zone();
  silent_substations.insert(dead);
  unreachable_substations.insert(dead);
  shed_for(largest);
  execute_orders_for(3s);
  expect_entry_shed();
}

TEST_F(Makeup, ObeysAModeThatChangesAfterTheEvent) {
  jam_targets(8);
  shed_for(largest);
  change_settings([&](Settings& settings) { settings.modes[largest] = ContingencyMode::disarmed; });
  execute_orders_for(3s);
  EXPECT_THAT(ordered_feeders, IsEmpty());
  EXPECT_TRUE(has_alarm(0, alarm_names::shed_incomplete));
}

TEST_F(Makeup, SparesAFeederThatIsProtectedAfterTheEvent) {
  jam_targets(8);
  shed_for(largest);
  change_settings([&](Settings& settings) { settings.inhibited_feeders = {entry.back() + 1}; });
  execute_orders_for(2s);
  EXPECT_THAT(ordered_feeders, AllOf(Contains(entry.back() + 2), Not(Contains(entry.back() + 1))));
}

TEST_F(Makeup, StaysWithinTheContingencysCap) {
  constexpr double cap_mw = 300;
  change_settings([&](Settings& settings) { settings.contingency_caps_mw[largest] = cap_mw; });
  run_for(4s);
  jam_targets(8);
  shed_for(largest);
  execute_orders_for(2s);
  EXPECT_LE(shed_mw, cap_mw);
  expect_entry_shed();
}

TEST(UsesRealVersion, ReportWithoutATableNeedsATripFromTheEpisodesVersion) {
  StoredEvent event{.entry = {.table = {.version = 7}}};
  const auto check_event = [&] {
    return uses_real_version(std::array{std::make_shared<const StoredEvent>(event)});
  };
  event.trips.push_back({{.version = default_version}});
  EXPECT_FALSE(check_event());
  event.trips.push_back({{.actuator = 1, .version = 7}});
  EXPECT_TRUE(check_event());
}

TEST(UsesRealVersion, TripsFromOtherVersionsAloneRefuteIt) {
  StoredEvent event{.entry = {.table = {.version = 7}}, .trips = {{{.version = 8}}}};
  event.record.table.version = 7;
  EXPECT_FALSE(uses_real_version(std::array{std::make_shared<const StoredEvent>(event)}));
}

}  // namespace
}  // namespace ras
