#include <cmath>

#include "arming/estimation/grid_snapshot.hpp"
#include "controller/backup_shed/makeup_plan.hpp"
#include "grid/measurement_points.hpp"
#include "tests/controller/shed_fixture.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras {
namespace {

using namespace testing;

/// The largest contingency is a loss of supply.
class Makeup : public ShedFixture {
 protected:
  void SetUp() override {
    ShedFixture::SetUp();
    run_for(2s);
    largest = find_large_contingency();
    entry = list_targets(largest);
    first_zone = list_zone_substations(model.get_feeder_zone(entry.front()));
  }

  void jam_targets(std::ptrdiff_t count) {
    jammed_feeders = {entry.begin(), entry.begin() + count};
  }
  void cut_off_first_zone() { silent_substations = unreachable_substations = first_zone; }
  void split_controllers() { cut_links = {{0, 1}, {0, 2}, {1, 2}}; }
  void expect_entry_shed() const { EXPECT_NEAR(shed_mw, entry_mw, 0.05 * entry_mw); }

  void reclose_on_overfrequency(std::span<const FeederId> feeders) {
    for (const FeederId feeder : feeders) {
      grid.set_feeder_closed(feeder, true);
      shed_mw -= grid.get_feeder_load_mw(feeder);
      send_to_controllers(
          get_substation(feeder),
          Heartbeat{.sent_at = get_now(),
                    .alarm_mask = 1U << static_cast<unsigned>(FieldAlarm::overfrequency_reclose)});
    }
  }

  /// The lines that have an entry, the largest first.
  std::vector<ContingencyId> list_armed_lines() const {
    std::vector<ContingencyId> lines;
    for (std::size_t rank = 0; rank < model.contingencies.size(); ++rank) {
      const ContingencyId id = find_large_contingency(rank);
      if (model.contingencies[id].kind == ContingencyKind::line && !list_targets(id).empty()) {
        lines.push_back(id);
      }
    }
    return lines;
  }

  /// Cuts off the site of the supply with the largest share of its targets there. Returns that
  /// supply.
  ContingencyId cut_off_site_with_targets() {
    ContingencyId supply = largest;
    double max_share = 0;
    for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
      const std::vector<FeederId> feeders = list_targets(id);
      if (model.contingencies[id].kind == ContingencyKind::line || feeders.empty()) {
        continue;
      }
      const SubstationId site =
          model.buses[model.generators[model.contingencies[id].element].bus].substation;
      const double share =
          static_cast<double>(std::ranges::count_if(
              feeders,
              [&](FeederId feeder) { return model.get_feeder_substation(feeder) == site; })) /
          static_cast<double>(feeders.size());
      if (share > max_share) {
        max_share = share;
        supply = id;
        silent_substations = unreachable_substations = {site};
      }
    }
    return supply;
  }

  ContingencyId largest = 0;
  std::vector<FeederId> entry;
  std::set<SubstationId> first_zone;
};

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
  jammed_feeders = {list_targets(line).front(), list_targets(line).back()};
  shed_for(line);
  ASSERT_GT(grid.get_max_loading_percent(), 100);
  execute_orders_for(2s);
  EXPECT_LE(grid.get_max_loading_percent(), 100);
  EXPECT_NEAR(shed_mw, entry_mw, entry_mw / static_cast<double>(2 * targets.size()));
}

TEST_F(Makeup, OverloadThatNeedsMoreThanTheEntryIsRelieved) {
  const ContingencyId line = list_armed_lines().front();
  jammed_feeders = {list_targets(line).front()};
  grid.step_load(10);
  shed_for(line);
  const double stepped_entry_mw = shed_mw + grid.get_feeder_load_mw(*jammed_feeders.begin());
  execute_orders_for(2s);
  EXPECT_TRUE(has_alarm(0, alarm_names::shed_incomplete));
  execute_orders_for(4s);
  EXPECT_LE(shed_mw, 1.05 * stepped_entry_mw);
  EXPECT_LE(grid.get_max_frequency_hz(), 51.5);
  EXPECT_TRUE(has_alarm(0, alarm_names::shed_incomplete));
  EXPECT_KNOWN_BUG(grid.get_max_loading_percent() <= 100);
}

