// Whether the table in force describes the grid, across restorations and load steps.

#include "scheme/protocol/timing.hpp"
#include "scheme/table/entry.hpp"
#include "tests/controller/controller_cluster.hpp"
#include "tests/controller/small_entry.hpp"

namespace ras {
namespace {

using namespace testing;

class TableValidity : public ControllerCluster {
 protected:
  void SetUp() override {
    run_until_armed();
    do_detectors_acknowledge = true;
  }

  /// Runs until the time at which the next activation is this far away.
  void run_until_lead(Duration lead) {
    const Duration phase = (get_now().time_since_epoch() + lead) % timing::table_period;
    run_for(timing::table_period - phase);
  }

  ComputedTable get_active_table() const {
    return decode_stored_table(*get_history().find_active_table(get_now()));
  }

  /// Sheds for the contingency, and runs until a table covers it.
  ContingencyId shed_and_cover(ContingencyId contingency) {
    open_targets(trip_contingency(contingency));
    run_for(200ms);
    run_until([&] { return !get_view(get_leader())->status.is_episode_open; });
    return contingency;
  }

  ContingencyId shed_largest() { return shed_and_cover(find_large_contingency()); }
  ContingencyId shed_one_step() {
    return shed_and_cover(find_one_step_contingency(model, get_history()));
  }

  /// Sheds what one step restores, and runs until a table has the element in service again.
  ContingencyId shed_and_return_element() {
    const ContingencyId contingency = shed_one_step();
    grid.restore_element(contingency);
    run_for(2 * timing::table_period);
    return contingency;
  }

  void run_until_reclose_is_listed() {
    run_until([&] { return get_history().find_newest_table()->image.header.recloses_feeders; });
  }

  void close_feeders(std::span<const FeederId> feeders) {
    for (const FeederId feeder : feeders) {
      grid.set_feeder_closed(feeder, true);
    }
  }

  double compute_load_error(const TableDetails& details, std::span<const FeederId> feeders) const {
    double load_mw = 0;
    for (const FeederId feeder : feeders) {
      load_mw += grid.get_feeder_load_mw(feeder);
    }
    return std::abs(get_total_mw(details, feeders) / load_mw - 1);
  }

