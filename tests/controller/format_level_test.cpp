#include "controller/upgrade/upgrade_parameters.hpp"
#include "grid/retirement.hpp"
#include "tests/controller/controller_cluster.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras {
namespace {

using namespace testing;

class FormatLevels : public ControllerCluster {
 protected:
  static constexpr NodeId late_node{Role::substation, 3};
  static constexpr Duration soak_time = UpgradeParameters::soak_time;

  /// Every field node sends its heartbeats meanwhile.
  void run_with_field(Duration duration) {
    for (const TimePoint end = get_now() + duration; get_now() < end; run_for(500ms)) {
      for (const NodeId node : list_active_field_nodes(model)) {
        if (!stopped_nodes.contains(node)) {
          const FormatLevel level =
              outdated_nodes.contains(node) ? FormatLevel::level_0 : newest_format_level;
          send_to_controllers(node,
                              Heartbeat{.sent_at = get_now(), .supported_format_level = level});
        }
      }
    }
  }

  /// Leaves the scheme armed at level_0, with one node of the previous release.
  void start_upgrade() {
    outdated_nodes = {late_node};
    run_with_field(6s);
    ASSERT_TRUE(get_view(get_leader())->status.is_armed);
    ASSERT_EQ(get_level(), FormatLevel::level_0);
  }

  FormatLevel get_level() const { return get_history().format_level; }
  CommandResult finish_upgrade(bool ignores_silent_nodes) {
    return execute(get_follower(), FinishUpgrade{newest_format_level, ignores_silent_nodes});
  }
  /// The previous release reads version 1 only.
  std::set<int> list_log_versions() const {
    std::set<int> versions;
    for (const raft::Entry& entry : nodes[get_leader()].disk.entries) {
      if (!entry.payload->empty()) {
        versions.insert(entry.payload->front());
      }
    }
    return versions;
  }

  std::set<NodeId> outdated_nodes;
  std::set<NodeId> stopped_nodes;
};

TEST_F(FormatLevels, NewDeploymentHasTheNewestLevelFromItsFirstTable) {
  stopped_nodes = {late_node};
  run_with_field(6s);
  ASSERT_THAT(get_history().tables, Not(IsEmpty()));
  for (const auto& [id, table] : get_history().tables) {
    EXPECT_EQ(table->image.header.format_level, newest_format_level) << id.version;
  }
  EXPECT_THAT(get_history().actions, IsEmpty());
  EXPECT_THAT(list_log_versions(), ElementsAre(3));
}

TEST_F(FormatLevels, RisesDespiteAHoldIfMostSubstationsHoldALaterSwitchPosition) {
  start_upgrade();
  ASSERT_EQ(execute(get_follower(), HoldUpgrade{newest_format_level}).status,
            CommandStatus::committed);
  Heartbeat heartbeat{.supported_format_level = newest_format_level};
  heartbeat.output_switch = {get_now(), true};
  for (const TimePoint end = get_now() + 4s; get_now() < end; run_for(500ms)) {
    heartbeat.sent_at = get_now();
    for (const NodeId node : list_active_field_nodes(model)) {
      send_to_controllers(node, heartbeat);
    }
  }
  EXPECT_EQ(get_level(), newest_format_level);
  EXPECT_EQ(get_history().get_output_switch(), heartbeat.output_switch);
}

TEST_F(FormatLevels, RisesOnceEveryNodeHasRunTheNewReleaseForTheSoakTime) {
  start_upgrade();
  run_with_field(soak_time + 2s);
  EXPECT_TRUE(has_alarm(get_follower(), alarm_names::upgrade_pending));
  outdated_nodes.clear();
  run_with_field(soak_time - 1s);
  EXPECT_THAT(list_log_versions(), ElementsAre(1));
  EXPECT_EQ(nodes[0].disk.hard_state.format_level, 0);

  run_with_field(6s);
  EXPECT_EQ(get_history().find_newest_table()->image.header.format_level, newest_format_level);
  EXPECT_EQ(get_history().actions.back()->description, "finish the upgrade to format level 2");
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    EXPECT_EQ(nodes[index].disk.hard_state.format_level, 2);
    EXPECT_FALSE(has_alarm(index, alarm_names::upgrade_pending));
  }
}

TEST_F(FormatLevels, NodeThatIsDownNeedsTheOperatorAndIsAlarmedIfItReturnsOutdated) {
  start_upgrade();
  EXPECT_THAT(finish_upgrade(true).message, HasSubstr("run the previous release"));
  stopped_nodes = {late_node};
  run_with_field(soak_time + 6s);
  EXPECT_THAT(finish_upgrade(false).message, HasSubstr("are silent"));
  EXPECT_EQ(get_level(), FormatLevel::level_0);
  EXPECT_EQ(finish_upgrade(true).status, CommandStatus::committed);
  EXPECT_EQ(get_level(), newest_format_level);

  run_with_field(1s);
  EXPECT_FALSE(has_alarm(0, alarm_names::release_outdated));
  stopped_nodes.clear();
  run_with_field(1s);
  EXPECT_TRUE(has_alarm(0, alarm_names::release_outdated));
  EXPECT_EQ(get_level(), newest_format_level);
}

TEST_F(FormatLevels, ConfirmedFeedersAreNotSentToALeaderThatWouldIgnoreThem) {
  start_upgrade();
  const FeederId feeder = execute(get_follower(), ShedManually{1}).feeders.at(0);
  is_peer_message_lost = [](const Message& message) {
    return std::holds_alternative<Heartbeat>(message);
  };
  run_for(100ms);
  send_to_controllers(
      {Role::controller, get_leader()},
      Heartbeat{.sent_at = get_now(), .supported_format_level = FormatLevel::level_0});
  run_with_field(1s);
  const CommandResult result =
      execute(get_follower(), ShedManually{model.feeders[feeder].load_mw, {}, {feeder}});
  EXPECT_EQ(result.status, CommandStatus::refused);
  EXPECT_THAT(result.message, HasSubstr("release 0.2"));
  EXPECT_EQ(execute(get_follower(), ShedManually{1}).status, CommandStatus::committed);
}

