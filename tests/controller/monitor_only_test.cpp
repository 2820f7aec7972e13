// The controllers' part of the monitor-only switch.

#include "controller/backup_shed/shed_state.hpp"
#include "tests/controller/shed_fixture.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras {
namespace {

class MonitorOnly : public ControllerCluster {
 protected:
  MonitorOnly() { run_until_armed(); }

  void report_switch(std::size_t substation_count, const OutputSwitch& position) {
    for (int round = 0; round < 30; ++round) {
      Heartbeat heartbeat{get_now()};
      heartbeat.output_switch = position;
      for (std::uint32_t index = 0; index < substation_count; ++index) {
        send_to_controllers({Role::substation, index}, heartbeat);
      }
      run_for(50ms);
    }
  }
};

TEST_F(MonitorOnly, ReachesVersionsAndTheDefaultAndSurvivesRestartsAndRollbacks) {
  ASSERT_EQ(execute(get_follower(), SetMonitorOnly{true}).status, CommandStatus::committed);
  ASSERT_EQ(execute(get_follower(), RollBackSettings{0, 0}).status, CommandStatus::committed);
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    start_controller(index);
  }
  run_for(15s);
  EXPECT_TRUE(get_history().find_newest_table()->image.header.output_switch.is_monitor_only);
  EXPECT_TRUE(get_history().default_table->image.header.output_switch.is_monitor_only);
  EXPECT_TRUE(has_alarm(get_follower(), alarm_names::monitor_only_unconfirmed));
}

TEST_F(MonitorOnly, RefusesShedsAndRestorationsAndCancelsThoseInProgress) {
  const CommandResult shed = execute(get_follower(), ShedManually{20});
  ASSERT_EQ(shed.status, CommandStatus::committed);
  ASSERT_EQ(execute(get_follower(), SetMonitorOnly{true}).status, CommandStatus::committed);
  EXPECT_TRUE(get_history().find_command(shed.command_id)->field_command->cancelled_at);
  for (const OperatorCommand& command :
       std::vector<OperatorCommand>{ShedManually{20}, RestoreFeeders{}}) {
    const CommandResult result = execute(get_follower(), command);
    EXPECT_EQ(result.status, CommandStatus::refused);
    EXPECT_THAT(result.message, testing::HasSubstr("monitor-only"));
  }
}

TEST_F(MonitorOnly, ALostPositionIsRecoveredOnlyFromAMajorityOfTheSubstations) {
  const OutputSwitch lost{get_now(), true};
  report_switch(model.substations.size() / 2, lost);
  EXPECT_FALSE(get_history().is_monitor_only());
  report_switch(model.substations.size(), lost);
  EXPECT_EQ(get_history().get_output_switch(), lost);
  ASSERT_EQ(execute(get_follower(), SetMonitorOnly{false}).status, CommandStatus::committed);
  report_switch(model.substations.size(), lost);
  EXPECT_FALSE(get_history().is_monitor_only());
}

TEST_F(MonitorOnly, PositionThatIsDatedAheadAppliesFromItsCommit) {
  ASSERT_EQ(execute(get_leader(), SetMonitorOnly{true}).status, CommandStatus::committed);
  const TimePoint blocked_at = get_now();
  run_for(3s);
  report_switch(model.substations.size(), {get_now() + 10min, false});
  EXPECT_TRUE(get_history().was_monitor_only(blocked_at));
  EXPECT_FALSE(get_history().was_monitor_only(get_now()));
}

TEST_F(MonitorOnly, ReleaseAppliesAfterTheTimeIsSetBack) {
  ASSERT_EQ(execute(get_leader(), SetMonitorOnly{true}).status, CommandStatus::committed);
  run_for(3s);
  History history = get_history();
  const TimePoint fast_time = get_now() + 10min;
  history.switch_changes.push_back({{fast_time, false}, {"engineer", fast_time}});
  StoredTable table = *history.find_newest_table();
  table.image.header.output_switch = history.get_output_switch();
  history.tables[table.image.id] = std::make_shared<const StoredTable>(table);
  EXPECT_FALSE(history.was_monitor_only(get_now() + 3s));
}

TEST_F(MonitorOnly, ReplayOfTheLogDoesNotDependOnTheProvisionedPosition) {
  ASSERT_EQ(execute(get_leader(), SetMonitorOnly{false}).status, CommandStatus::committed);
  const OutputSwitch released = get_history().get_output_switch();
  run_for(1s);
  const OutputSwitch provisioned{get_now(), true};
  StoredTable table = *provisioned_default;
  table.image.header.output_switch = provisioned;
  provisioned_default = std::make_shared<const StoredTable>(table);
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    start_controller(index);
  }
  run_until_armed();
  EXPECT_EQ(get_history().get_output_switch(), released);
  report_switch(model.substations.size(), provisioned);
  EXPECT_EQ(get_history().get_output_switch(), provisioned);
}

TEST_F(MonitorOnly, LostPositionIsRecoveredWhileHalfOfTheSubstationsAreSilent) {
  report_switch(model.substations.size() / 2, {get_now(), true});
  EXPECT_KNOWN_BUG(get_history().is_monitor_only());
}

class SwitchedOutputs : public ShedFixture {
 protected:
  void set_switch(bool is_on) {
    ASSERT_EQ(execute(get_leader(), SetMonitorOnly{is_on}).status, CommandStatus::committed);
  }

  /// Runs until just after the next table's snapshot, and returns that.
  std::shared_ptr<const GridSnapshot> wait_for_snapshot() {
    const auto earlier = get_view(get_leader())->grid_snapshot;
    run_until([&] { return get_view(get_leader())->grid_snapshot != earlier; });
    return get_view(get_leader())->grid_snapshot;
  }

