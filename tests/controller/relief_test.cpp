// The relief of measured overloads.

#include "controller/tracking/loop_action_summary.hpp"
#include "tests/controller/makeup_fixture.hpp"

namespace ras {
namespace {

using namespace testing;

class Relief : public Makeup {
 protected:
  /// Loses the line with the largest entry just after a step of the load, so that the entry is too
  /// small. Returns the entry's MW at the new load.
  double shed_after_load_step(double step_percent) {
    grid.step_load(step_percent);
    shed_for(list_armed_lines().front());
    EXPECT_GT(grid.get_max_loading_percent(), 100);
    return entry_mw * (1 + step_percent / 100);
  }

  /// The line opens, and no detector reports it. Returns its entry's MW.
  double open_line_unreported() {
    const ContingencyId line = list_armed_lines().front();
    const double line_entry_mw = get_total_mw(
        decode_stored_details(*get_history().find_active_table(get_now())), list_targets(line));
    grid.trip_element(line);
    EXPECT_GT(grid.get_max_loading_percent(), 100);
    return line_entry_mw;
  }

  void expect_proposal(double stepped_entry_mw) {
    execute_orders_for(8s);
    EXPECT_LE(shed_mw, 1.05 * stepped_entry_mw);
    EXPECT_GT(grid.get_max_loading_percent(), 100);
    for (std::uint32_t index = 0; index < controller_count; ++index) {
      EXPECT_TRUE(has_alarm(index, alarm_names::overload_unrelieved));
    }
    const auto proposal = get_view(get_follower())->relief_proposal;
    ASSERT_NE(proposal, nullptr);
    EXPECT_TRUE(proposal->is_sufficient);
    const CommandResult result = execute(
        get_leader(), ShedManually{proposal->load_mw, std::nullopt, proposal->feeders, true});
    ASSERT_EQ(result.status, CommandStatus::committed) << result.message;
    execute_orders_for(3s);
    EXPECT_LE(grid.get_max_loading_percent(), 100);
    EXPECT_LE(grid.get_max_frequency_hz(), 51.5);
    EXPECT_FALSE(has_alarm(0, alarm_names::overload_unrelieved));
  }
};

TEST_F(Relief, OverloadThatNeedsMoreThanTheEntryIsProposedToTheOperator) {
  jammed_feeders = {list_targets(list_armed_lines().front()).front()};
  expect_proposal(shed_after_load_step(10));
}

TEST_F(Relief, OverloadThatNeedsMoreThanACombinedEntryIsProposedToTheOperator) {
  const std::vector<ContingencyId> lines = list_armed_lines();
  jammed_feeders = {list_targets(lines.front()).front()};
  shed_after_load_step(10);
  shed_for(lines.back());
  expect_proposal(1.1 * entry_mw);
}

// The plant cannot send, so only the detector's report shows that the scheme has tripped the unit.
TEST_F(Relief, CommandedLossWithNoTripRecordDoesNotRaiseTheBound) {
  const double stepped_entry_mw = shed_after_load_step(10);
  execute_orders_for(500ms);
  ASSERT_EQ(get_history().events.size(), 1);
  const EventRecord line_event = get_history().events.back()->record;
  EventRecord unit_event{{largest, 1}, get_now(), line_event.table};
  unit_event.commanded_by = line_event.id;
  // The flows stay as they are, since the real loss of this supply would end the overload.
  edit_sample = [&](PointSample& sample) {
    if (sample.point == PointId{PointKind::generator, model.contingencies[largest].element}) {
      sample.is_closed = false;
      sample.value = 0;
    }
  };
  send_to_controllers(get_detector(unit_event.id), EventNotice{unit_event});
  execute_orders_for(5s);
  EXPECT_GT(grid.get_max_loading_percent(), 100);
  EXPECT_LE(shed_mw, 1.05 * stepped_entry_mw);
}

// The controllers miss the event and its shed. After the gap the flows arrive before the positions.
TEST_F(Relief, PositionsFromBeforeAGapInTheTelemetryDoNotRaiseTheBound) {
  std::map<FeederId, PointSample> samples_before_gap;
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    samples_before_gap[feeder] = grid.measure_point({PointKind::feeder, feeder});
  }
  for (Node& node : nodes) {
    node.is_cut_from_field = true;
  }
  const double stepped_entry_mw = shed_after_load_step(10);
  execute_orders_for(1500ms);
  edit_sample = [&](PointSample& sample) {
    if (sample.point.kind == PointKind::feeder) {
      sample = samples_before_gap.at(sample.point.index);
    }
  };
  for (Node& node : nodes) {
    node.is_cut_from_field = false;
  }
  execute_orders_for(1500ms);
  edit_sample = [](PointSample& /*sample*/) {};
  expect_proposal(stepped_entry_mw);
}

TEST_F(Relief, SettingAllowsReliefBeyondTheEntry) {
  change_settings([](Settings& settings) { settings.allows_relief_beyond_entry = true; });
  const double stepped_entry_mw = shed_after_load_step(10);
  execute_orders_for(10s);
  EXPECT_GT(shed_mw, 1.05 * stepped_entry_mw);
  EXPECT_THAT(grid.get_max_loading_percent(), AllOf(Ge(95), Le(100)));
  EXPECT_LE(grid.get_max_frequency_hz(), 51.5);
  EXPECT_FALSE(has_alarm(0, alarm_names::overload_unrelieved));
}

TEST_F(Relief, LineThatNoDetectorReportsIsRelievedWithinItsEntry) {
  const double line_entry_mw = open_line_unreported();
  execute_orders_for(1500ms);
  EXPECT_LE(grid.get_max_loading_percent(), 100);
  execute_orders_for(6s);
  EXPECT_LE(shed_mw, 1.05 * line_entry_mw);
  EXPECT_THAT(get_history().events, IsEmpty());
  ASSERT_THAT(get_history().loop_actions, SizeIs(1));
  const LoopAction& action = *get_history().loop_actions.front();
  EXPECT_EQ(action.order.cause, TripCause::relief);
  EXPECT_THAT(action.overloads,
              AllOf(Not(IsEmpty()), Each(Field(&MeasuredOverload::loading_percent, Gt(100)))));
  EXPECT_THAT(collect_action_trips(get_history(), action), SizeIs(ordered_feeders.size()));
  EXPECT_THAT(*get_view(0)->shed_feeders, ElementsAreArray(ordered_feeders));
}

TEST_F(Relief, JammedReliefIsFollowedByOtherFeeders) {
  const double line_entry_mw = open_line_unreported();
  run_until([&] { return !get_history().loop_actions.empty(); });
  const std::vector<FeederId> ordered = get_history().loop_actions.front()->order.feeders;
  jammed_feeders = {ordered.begin(), ordered.end() - 1};
  execute_orders_for(3s);
  EXPECT_GE(get_history().loop_actions.size(), 2);
  EXPECT_LE(grid.get_max_loading_percent(), 100);
  EXPECT_LE(shed_mw, 1.05 * line_entry_mw);
}

TEST_F(Relief, OrderIsNotRepeatedOnceItsOverloadHasEnded) {
  const ContingencyId line = list_armed_lines().front();
  open_line_unreported();
  run_until([&] { return !get_history().loop_actions.empty(); });
  grid.restore_element(line);
  // No copy arrives until the telemetry has confirmed the new flows. The order lives 1.5 s.
  run_for(900ms);
  for (Node& node : nodes) {
    node.record.messages.clear();
  }
  execute_orders_for(2s);
  EXPECT_THAT(ordered_feeders, IsEmpty());
}

TEST_F(Relief, DisarmedLineGetsOnlyAProposal) {
  const ContingencyId line = list_armed_lines().front();
  change_settings([&](Settings& settings) { settings.modes[line] = ContingencyMode::disarmed; });
  grid.trip_element(line);
  expect_proposal(0);
}

TEST_F(Relief, FeedersThatACrewClosesAreNotShedAgain) {
  const double line_entry_mw = open_line_unreported();
  execute_orders_for(3s);
  close_feeders(std::vector(ordered_feeders.begin(), ordered_feeders.end()));
  execute_orders_for(6s);
  EXPECT_LE(shed_mw, 1.05 * line_entry_mw);
  EXPECT_TRUE(has_alarm(0, alarm_names::overload_unrelieved));
}

TEST_F(Relief, MeterThatTheOtherEndRefutesCausesNone) {
  edit_sample = [](PointSample& sample) {
    sample.value *= sample.point.kind == PointKind::branch_from ? 1.1F : 1;
  };
  shed_for(list_armed_lines().front());
  execute_orders_for(8s);
  ASSERT_GT(1.1 * grid.get_max_loading_percent(), 100);
  EXPECT_THAT(ordered_feeders, IsEmpty());
  EXPECT_FALSE(has_alarm(0, alarm_names::overload_unrelieved));
}

TEST_F(Relief, SlowMetersCauseNoSecondRelief) {
  filter_meters(1);
  open_line_unreported();
  execute_orders_for(12s);
  EXPECT_THAT(grid.get_max_loading_percent(), AllOf(Ge(97), Le(100)));
}

TEST_F(Relief, WithheldReliefIsReportedAtOnceAndShedAsTheFrequencyAllows) {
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

class HeldRestoration : public Relief {
 protected:
  /// Returns once no relief is withheld any more.
  void request_restoration_during_withheld_relief() {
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
  }
};

TEST_F(HeldRestoration, DoesNotCancelWithheldRelief) {
  std::destroy_at(&grid);
  std::construct_at(&grid, model, sim::SimulationOptions{.load_drift_percent_per_s = 0}, get_now());
  run_for(4s);
  request_restoration_during_withheld_relief();
  execute_orders_for(500ms);
  EXPECT_LE(grid.get_max_loading_percent(), 100);
}

TEST_F(HeldRestoration, DoesNotCancelWithheldReliefWhileTheLoadDrifts) {
  request_restoration_during_withheld_relief();
  // The drift can take a branch to its rating just then, and the loop needs a second for that.
  execute_orders_for(500ms);
  EXPECT_LE(grid.get_max_loading_percent(), 100.1);
  execute_orders_for(1s);
  EXPECT_LE(grid.get_max_loading_percent(), 100);
}

TEST_F(Relief, WithheldReliefIsReportedWithoutAQuorum) {
  const std::vector<ContingencyId> lines = list_armed_lines();
  split_controllers();
  for (const ContingencyId line : lines) {
    shed_for(line);
  }
  execute_orders_for(600ms);
  EXPECT_TRUE(has_alarm(0, alarm_names::relief_withheld));
}

TEST_F(Relief, WithheldReliefIsReleasedWhenItsLinesReturn) {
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

}  // namespace
}  // namespace ras