TEST_F(Makeup, OverloadThatNeedsMoreThanACombinedEntryIsRelieved) {
  const std::vector<ContingencyId> lines = list_armed_lines();
  jammed_feeders = {list_targets(lines.front()).front()};
  grid.step_load(10);
  shed_for(lines.front());
  shed_for(lines.back());
  const double stepped_entry_mw = shed_mw + grid.get_feeder_load_mw(*jammed_feeders.begin());
  execute_orders_for(6s);
  EXPECT_LE(shed_mw, 1.05 * stepped_entry_mw);
  EXPECT_TRUE(has_alarm(0, alarm_names::shed_incomplete));
  EXPECT_KNOWN_BUG(grid.get_max_loading_percent() <= 100);
}

TEST_F(Makeup, BreakerThatOpensAfterOneSecondAddsNothingToTheShed) {
  jam_targets(8);
  shed_for(largest);
  execute_orders_for(1s);
  for (const FeederId feeder : jammed_feeders) {
    open_feeder(feeder);
  }
  execute_orders_for(3s);
  EXPECT_KNOWN_BUG(shed_mw <= 1.05 * entry_mw);
}

TEST_F(Makeup, CutOffZoneIsReplacedWhileNoGeneratorIsMeasured) {
  cut_off_first_zone();
  for (const Generator& generator : model.generators) {
    silent_substations.insert(model.buses[generator.bus].substation);
  }
  shed_for(largest);
  execute_orders_for(8s);
  ASSERT_GT(shed_mw, 0);
  EXPECT_KNOWN_BUG(shed_mw >= 0.95 * entry_mw);
}

TEST_F(Makeup, FallOfTheLoadAfterTheSnapshotIsMadeUp) {
  grid.step_load(-8);
  run_for(300ms);
  shed_for(largest);
  ASSERT_LT(shed_mw, 0.93 * entry_mw);
  execute_orders_for(1s);
  EXPECT_NEAR(shed_mw, entry_mw, 0.03 * entry_mw);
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
    send_to_controllers(get_substation(trip.feeder), single);
  }
  execute_orders_for(8s);
  EXPECT_THAT(ordered_feeders, IsEmpty());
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

// A substation confirms a reading above 90% of the earlier load unchanged.
TEST_F(Makeup, ShallowDipAtTheTripCausesNone) {
  grid.step_load(-8);
  run_for(300ms);
  shed_for(largest);
  grid.step_load(100 / 0.92 - 100);
  execute_orders_for(3s);
  EXPECT_KNOWN_BUG(ordered_feeders.empty());
}

TEST_F(Makeup, TargetsThatWereOpenAlreadyAreReplacedAndNeverRestored) {
  const std::vector<FeederId> opened_by_hand(entry.begin(), entry.begin() + 10);
  for (const FeederId feeder : opened_by_hand) {
    grid.set_feeder_closed(feeder, false);
  }
  run_for(1s);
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
  execute_orders_for(2s);
  for (FeederId feeder = entry.back() + 1; shed_mw < 0.9 * entry_mw; ++feeder) {
    open_feeder(feeder);
  }
  execute_orders_for(1s);
  cut_links.clear();
  execute_orders_for(5s);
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
  execute_orders_for(2s);
  for (const FeederId feeder : entry) {
    grid.set_feeder_closed(feeder, true);
  }
  execute_orders_for(500ms);
  cut_links.clear();
  execute_orders_for(5s);
  EXPECT_THAT(ordered_feeders, IsEmpty());
}

TEST_F(Makeup, TargetThatItsRecloserClosesDoesNotEndIt) {
  jam_targets(8);
  shed_for(largest);
  execute_orders_for(410ms);
  grid.set_feeder_closed(entry.back(), true);
  shed_mw -= grid.get_feeder_load_mw(entry.back());
  send_telemetry(get_substation(entry.back()).index);
  execute_orders_for(3s);
  expect_entry_shed();
  EXPECT_THAT(ordered_feeders, Not(Contains(entry.back())));
}

