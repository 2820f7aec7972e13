#include "controller/makeup_need.hpp"
#include "history/feeder_set.hpp"
#include "protocol/target_bitmap.hpp"
#include "table/entry.hpp"
#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

using namespace testing;

class Makeup : public ControllerCluster {
 protected:
  void SetUp() override {
    run_until_armed();
    event = trip_contingency(find_large_contingency());
  }

  /// Silences the zone of the first target, and returns the targets in it.
  std::set<FeederId> silence_first_zone() {
    std::set<FeederId> silenced;
    const ZoneId zone = model.get_feeder_zone(targets.front());
    for (SubstationId substation = 0; substation < model.substations.size(); ++substation) {
      if (model.substations[substation].zone == zone) {
        silent_substations.insert(substation);
      }
    }
    std::ranges::copy_if(targets, std::inserter(silenced, silenced.end()),
                         [&](FeederId feeder) { return model.get_feeder_zone(feeder) == zone; });
    return silenced;
  }

  EpisodeSummary get_summary() const {
    return summarize_episode(get_history().find_episode(event.id));
  }

  /// The entry, without the excluded feeders and with the make-up, relative to the entry.
  double get_planned_fraction() const {
    const EpisodeSummary summary = get_summary();
    const PrefixEntry& entry = summary.prefix_entries.back();
    return get_total_mw(decode_stored_details(*get_history().find_table(summary.table)),
                        subtract_feeders(unite_feeders(entry.feeders, summary.makeup_feeders),
                                         summary.excluded_feeders)) /
           entry.load_mw;
  }

  void open_ordered_feeders() {
    for (const FeederId feeder : get_ordered_feeders(BreakerAction::trip)) {
      grid.set_feeder_closed(feeder, false);
    }
  }

  EventRecord event;
};

TEST_F(Makeup, FailedBreakersAreReplacedAfterTheExpiry) {
  const std::set<FeederId> jammed(targets.begin(), targets.begin() + 8);
  open_targets(event, jammed);
  for (const FeederId feeder : jammed) {
    confirm_trip(event, feeder, TripOutcome::breaker_failed);
  }
  run_for(399ms);
  EXPECT_THAT(get_ordered_feeders(BreakerAction::trip), IsEmpty());
  run_for(200ms);
  EXPECT_THAT(get_summary().excluded_feeders, ElementsAreArray(jammed));
  EXPECT_THAT(get_ordered_feeders(BreakerAction::trip),
              ElementsAreArray(get_summary().makeup_feeders));
  EXPECT_NEAR(get_planned_fraction(), 1, 0.05);
  open_ordered_feeders();
  run_for(4s);
  EXPECT_TRUE(has_alarm(0, alarm_names::breaker_failed));
  EXPECT_FALSE(has_alarm(0, alarm_names::shed_incomplete));
}

TEST_F(Makeup, SilentZoneThatDidNotShedIsReplacedOutsideIt) {
  const std::set<FeederId> silenced = silence_first_zone();
  open_targets(event, silenced);
  run_for(1200ms);
  EXPECT_THAT(get_summary().excluded_feeders, ElementsAreArray(silenced));
  EXPECT_NEAR(get_planned_fraction(), 1, 0.05);
  for (const FeederId feeder : get_summary().makeup_feeders) {
    EXPECT_FALSE(silent_substations.contains(get_substation(feeder).index));
  }
}

TEST_F(Makeup, ReplayedTelemetryDoesNotHideASilentSubstation) {
  const std::set<FeederId> silenced = silence_first_zone();
  open_targets(event, silenced);
  for (int replay = 0; replay < 4; ++replay) {
    for (const FeederId feeder : silenced) {
      const PointSample old{.point = {PointKind::feeder, feeder},
                            .measured_at = event.detected_at - 3s};
      send_to_controllers(get_substation(feeder), Telemetry{{old}});
    }
    run_for(300ms);
  }
  EXPECT_THAT(get_summary().excluded_feeders, ElementsAreArray(silenced));
}