TEST_F(FormatLevels, ControllerThatIsStoppedForARollbackKeepsTheLevel) {
  start_upgrade();
  outdated_nodes.clear();
  run_with_field(soak_time - 5s);
  nodes[get_follower()].controller.reset();
  run_with_field(soak_time + 6s);
  EXPECT_EQ(get_level(), FormatLevel::level_0);
}

TEST_F(FormatLevels, HoldOutlastsRestartsAndKeepsTheLogReadableByThePreviousRelease) {
  start_upgrade();
  ASSERT_EQ(execute(0, HoldUpgrade{newest_format_level}).status, CommandStatus::committed);
  outdated_nodes.clear();
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    start_controller(index);
  }
  run_with_field(soak_time + 6s);
  EXPECT_THAT(list_log_versions(), ElementsAre(1));
  EXPECT_EQ(finish_upgrade(false).status, CommandStatus::committed);
  EXPECT_EQ(get_level(), newest_format_level);
  EXPECT_THAT(execute(0, HoldUpgrade{newest_format_level}).message, HasSubstr("cannot be lowered"));
}

TEST_F(FormatLevels, SettingThatOldReplicasWouldDropIsRefusedUntilTheLevelRises) {
  start_upgrade();
  Settings settings = make_default_settings(model);
  settings.large_relief_contingencies = {0};
  EXPECT_THAT(execute(0, ChangeSettings{0, settings}).message, HasSubstr("needs format level 1"));
  outdated_nodes.clear();
  run_with_field(1s);
  ASSERT_EQ(finish_upgrade(false).status, CommandStatus::committed);
  EXPECT_EQ(execute(0, ChangeSettings{0, settings}).status, CommandStatus::committed);
}

TEST_F(FormatLevels, OutdatedSubstationIsSentNoCloseUntilItIsUpgraded) {
  run_with_field(6s);
  const CommandResult shed = execute(0, ShedManually{0.1});
  ASSERT_THAT(shed.feeders, SizeIs(1));
  const FeederId feeder = shed.feeders.front();
  grid.set_feeder_closed(feeder, false);
  send_to_controllers(
      get_substation(feeder),
      Confirmation{
          .trips = {{.actuator = feeder, .cause = TripCause::manual, .commanded_at = get_now()}},
          .sent_at = get_now()});
  outdated_nodes = {get_substation(feeder)};
  run_with_field(6s);
  ASSERT_THAT(execute(0, RestoreFeeders{}).feeders, ElementsAre(feeder));
  run_with_field(10s);
  EXPECT_THAT(get_ordered_feeders(BreakerAction::close), IsEmpty());
  outdated_nodes.clear();
  run_with_field(10s);
  EXPECT_THAT(get_ordered_feeders(BreakerAction::close), ElementsAre(feeder));
}

TEST_F(FormatLevels, DoesNotRiseInAnEpisode) {
  start_upgrade();
  outdated_nodes.clear();
  run_with_field(1s);
  open_targets(trip_contingency(find_large_contingency()));
  run_for(100ms);
  EXPECT_THAT(finish_upgrade(false).message, HasSubstr("an episode is open"));
}

TEST_F(FormatLevels, CommandsThatRelease03CannotApplyNeedLevel2) {
  Settings settings = make_default_settings(model);
  settings.allows_relief_beyond_entry = true;
  EXPECT_EQ(get_required_format_level(OperatorCommand(ChangeSettings{0, settings})),
            FormatLevel::level_1);
  settings.underfrequency_reserve_percent = 50;
  for (const OperatorCommand& command :
       {OperatorCommand(ChangeSettings{0, settings}), OperatorCommand(SetMonitorOnly{true}),
        OperatorCommand(RestoreFeeders{.selected_feeders = {1}})}) {
    EXPECT_EQ(get_required_format_level(command), FormatLevel::level_2) << command.index();
  }
}

TEST_F(FormatLevels, LogEntryIsCompressedOnlyFromLevel2) {
  const RecordTrips records{.trips = std::vector<StoredTrip>(1000)};
  EXPECT_EQ(encode_log_command(records, FormatLevel::level_1).front(), 2);
  EXPECT_EQ(encode_log_command(records, FormatLevel::level_2).front(), 128 + 3);
}

TEST_F(FormatLevels, SnapshotKeepsTheLevelAndIsUnreadableToThePreviousRelease) {
  ReplicatedState state(model, make_default_settings(model), get_test_default_table());
  EXPECT_EQ(encode_snapshot(state.take_snapshot()).front(), 1);
  state.apply_command(RaiseFormatLevel{FormatLevel::level_1});
  state.apply_command(RaiseFormatLevel{FormatLevel::level_0});
  const Bytes snapshot = encode_snapshot(state.take_snapshot());
  EXPECT_EQ(snapshot.front(), 2);
  EXPECT_EQ(decode_snapshot(snapshot).value().history.format_level, FormatLevel::level_1);
}

TEST_F(FormatLevels, HoldIsRefusedWhileAControllersReleaseIsUnknown) {
  start_upgrade();
  // It could return on release 0.2, which drops the hold when it compacts its log.
  nodes[get_follower()].controller.reset();
  run_with_field(5s);
  EXPECT_KNOWN_BUG(execute(get_leader(), HoldUpgrade{newest_format_level}).status !=
                   CommandStatus::committed);
}

}  // namespace
}  // namespace ras