TEST_F(Makeup, TargetsThatTheirReclosersCloseAreReplaced) {
  shed_for(largest);
  // The first dead time ends within the life of the command, and the second after it.
  for (const std::size_t first : {0, 6}) {
    execute_orders_for(300ms);
    for (const FeederId feeder : std::span(entry).subspan(first, 6)) {
      grid.set_feeder_closed(feeder, true);
      shed_mw -= grid.get_feeder_load_mw(feeder);
      send_telemetry(get_substation(feeder).index);
    }
  }
  execute_orders_for(3s);
  expect_entry_shed();
  EXPECT_THAT(ordered_feeders, Each(Not(AnyOfArray(entry))));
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

// During a slow run-down the whole entry is a surplus, so the substations close a part of it.
TEST_F(Makeup, LoadThatTheOverfrequencyRecloseHasClosedIsShedWhenTheSupplyHasGone) {
  shed_for(largest);
  execute_orders_for(3s);
  reclose_on_overfrequency(std::span(entry).first(entry.size() / 3));
  execute_orders_for(4s);
  expect_entry_shed();
}

/// The supply has run down to 45%, and the over-frequency reclose has closed a third of its entry.
class RunDownMakeup : public Makeup {
 protected:
  void SetUp() override {
    Makeup::SetUp();
    const PointId meter{PointKind::generator, model.contingencies[largest].element};
    const float initial_mw = grid.measure_point(meter).value;
    edit_sample = [this, meter, initial_mw](PointSample& sample) {
      if (sample.point == meter) {
        sample.is_closed = true;
        sample.value = output_share_ * initial_mw;
      } else if (sample.point.kind == PointKind::frequency) {
        sample.value = frequency_hz_;
      }
    };
    shed_for(largest, static_cast<std::int32_t>(1000 * initial_mw));
    run_down_to(0.7F);
    reclose_on_overfrequency(std::span(entry).first(entry.size() / 3));
    run_down_to(0.6F);
    frequency_hz_ = 49.9F;
    run_down_to(0.45F);
  }

  void run_down_to(float share) {
    while (output_share_ > share) {
      output_share_ -= 0.01F;
      execute_orders_for(250ms);
    }
  }

  void set_frequency(float frequency_hz) { frequency_hz_ = frequency_hz; }

  /// The second loss opens feeders that the over-frequency reclose has closed.
  void shed_for_second_loss() {
    targets.clear();
    shed_for(find_large_contingency(1));
    ASSERT_NE(event.id.contingency, largest);
    ASSERT_THAT(targets, Contains(AnyOfArray(entry)));
  }

  /// Returns the feeders of the restoration. None of them obeys a close order.
  std::vector<FeederId> request_failing_restoration() {
    const CommandResult result = execute(get_leader(), RestoreFeeders{});
    EXPECT_EQ(result.status, CommandStatus::committed);
    jammed_feeders = {result.feeders.begin(), result.feeders.end()};
    return result.feeders;
  }

  void finish_run_down() {
    run_down_to(0.005F);
    execute_orders_for(2s);
  }

 private:
  float output_share_ = 0.8F;
  float frequency_hz_ = 50.8F;
};

TEST_F(RunDownMakeup, ReclosedLoadIsReplacedAtTheEndOfALongRunDown) {
  EXPECT_THAT(ordered_feeders, IsEmpty());
  run_down_to(0.005F);
  execute_orders_for(2s);
  expect_entry_shed();
  EXPECT_FALSE(has_alarm(0, alarm_names::breaker_failed));
}

TEST_F(RunDownMakeup, ReclosedLoadThatASecondLossOpensCountsOnce) {
  shed_for_second_loss();
  finish_run_down();
  expect_entry_shed();
}

TEST_F(RunDownMakeup, ReclosedLoadThatASecondLossOpensIsNotReplacedAtNominalFrequency) {
  set_frequency(50);
  shed_for_second_loss();
  finish_run_down();
  EXPECT_THAT(ordered_feeders, IsEmpty());
}

TEST_F(RunDownMakeup, ReclosedLoadThatACrewOpensIsNotReplaced) {
  std::ranges::for_each(std::span(entry).first(entry.size() / 3),
                        [&](FeederId feeder) { open_feeder(feeder); });
  finish_run_down();
  EXPECT_THAT(ordered_feeders, IsEmpty());
}

TEST_F(RunDownMakeup, ReclosedLoadThatACrewOpensInPartCountsOnce) {
  std::ranges::for_each(std::span(entry).first(entry.size() / 6),
                        [&](FeederId feeder) { open_feeder(feeder); });
  finish_run_down();
  expect_entry_shed();
}

TEST_F(RunDownMakeup, RestorationThatClosesNothingDoesNotEndIt) {
  request_failing_restoration();
  finish_run_down();
  expect_entry_shed();
}

TEST_F(RunDownMakeup, OverfrequencyRecloseAfterARestorationRequestDoesNotEndIt) {
  request_failing_restoration();
  reclose_on_overfrequency(std::span(entry).last(1));
  finish_run_down();
  expect_entry_shed();
}

TEST_F(RunDownMakeup, RestorationThatClosesAFeederEndsItDespiteASecondRequest) {
  grid.set_feeder_closed(request_failing_restoration().back(), true);
  execute_orders_for(1s);
  ASSERT_EQ(execute(get_leader(), CancelCommand{1}).status, CommandStatus::committed);
  request_failing_restoration();
  finish_run_down();
  EXPECT_THAT(ordered_feeders, IsEmpty());
}

TEST_F(RunDownMakeup, RestorationAtASubstationWithTheRecloseAlarmEndsIt) {
  set_frequency(50);
  // The remaining reserve allows the restoration of one feeder.
  const FeederId feeder = entry.back();
  change_settings([&](Settings& settings) {
    settings.inhibited_feeders = {entry.begin(), entry.end() - 1};
  });
  ASSERT_THAT(request_failing_restoration(), ElementsAre(feeder));
  run_until(
      [&] { return get_history().find_active_table(get_now())->image.header.recloses_feeders; });
  reclose_on_overfrequency({&feeder, 1});
  set_frequency(49.9F);
  finish_run_down();
  // The history drops the table that listed the feeder after 64 s.
  execute_orders_for(65s);
  EXPECT_THAT(ordered_feeders, IsEmpty());
}

/// The largest supply runs down. Its relays report its power unless are_relays_silent is set.
class FaultedRunDownMakeup : public Makeup {
 protected:
  void SetUp() override {
    Makeup::SetUp();
    select_supply(largest);
  }

  void select_supply(ContingencyId supply) {
    largest = supply;
    entry = list_targets(supply);
    const PointId meter{PointKind::generator, model.contingencies[largest].element};
    site = model.buses[model.generators[meter.index].bus].substation;
    initial_mw_ = grid.measure_point(meter).value;
    edit_sample = [this, meter](PointSample& sample) {
      if (sample.point == meter) {
        sample.is_closed = true;
        sample.value = output_share * initial_mw_;
      } else if (sample.point.kind == PointKind::frequency) {
        // A live meter never repeats a value.
        sample.value = frequency_hz + 0.0001F * static_cast<float>(++sample_count_ % 97);
      }
    };
  }

  void start_run_down() {
    // This surplus allows no make-up. The jump to it is believed only once it has persisted.
    frequency_hz = 51.5F;
    run_for(1s);
    output_share = 0.8F;
    shed_for(largest, static_cast<std::int32_t>(1000 * initial_mw_));
    run_down_to(0.7F);
  }

  /// With its site silent, the supply trips, returns after return_delay, and ramps down 15 s after
  /// the trip.
  void ramp_down_after_return(Duration return_delay) {
    silent_substations = {site};
    relay_close_delay_ = return_delay;
    frequency_hz = 51.5F;
    run_for(1s);
    shed_for(largest, static_cast<std::int32_t>(1000 * initial_mw_));
    Telemetry opening;
    opening.samples.push_back(
        {.point = {PointKind::contingency, largest}, .is_closed = false, .measured_at = get_now()});
    send_to_controllers(get_detector(event.id), opening);
    report_output_for(4s);
    reclose_target_subset();
    report_output_for(11s);
    ASSERT_THAT(ordered_feeders, IsEmpty());
    finish_run_down(49.8F);
  }

  void reclose_target_subset() {
    std::vector<FeederId> feeders = entry;
    std::erase_if(feeders,
                  [&](FeederId feeder) { return model.get_feeder_substation(feeder) == site; });
    reclose_on_overfrequency(std::span(feeders).first(entry.size() / 3));
  }

  void reclose_targets() {
    reclose_target_subset();
    run_down_to(0.6F);
  }

  void run_down_to(float share) {
    while (output_share > share) {
      output_share = std::max(share, output_share - 0.015F);
      report_output_for(250ms);
    }
  }

  void report_output_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 250ms) {
      if (!are_relays_silent) {
        Telemetry telemetry;
        telemetry.samples.push_back({.point = {PointKind::contingency, largest},
                                     .value = output_share * initial_mw_,
                                     .is_closed = true,
                                     .measured_at = event.detected_at + relay_close_delay_});
        if (get_now() >= telemetry.samples.back().measured_at) {
          send_to_controllers(get_detector(event.id), telemetry);
        }
      }
      execute_orders_for(250ms);
    }
  }

  void finish_run_down(float final_frequency_hz) {
    frequency_hz = final_frequency_hz;
    run_down_to(0.005F);
    report_output_for(2s);
  }

  SubstationId site = 0;
  bool are_relays_silent = false;
  float output_share = 1;
  float frequency_hz = 50;

 private:
  float initial_mw_ = 0;
  int sample_count_ = 0;
  /// From the event to the time at which the relays report the supply as closed again.
  Duration relay_close_delay_ = 1s;
};