TEST_F(Makeup, ShedOfALargerAreaIsNotCreditedToASilentSubstationInIt) {
  const SubstationId failed_substation = get_substation(targets.at(10)).index;
  std::set<FeederId> closed_targets;
  std::ranges::copy_if(
      targets, std::inserter(closed_targets, closed_targets.end()),
      [&](FeederId feeder) { return get_substation(feeder).index == failed_substation; });
  silent_substations = {failed_substation};
  open_targets(event, closed_targets);
  run_for(300ms);
  // The rest of the zone has reported its shed, but has no measurement from after the expiry.
  ASSERT_THAT(silence_first_zone(), IsSupersetOf(closed_targets));
  run_for(600ms);
  silent_substations = {failed_substation};
  run_for(800ms);
  EXPECT_THAT(get_summary().excluded_feeders, ElementsAreArray(closed_targets));
}

/// The first zone is silent and has not shed, and the last target's breaker is jammed.
class JammedAndSilentTargets : public Makeup {
 protected:
  void SetUp() override {
    Makeup::SetUp();
    closed_targets = silence_first_zone();
    closed_targets.insert(targets.back());
    open_targets(event, closed_targets);
    confirm_trip(event, targets.back(), TripOutcome::breaker_failed);
  }

  std::set<FeederId> closed_targets;
};

TEST_F(JammedAndSilentTargets, JammedReplacementDoesNotPostponeTheInfeedUntilItsExpiry) {
  run_until([&] { return !get_ordered_feeders(BreakerAction::trip).empty(); });
  std::set<FeederId> answered;
  for (int poll_index = 0; poll_index < 100; ++poll_index, run_for(10ms)) {
    for (const FeederId feeder : get_ordered_feeders(BreakerAction::trip)) {
      if (answered.insert(feeder).second) {
        const bool is_jammed = answered.size() == 1;
        grid.set_feeder_closed(feeder, is_jammed);
        const TripRecord trip{feeder,
                              event.id,
                              event.pin.version,
                              TripCause::makeup,
                              is_jammed ? TripOutcome::breaker_failed : TripOutcome::tripped,
                              get_now()};
        send_to_controllers(get_substation(feeder), Confirmation{{event}, {trip}});
      }
    }
  }
  run_for(300ms);
  EXPECT_THAT(get_summary().excluded_feeders, IsSupersetOf(closed_targets));
}

TEST_F(JammedAndSilentTargets, NewLeadersFirstMakeupReplacesBoth) {
  cut_links = {{0, 1}, {0, 2}, {1, 2}};
  run_for(1500ms);
  cut_links.clear();
  run_until([&] { return !get_ordered_feeders(BreakerAction::trip).empty(); }, 5s);
  EXPECT_THAT(get_summary().excluded_feeders, ElementsAreArray(closed_targets));
}

TEST_F(JammedAndSilentTargets, OneFailureWaitsForTheFlowsAroundManySuspectsOnlyOnce) {
  for (SubstationId substation = 0; substation < model.substations.size(); ++substation) {
    silent_substations.insert(substation);
  }
  run_for(700ms);
  silent_substations.erase(get_substation(targets.back()).index);
  run_for(800ms);
  EXPECT_THAT(get_summary().excluded_feeders, IsEmpty());
  run_for(700ms);
  EXPECT_THAT(get_summary().excluded_feeders, ElementsAre(targets.back()));
}

TEST_F(JammedAndSilentTargets, BreakerThatNeverOpenedDoesNotCountAsReclosed) {
  // No flow is measured until the ledger has recorded the jammed breaker as closed.
  run_until([&] { return !get_ordered_feeders(BreakerAction::trip).empty(); });
  const std::set<SubstationId> silent_zone = silent_substations;
  for (SubstationId substation = 0; substation < model.substations.size(); ++substation) {
    silent_substations.insert(substation);
  }
  silent_substations.erase(get_substation(targets.back()).index);
  run_for(2500ms);
  silent_substations = silent_zone;
  run_for(4s);
  EXPECT_THAT(get_summary().excluded_feeders, IsSupersetOf(closed_targets));
}