  void block_loss(ContingencyId contingency) {
    event = trip_contingency(contingency);
    for (const FeederId feeder : targets) {
      const TripRecord trip{feeder,
                            event.id,
                            event.table.version,
                            TripCause::table,
                            TripOutcome::blocked,
                            get_now(),
                            static_cast<float>(grid.get_feeder_load_mw(feeder))};
      send_to_controllers(get_substation(feeder), Confirmation{{event}, {trip}, get_now()});
    }
  }

  /// What a snapshot counts for the latest event, once its records are stored.
  double estimate_shed_mw() {
    run_for(200ms);
    return estimate_event_shed_mw(get_history(), event, get_targets_mw());
  }

  double get_targets_mw() const {
    return get_total_mw(decode_stored_details(*get_history().find_table(event.table)), targets);
  }
};

TEST_F(SwitchedOutputs, ALossAfterTheReleaseGetsItsMakeupInTheEpisodeOfABlockedOne) {
  set_switch(true);
  run_for(4s);
  wait_for_snapshot();
  block_loss(find_large_contingency(3));
  set_switch(false);
  for (FeederId feeder = 0; feeder < model.feeders.size(); feeder += 3) {
    jammed_feeders.insert(feeder);
  }
  shed_for(find_large_contingency(1));
  execute_orders_for(4s);
  const auto& events = get_history().events;
  ASSERT_TRUE(events.front()->is_monitor_only && !events.back()->is_monitor_only);
  ASSERT_EQ(events.front()->episode, events.back()->episode);
  EXPECT_THAT(ordered_feeders, testing::Not(testing::IsEmpty()));
  EXPECT_NEAR(shed_mw, entry_mw, 0.05 * entry_mw);
}

TEST_F(SwitchedOutputs, ALossThatTheSubstationsStillBlockCountsAsNoShed) {
  set_switch(true);
  run_for(4s);
  set_switch(false);
  block_loss(find_large_contingency());
  EXPECT_NEAR(estimate_shed_mw(), 0, 0.02 * get_targets_mw());
}

TEST_F(SwitchedOutputs, ALossThatTheSubstationsDoNotYetBlockCountsAsShed) {
  set_switch(true);
  shed_for(find_large_contingency());
  EXPECT_NEAR(estimate_shed_mw(), shed_mw, 0.02 * get_targets_mw());
}

TEST_F(SwitchedOutputs, LossThatTheSubstationsStillBlockGetsNoMakeup) {
  set_switch(true);
  run_for(4s);
  set_switch(false);
  block_loss(find_large_contingency());
  execute_orders_for(3s);
  EXPECT_TRUE(get_history().events.back()->is_monitor_only);
  EXPECT_THAT(get_history().events.back()->makeup_feeders, testing::IsEmpty());
}

TEST_F(SwitchedOutputs, LossThatOpensFeedersIsNotStoredAsMonitorOnly) {
  set_switch(true);
  shed_for(find_large_contingency());
  run_for(500ms);
  EXPECT_FALSE(get_history().events.back()->is_monitor_only);
}

TEST_F(SwitchedOutputs, CommandsAreRefusedUntilATableHasCarriedTheRelease) {
  set_switch(true);
  run_for(4s);
  set_switch(false);
  for (const OperatorCommand& command :
       std::vector<OperatorCommand>{ShedManually{20}, RestoreFeeders{}}) {
    const CommandResult result = execute(get_leader(), command);
    EXPECT_EQ(result.status, CommandStatus::refused);
    EXPECT_THAT(result.message, testing::HasSubstr("release"));
  }
  run_for(4s);
  EXPECT_EQ(execute(get_leader(), ShedManually{20}).status, CommandStatus::committed);
}

TEST_F(SwitchedOutputs, BlockedManualShedIsNeitherReplacedNorFailed) {
  const CommandResult shed = execute(get_leader(), ShedManually{60});
  for (const FeederId feeder : shed.feeders) {
    const TripRecord trip{.actuator = feeder,
                          .cause = TripCause::manual,
                          .outcome = TripOutcome::blocked,
                          .commanded_at = get_now()};
    send_to_controllers(get_substation(feeder), Confirmation{{}, {trip}, get_now()});
  }
  const auto get_outcome = [&] {
    return get_history().find_command(shed.command_id)->field_command->outcome;
  };
  run_until([&] { return get_outcome().state != CommandState::in_progress; }, 30s);
  EXPECT_THAT(get_ordered_feeders(BreakerAction::trip), testing::IsSubsetOf(shed.feeders));
  EXPECT_THAT(get_outcome().failed_feeders, testing::IsEmpty());
  EXPECT_THAT(get_outcome().message, testing::HasSubstr("blocked"));
}

TEST_F(SwitchedOutputs, BlockedFunctionalTestFailsWhileTheSwitchIsOff) {
  const ContingencyId contingency = find_large_contingency();
  const CommandResult result = execute(get_leader(), StartFunctionalTest{contingency});
  run_for(50ms);
  run_for(nodes[get_leader()].record.get_messages<TestOrder>().back().detected_at - get_now());
  const EventRecord test{*result.test_event, get_now(),
                         get_history().find_active_table(get_now())->image.id};
  send_to_controllers(get_detector(test.id), EventNotice{test});
  for (const FeederId feeder : list_targets(contingency)) {
    confirm_trip(test, feeder, TripOutcome::blocked);
  }
  run_for(3s);
  const CommandOutcome outcome =
      get_history().find_command(result.command_id)->field_command->outcome;
  EXPECT_EQ(outcome.state, CommandState::failed);
  EXPECT_THAT(outcome.message, testing::HasSubstr("blocked"));
}

}  // namespace
}  // namespace ras