TEST_F(FaultedRunDownMakeup, ReclosedLoadIsReplacedWhileTheSiteIsSilent) {
  silent_substations = {site};
  start_run_down();
  reclose_targets();
  finish_run_down(49.8F);
  expect_entry_shed();
}

TEST_F(FaultedRunDownMakeup, ReclosedLoadIsReplacedAfterTheSiteHasRestarted) {
  are_relays_silent = true;
  start_run_down();
  reclose_targets();
  silent_substations = {site};
  run_down_to(0.48F);
  silent_substations.clear();
  finish_run_down(49.8F);
  expect_entry_shed();
}

TEST_F(FaultedRunDownMakeup, SupplyThatRecoversWhileTheSiteIsSilentCausesNone) {
  start_run_down();
  reclose_targets();
  run_down_to(0.4F);
  silent_substations = {site};
  output_share = 1;
  report_output_for(2s);
  frequency_hz = 49.8F;
  report_output_for(5s);
  EXPECT_THAT(ordered_feeders, IsEmpty());
}

TEST_F(FaultedRunDownMakeup, RampOfAReturnedSupplyCausesNoneWhileTheSiteIsSilent) {
  ramp_down_after_return(3s);
  EXPECT_THAT(ordered_feeders, IsEmpty());
}

TEST_F(FaultedRunDownMakeup, RampAfterAFastReturnCausesNoneWhileTheSiteIsSilent) {
  ramp_down_after_return(1500ms);
  EXPECT_KNOWN_BUG(ordered_feeders.empty());
}