TEST_F(Makeup, LoadThatUnderfrequencyStagesHaveShedIsNotReplacedAgain) {
  const TableDetails details = decode_stored_details(*get_history().find_table(event.pin));
  const std::vector<FeederId> jammed(targets.begin(), targets.begin() + 20);
  open_targets(event, {jammed.begin(), jammed.end()});
  std::vector<FeederId> opened;
  for (FeederId feeder = targets.back() + 1; opened.size() < 10; ++feeder) {
    if (model.feeders.at(feeder).underfrequency_stage && grid.set_feeder_closed(feeder, false)) {
      opened.push_back(feeder);
    }
  }
  run_for(1200ms);
  EXPECT_NEAR(get_total_mw(details, unite_feeders(opened, get_summary().makeup_feeders)),
              get_total_mw(details, jammed), 0.05 * get_total_mw(details, targets));
}

TEST_F(Makeup, DetectorsAreToldTheReplacedFeeders) {
  const std::set<FeederId> silenced = silence_first_zone();
  open_targets(event, silenced);
  run_for(1200ms);
  const auto messages = nodes[get_follower()].record.get_messages<Exclusions>();
  ASSERT_THAT(messages, Not(IsEmpty()));
  EXPECT_EQ(messages.back().event, event.id);
  EXPECT_THAT(decode_target_bitmap(messages.back().feeders), ElementsAreArray(silenced));
}

TEST_F(Makeup, SilentZoneThatDidShedCausesOnlyAnAlarm) {
  const std::set<FeederId> silenced = silence_first_zone();
  open_targets(event, silenced);
  for (const FeederId feeder : silenced) {
    grid.set_feeder_closed(feeder, false);
  }
  run_for(9s);
  EXPECT_THAT(get_ordered_feeders(BreakerAction::trip), IsEmpty());
  EXPECT_TRUE(has_alarm(0, alarm_names::shed_incomplete));
}

TEST_F(Makeup, SilentZoneThatShedHalfIsNotOvercompensated) {
  const std::set<FeederId> silenced = silence_first_zone();
  open_targets(event, silenced);
  std::vector<FeederId> still_closed;
  for (const FeederId feeder : silenced) {
    if (feeder % 2 == 0) {
      grid.set_feeder_closed(feeder, false);
    } else {
      still_closed.push_back(feeder);
    }
  }
  run_for(1200ms);
  open_ordered_feeders();
  run_for(2s);
  // The zone then shows which of its targets really stayed closed.
  silent_substations.clear();
  run_for(6s);
  const TableDetails details = decode_stored_details(*get_history().find_table(event.pin));
  EXPECT_NEAR(get_total_mw(details, get_summary().makeup_feeders),
              get_total_mw(details, still_closed), 0.05 * get_total_mw(details, targets));
}

TEST_F(Makeup, SecondResultForASilentAreaAddsToThePartialOne) {
  const std::set<FeederId> silenced = silence_first_zone();
  open_targets(event, silenced);
  for (const FeederId feeder : silenced) {
    grid.set_feeder_closed(feeder, feeder % 2 != 0);
  }
  run_until([&] { return !get_ordered_feeders(BreakerAction::trip).empty(); });
  ASSERT_LT(get_summary().excluded_feeders.size(), silenced.size());
  // The flows after the first make-up show that the zone has shed nothing.
  for (const FeederId feeder : silenced) {
    grid.set_feeder_closed(feeder, true);
  }
  open_ordered_feeders();
  run_until([&] { return get_summary().excluded_feeders.size() == silenced.size(); });
  EXPECT_NEAR(get_planned_fraction(), 1, 0.05);
}

TEST_F(Makeup, BreakerFailureWithoutAMeasurementIsNoEvidence) {
  const std::set<FeederId> silenced = silence_first_zone();
  open_targets(event, silenced);
  for (const FeederId feeder : silenced) {
    confirm_trip(event, feeder, TripOutcome::breaker_failed);
    grid.set_feeder_closed(feeder, false);
  }
  run_for(3s);
  EXPECT_THAT(get_ordered_feeders(BreakerAction::trip), IsEmpty());
}

