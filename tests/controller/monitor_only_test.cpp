// The controllers' part of the monitor-only switch.

#include "controller/backup_shed/shed_state.hpp"
#include "tests/controller/shed_fixture.hpp"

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

}  // namespace
}  // namespace ras