TEST_F(FaultedRunDownMakeup, ReclosedLoadIsReplacedWhileTheMeterIsInvalid) {
  edit_sample = [this, edit_valid_sample = edit_sample](PointSample& sample) {
    edit_valid_sample(sample);
    if (sample.point == PointId{PointKind::generator, model.contingencies[largest].element}) {
      sample.is_valid = false;
    }
  };
  start_run_down();
  reclose_targets();
  // The frequency falls only after the 8 s of an episode with no run-down.
  run_down_to(0.25F);
  ASSERT_LT(shed_mw, 0.9 * entry_mw);
  finish_run_down(49.8F);
  EXPECT_KNOWN_BUG(shed_mw >= 0.95 * entry_mw);
}

TEST_F(FaultedRunDownMakeup, SupplyThatNoNodeMeasuresCausesNone) {
  start_run_down();
  reclose_targets();
  run_down_to(0.1F);
  silent_substations = {site};
  are_relays_silent = true;
  report_output_for(2s);
  frequency_hz = 49.8F;
  report_output_for(5s);
  EXPECT_THAT(ordered_feeders, IsEmpty());
}

TEST_F(FaultedRunDownMakeup, ReclosedLoadIsReplacedBeforeTheFirstStage) {
  start_run_down();
  reclose_targets();
  frequency_hz = static_cast<float>(model.frequency.get_first_stage_hz() + 0.1);
  run_down_to(0.15F);
  report_output_for(1s);
  ASSERT_FALSE(ordered_feeders.empty());
  EXPECT_KNOWN_BUG(shed_mw >= 0.95 * entry_mw);
}