TEST_F(Makeup, FlowsFromBothSidesOfAnElementsReturnAreNotCompared) {
  const std::set<FeederId> silenced = silence_first_zone();
  open_targets(event, silenced);
  for (const FeederId feeder : silenced) {
    grid.set_feeder_closed(feeder, false);
  }
  run_for(1500ms);
  grid.restore_element(event.id.contingency);
  const PointSample relay = grid.measure_point({PointKind::contingency, event.id.contingency});
  // Between two rounds of telemetry, the substations report the new flows one after the other.
  for (SubstationId substation = 0; substation < model.substations.size(); ++substation) {
    send_telemetry(substation);
    run_for(4ms);
    if (substation == 20) {
      send_to_controllers(get_detector(event.id), Telemetry{{relay}});
    }
  }
  run_for(3s);
  EXPECT_THAT(get_ordered_feeders(BreakerAction::trip), IsEmpty());
}

TEST_F(Makeup, LaterRiseOfAnAreasLoadDoesNotUndoAMeasuredShed) {
  const FeederId target = targets.at(10);
  silent_substations = {get_substation(target).index};
  for (const FeederId feeder : targets) {
    grid.set_feeder_closed(feeder, false);
  }
  run_for(1200ms);
  // To the ties, this is a step of the load that no feeder's sample shows yet.
  for (const FeederId feeder : targets) {
    grid.set_feeder_closed(feeder, get_substation(feeder) == get_substation(target));
  }
  run_for(1s);
  EXPECT_THAT(get_summary().excluded_feeders, IsEmpty());
}

TEST_F(ControllerCluster, BaselineFromBothSidesOfALoadStepCausesNoMakeup) {
  run_until_armed();
  const ContingencyId contingency = find_large_contingency();
  run_for(2s);
  const FeederId target =
      get_entry(decode_stored_table(*get_history().find_active_table(get_now())).table,
                {&contingency, 1})
          .at(10);
  const SubstationId shedding = get_substation(target).index;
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
  const EventRecord event = trip_contingency(contingency);
  silent_substations = {shedding};
  for (const FeederId feeder : targets) {
    grid.set_feeder_closed(feeder, false);
  }
  run_for(4s);
  ASSERT_NE(get_history().find_event(event.id), nullptr);
  EXPECT_THAT(get_ordered_feeders(BreakerAction::trip), IsEmpty());
}

TEST_F(ControllerCluster, ClosedTargetOfTheLocalDefaultIsAlarmedAndAnOpenOneIsNot) {
  run_until_armed();
  const ContingencyId contingency = find_large_contingency();
  targets = get_entry(decode_stored_table(*get_test_default_table()).table, {&contingency, 1});
  grid.set_feeder_closed(targets.front(), false);
  run_for(300ms);
  const EventRecord event{{contingency, 1}, get_now()};
  send_to_controllers(get_detector(event.id), EventNotice{event});
  open_targets(event, {targets.back()});
  run_for(2s);
  EXPECT_TRUE(has_alarm(0, alarm_names::shed_incomplete));
  open_targets(event);
  run_for(1s);
  EXPECT_FALSE(has_alarm(0, alarm_names::shed_incomplete));
}

/// Twelve breakers are shown closed, and their make-up is in the leader's log and not committed.
class UncommittedMakeup : public Makeup {
 protected:
  void SetUp() override {
    Makeup::SetUp();
    slow_feeders.assign(targets.begin(), targets.begin() + 12);
    open_targets(event, {slow_feeders.begin(), slow_feeders.end()});
    const auto is_makeup = [](const raft::Entry& entry) {
      return !entry.payload->empty() &&
             std::holds_alternative<CommitMakeup>(decode_log_command(*entry.payload));
    };
    run_until([&] { return std::ranges::any_of(nodes[get_leader()].disk.entries, is_makeup); });
  }