  bool is_outdated() { return has_alarm(get_follower(), alarm_names::table_outdated); }
};

TEST_F(TableValidity, CloseOrdersNameATableThatArmsTheRestoredGrid) {
  const ContingencyId contingency = shed_one_step();
  grid.restore_element(contingency);
  grid.step_load(5);
  execute(0, RestoreFeeders{});
  run_until([&] { return !get_ordered_feeders(BreakerAction::close).empty(); });
  const TablePointer next = get_history().find_newest_table();
  EXPECT_GE(get_now(), next->image.header.activation_time + timing::arrival_bound);
  EXPECT_THAT(nodes[get_leader()].record.get_messages<BreakerOrder>(),
              Each(Field(&BreakerOrder::table, next->image.id)));

  close_feeders(targets);
  const ComputedTable active = get_active_table();
  EXPECT_EQ(active.details.reclosing_feeders, targets);
  EXPECT_LT(compute_load_error(active.details, targets), 0.01);
  EXPECT_THAT(active.details.unavailable_feeders, Each(Not(AnyOfArray(targets))));
  EXPECT_GE(get_total_mw(active.details, get_test_entry(active.table, contingency)),
            0.9 * get_total_mw(active.details, targets));
  EXPECT_THAT(active.details.alarms,
              Each(Field(&ArmingAlarm::kind, Ne(ArmingAlarmKind::flow_mismatch))));
  run_for(500ms);
  EXPECT_FALSE(is_outdated());
}

TEST_F(TableValidity, EarlyRestorationFollowsTheFirstCoveringTable) {
  run_until_lead(1900ms);
  const ContingencyId contingency = find_one_step_contingency(model, get_history());
  open_targets(trip_contingency(contingency));
  run_for(1100ms);
  grid.restore_element(contingency);
  EXPECT_EQ(execute(0, RestoreFeeders{}).status, CommandStatus::committed);
  run_until([&] { return !get_view(get_leader())->status.is_episode_open; });
  run_for(timing::table_period);
  EXPECT_EQ(get_active_table().details.reclosing_feeders, targets);
}

TEST_F(TableValidity, RestorationWaitsUntilASilentDetectorsTableHasExpired) {
  do_detectors_acknowledge = false;
  const TimePoint detected_at = get_now();
  grid.restore_element(shed_largest());
  execute(0, RestoreFeeders{});
  run_until([&] { return !get_ordered_feeders(BreakerAction::close).empty(); }, 15s);
  EXPECT_THAT(get_history().find_newest_table()->image.header.activation_time - detected_at,
              AllOf(Gt(timing::table_life), Lt(15s)));
}

TEST_F(TableValidity, FeedersThatFailedToCloseAreAlarmedAndNoLongerArmed) {
  const ContingencyId contingency = shed_and_return_element();
  execute(0, RestoreFeeders{});
  run_until([&] { return !get_ordered_feeders(BreakerAction::close).empty(); });
  run_for(3s);
  EXPECT_TRUE(is_outdated());
  EXPECT_THAT(get_test_entry(get_active_table().table, contingency),
              AllOf(Not(IsEmpty()), Each(Not(AnyOfArray(targets)))));
}

TEST_F(TableValidity, FeederThatMayHaveClosedUnseenStaysInTheTable) {
  shed_and_return_element();
  execute(0, RestoreFeeders{});
  run_until([&] { return !get_ordered_feeders(BreakerAction::close).empty(); });
  silent_substations = {get_substation(targets.front()).index};
  const FeederId unseen = targets.front();
  run_for(2s);
  close_feeders(targets);
  run_for(4s);
  EXPECT_GT(get_active_table().details.feeder_kw[unseen], 0);
  shed_largest();
  run_for(6s);
  EXPECT_GT(get_active_table().details.feeder_kw[unseen], 0) << "after the restoration has ended";
}

TEST_F(TableValidity, RecloseOfATableThatCommitsLateIsInTheNextOne) {
  shed_and_return_element();
  run_until_lead(1900ms);
  execute(0, RestoreFeeders{});
  run_until_lead(1200ms);
  for (Node& node : nodes) {
    node.is_disk_full = true;
  }
  run_for(500ms);
  silent_substations = {get_substation(targets.front()).index};
  run_until_lead(1000ms);
  for (Node& node : nodes) {
    node.is_disk_full = false;
  }
  run_until_lead(0ms);
  run_for(timing::arrival_bound + 100ms);
  ASSERT_THAT(get_ordered_feeders(BreakerAction::close), Contains(targets.front()));
  EXPECT_GT(get_active_table().details.feeder_kw[targets.front()], 0);
}

TEST_F(TableValidity, PositionFromBeforeARecloseIsNotBelievedAfterAnEvent) {
  shed_and_return_element();
  const FeederId unseen = targets.front();
  const SubstationId substation = get_substation(unseen).index;
  execute(0, RestoreFeeders{});
  run_until_reclose_is_listed();
  run_until_lead(10ms);
  silent_substations = {substation};
  run_until([&] { return !get_ordered_feeders(BreakerAction::close).empty(); });
  close_feeders(targets);
  trip_contingency(find_large_contingency(model.contingencies.size() - 2));
  ASSERT_THAT(targets, Not(Contains(unseen)));
  // The substation is heard, and the feeder's samples are lost.
  for (int sample_index = 0; sample_index < 10; ++sample_index, run_for(200ms)) {
    send_to_controllers(get_substation(unseen),
                        Telemetry{{grid.measure_point({PointKind::frequency, substation})}});
  }
  EXPECT_GT(get_active_table().details.feeder_kw[unseen], 0);
}

TEST_F(TableValidity, SilentSubstationIsRestoredOnceItIsHeard) {
  shed_and_return_element();
  silent_substations = {get_substation(targets.front()).index};
  run_for(1s);
  execute(0, RestoreFeeders{});
  run_for(4s);
  EXPECT_THAT(get_ordered_feeders(BreakerAction::close),
              AllOf(Not(IsEmpty()), Not(Contains(targets.front()))));
  const std::set<FeederId> ordered = get_ordered_feeders(BreakerAction::close);
  close_feeders(std::vector(ordered.begin(), ordered.end()));
  silent_substations = {};
  run_for(2 * timing::table_period);
  EXPECT_THAT(get_ordered_feeders(BreakerAction::close), Contains(targets.front()));
}

TEST_F(TableValidity, LostUnitIsArmedOnOtherFeedersForASecondTrip) {
  const double entry_mw =
      get_active_table().details.contingencies[find_large_contingency()].armed_mw;
  const ContingencyId contingency = shed_largest();
  const ComputedTable active = get_active_table();
  const std::vector<FeederId> entry = get_entry(active.table, std::array{contingency});
  EXPECT_THAT(entry, Each(Not(AnyOfArray(targets))));
  EXPECT_GT(get_total_mw(active.details, entry), 0.95 * entry_mw);
}

TEST_F(TableValidity, LossJustBeforeTheSnapshotIsInTheTableAlthoughTelemetryLacksIt) {
  run_until_lead(timing::snapshot_lead + 10ms);
  const ContingencyId contingency = find_large_contingency();
  const ComputedTable before = get_active_table();
  const EventRecord event{
      {contingency, 1}, get_now(), get_history().find_active_table(get_now())->image.id};
  run_for(80ms);
  send_to_controllers(get_detector(event.id), EventNotice{event});
  run_until_lead(0ms);
  const TableDetails details = get_active_table().details;
  EXPECT_THAT(details.open_generators, Contains(model.contingencies[contingency].element));
  EXPECT_EQ(get_total_mw(details, get_test_entry(before.table, contingency)), 0);
}

TEST_F(TableValidity, LossJustAfterTheSnapshotIsNotInTheTable) {
  run_until_lead(timing::snapshot_lead - 10ms);
  open_targets(trip_contingency(find_large_contingency()));
  run_until_lead(0ms);
  const TableDetails details = get_active_table().details;
  EXPECT_THAT(details.open_generators, IsEmpty());
  EXPECT_GT(details.feeder_kw[targets.front()], 0);
}

TEST_F(TableValidity, DisarmedEventsDoNotEndARestoration) {
  const ContingencyId other = (shed_and_return_element() + 1) % model.contingencies.size();
  execute(0, RestoreFeeders{});
  for (std::uint32_t sequence = 1; sequence <= 3; ++sequence, run_for(1200ms)) {
    const EventRecord event{.id = {other, sequence},
                            .detected_at = get_now(),
                            .table = get_history().find_active_table(get_now())->image.id,
                            .is_disarmed = true};
    send_to_controllers(get_detector(event.id), EventNotice{event});
  }
  // A step needs a table from after the last of them.
  run_for(2 * timing::table_period);
  EXPECT_THAT(get_ordered_feeders(BreakerAction::close), ElementsAreArray(targets));
}

TEST_F(TableValidity, LoadStepJustAfterTheSnapshotIsInTheSameSlotsTable) {
  run_until_lead(timing::snapshot_lead - 50ms);
  grid.step_load(-8);
  run_for(timing::snapshot_lead);
  const ComputedTable active = get_active_table();
  EXPECT_LT(
      compute_load_error(active.details, get_test_entry(active.table, find_large_contingency())),
      0.01);
}

TEST_F(TableValidity, LoadStepIsAlarmedUntilATableHasIt) {
  run_until_lead(900ms);
  grid.step_load(2);
  run_for(500ms);
  EXPECT_TRUE(is_outdated());
  run_for(2300ms);
  EXPECT_TRUE(is_outdated());
  run_for(300ms);
  EXPECT_FALSE(is_outdated());
}

TEST_F(TableValidity, AlarmPrecedesAReclose) {
  shed_and_return_element();
  execute(0, RestoreFeeders{});
  run_until_reclose_is_listed();
  EXPECT_FALSE(is_outdated());
  run_until_lead(timing::arrival_bound + 5ms);
  EXPECT_TRUE(is_outdated());
  EXPECT_THAT(get_ordered_feeders(BreakerAction::close), IsEmpty());
}

TEST_F(TableValidity, ReturnOfAnElementIsAlarmed) {
  const ContingencyId contingency = shed_largest();
  grid.restore_element(contingency);
  run_for(500ms);
  EXPECT_TRUE(is_outdated());
}

TEST_F(TableValidity, DriftAndAnEpisodeRaiseNoAlarm) {
  for (int step = 0; step < 1400; ++step) {
    if (step == 700) {
      open_targets(trip_contingency(find_large_contingency()));
    }
    run_for(50ms);
    ASSERT_FALSE(is_outdated()) << "step " << step;
  }
}

TEST_F(TableValidity, OutdatedTableNeedsAcknowledgementOnlyIfItPersists) {
  const auto needs_acknowledgement = [&] {
    return std::ranges::any_of(*get_view(get_follower())->alarms, [](const Alarm& alarm) {
      return alarm.name == alarm_names::table_outdated && alarm.needs_acknowledgement();
    });
  };
  const auto lower_load_for = [&](Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 1s) {
      grid.step_load(-2);
      run_for(1s);
    }
  };
  lower_load_for(5s);
  EXPECT_TRUE(is_outdated());
  EXPECT_FALSE(needs_acknowledgement());
  lower_load_for(7s);
  EXPECT_TRUE(needs_acknowledgement());
}

}  // namespace
}  // namespace ras