TEST_F(FaultedRunDownMakeup, JammedTargetsAreReplaced) {
  jam_targets(std::ssize(entry) / 3);
  start_run_down();
  ASSERT_LT(shed_mw, 0.9 * entry_mw);
  finish_run_down(49.8F);
  expect_entry_shed();
}

TEST_F(FaultedRunDownMakeup, DeadTargetIsReplacedAfterALongRunDown) {
  silent_substations = unreachable_substations = {model.get_feeder_substation(entry.front())};
  ASSERT_FALSE(silent_substations.contains(site));
  start_run_down();
  ASSERT_LT(shed_mw, 0.9 * entry_mw);
  frequency_hz = 49.8F;
  run_down_to(0.5F);
  report_output_for(11s);
  finish_run_down(49.8F);
  expect_entry_shed();
}

TEST_F(FaultedRunDownMakeup, TargetsAtTheDeadSiteAreReplaced) {
  select_supply(cut_off_site_with_targets());
  start_run_down();
  ASSERT_LT(shed_mw, 0.93 * entry_mw);
  run_down_to(0.25F);
  finish_run_down(49.8F);
  EXPECT_KNOWN_BUG(shed_mw >= 0.95 * entry_mw);
}

TEST_F(FaultedRunDownMakeup, LoadThatReclosesAtASilentSubstationIsReplaced) {
  silent_substations = {model.get_feeder_substation(entry.front())};
  start_run_down();
  for (const FeederId feeder : entry) {
    if (silent_substations.contains(model.get_feeder_substation(feeder))) {
      grid.set_feeder_closed(feeder, true);
      shed_mw -= grid.get_feeder_load_mw(feeder);
    }
  }
  ASSERT_LT(shed_mw, 0.93 * entry_mw);
  run_down_to(0.25F);
  finish_run_down(49.8F);
  EXPECT_KNOWN_BUG(shed_mw >= 0.95 * entry_mw);
}

TEST_F(FaultedRunDownMakeup, SilentTargetThatHasShedCausesNone) {
  silent_substations = {model.get_feeder_substation(entry.front())};
  start_run_down();
  finish_run_down(49.8F);
  report_output_for(10s);
  EXPECT_THAT(ordered_feeders, IsEmpty());
}

TEST_F(FaultedRunDownMakeup, JammedTargetsAreNotReplacedIfOtherUnitsReplaceTheSupply) {
  jam_targets(std::ssize(entry) / 3);
  start_run_down();
  finish_run_down(50);
  EXPECT_THAT(ordered_feeders, IsEmpty());
}

TEST_F(FaultedRunDownMakeup, JammedTargetsAreNotReplacedIfTheRunDownStops) {
  jam_targets(std::ssize(entry) / 3);
  start_run_down();
  frequency_hz = 49.8F;
  report_output_for(10s);
  EXPECT_THAT(ordered_feeders, IsEmpty());
}

TEST_F(FaultedRunDownMakeup, CompleteShedNeedsNone) {
  start_run_down();
  finish_run_down(49.8F);
  EXPECT_THAT(ordered_feeders, IsEmpty());
}

class FilteredMeterMakeup : public Makeup {
 protected:
  /// Gives every MW meter a first-order filter.
  void filter_meters(double time_constant_s) {
    edit_sample = [this, time_constant_s](PointSample& sample) {
      if (sample.point.kind == PointKind::frequency) {
        return;
      }
      PointSample& previous =
          samples_.try_emplace({sample.point.kind, sample.point.index}, sample).first->second;
      const std::chrono::duration<double> elapsed = sample.measured_at - previous.measured_at;
      sample.value += (previous.value - sample.value) *
                      static_cast<float>(std::exp(-elapsed.count() / time_constant_s));
      previous = sample;
    };
    run_for(1s);
  }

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