  void open_slow_feeders(std::size_t count) {
    for (const FeederId feeder : std::span(slow_feeders).first(count)) {
      grid.set_feeder_closed(feeder, false);
      send_telemetry(get_substation(feeder).index);
      confirm_trip(event, feeder);
    }
  }

  std::vector<FeederId> slow_feeders;
};

TEST_F(UncommittedMakeup, IsWithdrawnWhenEveryTargetOpens) {
  open_slow_feeders(slow_feeders.size());
  run_for(5s);
  ASSERT_THAT(get_summary().makeup_feeders, Not(IsEmpty()));
  EXPECT_THAT(get_ordered_feeders(BreakerAction::trip), IsEmpty());
  EXPECT_THAT(nodes[0].record.get_statuses(event.id), SizeIs(targets.size()));
  EXPECT_THAT(summarize_event(*get_view(0), event.id)->targets, SizeIs(targets.size()));
  EXPECT_FALSE(has_alarm(0, alarm_names::shed_incomplete));
}

TEST_F(UncommittedMakeup, IsReducedByTheLoadOfTheTargetsThatOpen) {
  open_slow_feeders(6);
  run_for(500ms);
  open_ordered_feeders();
  run_for(5s);
  const TableDetails details = decode_stored_details(*get_history().find_table(event.pin));
  const std::set<FeederId> ordered = get_ordered_feeders(BreakerAction::trip);
  EXPECT_NEAR(get_total_mw(details, std::vector(ordered.begin(), ordered.end())),
              get_total_mw(details, std::span(slow_feeders).subspan(6)),
              0.25 * get_total_mw(details, slow_feeders));
}

TEST_F(Makeup, RestorationWaitsUpTo3SecondsForAnUnresolvedTarget) {
  const std::set<FeederId> silenced = silence_first_zone();
  open_targets(event, silenced);
  for (const FeederId feeder : silenced) {
    grid.set_feeder_closed(feeder, false);
  }
  run_for(1500ms);
  EXPECT_EQ(execute(0, RestoreFeeders{}).status, CommandStatus::refused);
  run_for(1500ms);
  EXPECT_EQ(execute(0, RestoreFeeders{}).status, CommandResult{}.status);
}

TEST(UsesRealVersion, InferredPinNeedsATripFromItsVersion) {
  StoredEvent event{.record = {.is_pin_inferred = true}, .entry = {.table = {.version = 7}}};
  const auto check_event = [&] {
    return uses_real_version(std::array{std::make_shared<const StoredEvent>(event)});
  };
  event.trips.push_back({{.version = default_version}});
  EXPECT_FALSE(check_event());
  event.trips.push_back({{.feeder = 1, .version = 7}});
  EXPECT_TRUE(check_event());
}

TEST_F(Makeup, IsRecomputedAfterALaterEvent) {
  const std::set<FeederId> jammed(targets.begin(), targets.begin() + 12);
  open_targets(event, jammed);
  run_for(1s);
  const std::vector<FeederId> first_makeup = get_summary().makeup_feeders;
  open_ordered_feeders();
  open_targets(trip_contingency(find_large_contingency(1)), jammed);
  run_for(1s);
  ASSERT_THAT(get_summary().events, SizeIs(2));
  EXPECT_THAT(get_summary().makeup_feeders, IsSupersetOf(first_makeup));
  EXPECT_GT(get_summary().makeup_feeders.size(), first_makeup.size());
  EXPECT_NEAR(get_planned_fraction(), 1, 0.05);
}

TEST_F(Makeup, SurvivesTheLossOfTheLeader) {
  const std::set<FeederId> silenced = silence_first_zone();
  open_targets(event, silenced);
  nodes[get_leader()].controller.reset();
  run_until([&] { return !get_ordered_feeders(BreakerAction::trip).empty(); }, 5s);
  EXPECT_NEAR(get_planned_fraction(), 1, 0.05);
}

}  // namespace
}  // namespace ras