 private:
  std::map<std::pair<PointKind, std::uint32_t>, PointSample> samples_;
};

TEST_F(FilteredMeterMakeup, SilentTargetThatHasShedCausesNoneWithFastMeters) {
  shed_with_silent_target(0.01);
  EXPECT_THAT(ordered_feeders, IsEmpty());
}

TEST_F(FilteredMeterMakeup, SilentTargetThatHasShedCausesNoneWithSlowMeters) {
  shed_with_silent_target(0.6);
  EXPECT_KNOWN_BUG(ordered_feeders.empty());
}

TEST_F(FilteredMeterMakeup, DeadSiteIsReplacedWithFastMeters) {
  shed_with_dead_site(0.01);
  expect_entry_shed();
}

TEST_F(FilteredMeterMakeup, DeadSiteIsReplacedWithSlowMeters) {
  shed_with_dead_site(0.6);
  EXPECT_KNOWN_BUG(shed_mw >= 0.95 * entry_mw);
}

class SurplusMakeup : public Makeup {
 protected:
  void expect_no_replacement(float frequency_hz, Duration reclose_delay) {
    shed_for(largest);
    edit_sample = [frequency_hz](PointSample& sample) {
      sample.value = sample.point.kind == PointKind::frequency ? frequency_hz : sample.value;
    };
    execute_orders_for(reclose_delay);
    reclose_on_overfrequency(std::span(entry).first(entry.size() / 3));
    execute_orders_for(4s);
    EXPECT_THAT(ordered_feeders, IsEmpty());
  }
};

TEST_F(SurplusMakeup, ReclosedLoadIsNotReplacedWhileTheFrequencyIsHigh) {
  expect_no_replacement(50.1F, 3s);
}

TEST_F(SurplusMakeup, EarlyOverfrequencyRecloseIsNoFailedTrip) {
  expect_no_replacement(50.1F, 1100ms);
}

TEST_F(SurplusMakeup, NormalFrequencyDeviationIsNoDeficit) {
  expect_no_replacement(49.98F, 3s);
}

TEST_F(Makeup, RestorationOfAnUnrelatedZoneDoesNotEndIt) {
  const ZoneId zone = 5;
  execute(get_leader(), ShedManually{10, zone});
  execute_orders_for(6s);
  shed_mw = 0;
  const std::vector<FeederId> listed = list_targets(largest);
  ASSERT_THAT(listed,
              Each(Truly([&](FeederId feeder) { return model.get_feeder_zone(feeder) != zone; })));
  jammed_feeders = {listed.begin(), listed.begin() + 8};
  for (SubstationId substation = 0; substation < model.substations.size(); ++substation) {
    silent_substations.insert(substation);
  }
  shed_for(largest);
  execute_orders_for(3500ms);
  ASSERT_EQ(execute(get_leader(), RestoreFeeders{zone}).status, CommandStatus::committed);
  silent_substations.clear();
  execute_orders_for(3s);
  EXPECT_THAT(get_history().events.back()->makeup_feeders, Not(IsEmpty()));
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
  jammed_feeders = {list_targets(line).front(), list_targets(line).back()};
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

TEST_F(Makeup, WithheldReliefIsReportedAtOnceAndShedAsTheFrequencyAllows) {
  const std::vector<ContingencyId> lines = list_armed_lines();
  for (const ContingencyId line : lines) {
    shed_for(line);
    execute_orders_for(30ms);
  }
  execute_orders_for(300ms);
  ASSERT_GT(grid.get_max_loading_percent(), 100);
  EXPECT_TRUE(has_alarm(0, alarm_names::relief_withheld));
  for (int second = 0; second < 120 && has_alarm(0, alarm_names::relief_withheld); ++second) {
    execute_orders_for(1s);
  }
  execute_orders_for(500ms);
  EXPECT_LE(grid.get_max_loading_percent(), 100);
  execute_orders_for(10s);
  EXPECT_LE(grid.get_max_frequency_hz(), 51.5);
  EXPECT_LE(shed_mw, 1.05 * (entry_mw + get_history().events.back()->entry.withheld_mw));
}

TEST_F(Makeup, HeldRestorationDoesNotCancelWithheldRelief) {
  for (const ContingencyId line : list_armed_lines()) {
    shed_for(line);
    execute_orders_for(30ms);
  }
  execute_orders_for(4s);
  // A restoration is refused while a trip order is live.
  while (execute(get_leader(), RestoreFeeders{}).status != CommandStatus::committed) {
    ASSERT_GT(grid.get_max_loading_percent(), 100);
    execute_orders_for(500ms);
  }
  ASSERT_GT(grid.get_max_loading_percent(), 100);
  for (int second = 0; second < 120 && has_alarm(0, alarm_names::relief_withheld); ++second) {
    execute_orders_for(1s);
  }
  execute_orders_for(500ms);
  EXPECT_LE(grid.get_max_loading_percent(), 100);
}

TEST_F(Makeup, WithheldReliefIsCompleteAlthoughItsLoadHasDrifted) {
  const ContingencyId line = list_armed_lines().front();
  const auto details = std::make_shared<const TableDetails>(
      decode_stored_details(*get_history().find_active_table(get_now())));
  GridSnapshot state = make_nominal_snapshot(model);
  state.branches[model.contingencies[line].element].is_closed = false;
  const auto plan_relief = [&](double withheld_mw) {
    const auto stored = std::make_shared<const StoredEvent>(
        StoredEvent{.record = {{line, 1}},
                    .entry = {.withheld_feeders = list_targets(line), .withheld_mw = withheld_mw}});
    return plan_makeup(model,
                       {.shortfalls = {{.demand = {.episode = {stored}}, .details = details}},
                        .state = state,
                        .settings = get_history().settings.back(),
                        .newest_details = details})
        .value();
  };
  const CommitMakeup unlimited = plan_relief(1000);
  ASSERT_EQ(unlimited.deferred_mw, 0);
  double needed_mw = 0;
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    state.feeders[feeder].is_sheddable =
        std::ranges::binary_search(unlimited.order.feeders, feeder);
    needed_mw += state.feeders[feeder].is_sheddable ? state.feeders[feeder].mw : 0;
  }
  EXPECT_EQ(plan_relief(0.999 * needed_mw).order.feeders, unlimited.order.feeders);
}

TEST_F(Makeup, WithheldReliefIsReportedWithoutAQuorum) {
  const std::vector<ContingencyId> lines = list_armed_lines();
  split_controllers();
  for (const ContingencyId line : lines) {
    shed_for(line);
  }
  execute_orders_for(600ms);
  EXPECT_TRUE(has_alarm(0, alarm_names::relief_withheld));
}

TEST_F(Makeup, WithheldReliefIsReleasedWhenItsLinesReturn) {
  const std::vector<ContingencyId> lines = list_armed_lines();
  for (const ContingencyId line : lines) {
    shed_for(line);
  }
  execute_orders_for(600ms);
  ASSERT_TRUE(has_alarm(0, alarm_names::relief_withheld));
  for (const ContingencyId line : lines) {
    grid.restore_element(line);
  }
  execute_orders_for(1s);
  EXPECT_FALSE(has_alarm(0, alarm_names::relief_withheld));
  ordered_feeders.clear();
  execute_orders_for(8s);
  EXPECT_THAT(ordered_feeders, IsEmpty());
}

TEST(UsesRealVersion, ReportWithoutATableNeedsATripFromTheEpisodesVersion) {
  StoredEvent event{.entry = {.table = {.version = 7}}};
  const auto check_event = [&] {
    return uses_real_version(std::array{std::make_shared<const StoredEvent>(event)});
  };
  event.trips.push_back({{.version = default_version}});
  EXPECT_FALSE(check_event());
  event.trips.push_back({{.feeder = 1, .version = 7}});
  EXPECT_TRUE(check_event());
}

TEST(UsesRealVersion, TripsFromOtherVersionsAloneRefuteIt) {
  StoredEvent event{.entry = {.table = {.version = 7}}, .trips = {{{.version = 8}}}};
  event.record.table.version = 7;
  EXPECT_FALSE(uses_real_version(std::array{std::make_shared<const StoredEvent>(event)}));
}

}  // namespace
}  // namespace ras
