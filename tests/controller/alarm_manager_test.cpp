#include "controller/alarms/alarm_parameters.hpp"
#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

class Alarms : public ControllerCluster {
 protected:
  void SetUp() override {
    do_detectors_acknowledge = true;
    run_until_armed();
    silent_substations = {1};
    run_for(AlarmParameters::warm_up_time);
    ASSERT_EQ(execute(0, AcknowledgeAlarm{key}).status, CommandStatus::committed);
    run_for(500ms);
  }

  Alarm get_alarm(std::uint32_t index) {
    const auto alarms = get_view(index)->alarms;
    const auto alarm = std::ranges::find(*alarms, key, &Alarm::name);
    return alarm != alarms->end() ? *alarm : Alarm{.is_active = false};
  }

  void restart_each_controller() {
    for (std::uint32_t index = 0; index < controller_count; ++index) {
      start_controller(index);
      run_for(8s);
    }
  }

  std::string key = "substation_silent";
};

TEST_F(Alarms, AcknowledgementSurvivesARollingRestart) {
  restart_each_controller();
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    EXPECT_TRUE(get_alarm(index).acknowledgement) << index;
  }
}

TEST_F(Alarms, RaisedTimeSurvivesARollingRestartUntilTheNextOccurrence) {
  const TimePoint raised_at = get_alarm(0).raised_at;
  restart_each_controller();
  run_for(AlarmParameters::warm_up_time);
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    EXPECT_LT(std::chrono::abs(get_alarm(index).raised_at - raised_at), 1s) << index;
  }
  const TimePoint worsened_at = get_now();
  silent_substations = {1, 2};
  run_until([&] { return get_alarm(0).elements.size() == 2; });
  EXPECT_GT(get_alarm(0).raised_at, worsened_at);
}

/// An acknowledgement waits at a follower that is cut off, while the alarm gains an element.
class DelayedAcknowledgement : public Alarms {
 protected:
  void SetUp() override {
    Alarms::SetUp();
    follower = get_follower();
    silent_substations = {1, 2};
    run_until([&] { return !get_alarm(follower).acknowledgement; });
    silent_substations = {1, 2, 3};
    run_for(1s);
    ASSERT_EQ(get_alarm(follower).elements.size(), 2);
    nodes[follower].is_cut_from_peers = true;
    nodes[follower].controller->submit_request(
        {"delayed", {"operator"}, AcknowledgeAlarm{key}},
        get_now() - nodes[follower].controller->get_time(0s));
    run_until([&] { return get_alarm(get_leader()).elements.size() == 3; });
  }

  void commit_and_expect(bool is_acknowledged) {
    nodes[follower].is_cut_from_peers = false;
    // A follower that lists an element late accepts its acknowledgement after three versions.
    run_for(12s);
    ASSERT_EQ(nodes[follower].record.answers.at("delayed").status, CommandStatus::committed);
    for (std::uint32_t index = 0; index < controller_count; ++index) {
      EXPECT_EQ(get_alarm(index).acknowledgement.has_value(), is_acknowledged) << index;
    }
  }

  std::uint32_t follower = 0;
};

TEST_F(DelayedAcknowledgement, DoesNotCoverALaterElement) {
  commit_and_expect(/*is_acknowledged=*/false);
}

TEST_F(DelayedAcknowledgement, DoesNotReplaceALaterOne) {
  ASSERT_EQ(execute(get_leader(), AcknowledgeAlarm{key}).status, CommandStatus::committed);
  commit_and_expect(/*is_acknowledged=*/true);
}

TEST_F(Alarms, ReconnectedControllerDoesNotTakeTheFieldForSilent) {
  const std::uint32_t follower = get_follower();
  nodes[follower].is_cut_from_peers = nodes[follower].is_cut_from_field = true;
  run_for(6s);
  nodes[follower].is_cut_from_peers = false;
  run_until([&] { return get_view(follower)->status.is_current(); });
  EXPECT_TRUE(get_view(follower)->status.is_field_unknown);
  EXPECT_TRUE(get_view(follower)->status.is_starting);
  run_for(5s);
  EXPECT_FALSE(get_view(follower)->status.is_field_unknown);
  EXPECT_TRUE(has_alarm(follower, alarm_names::detector_site_lost));
}

TEST_F(Alarms, PauseOfAControllerNeitherRaisesNorClearsAnAlarm) {
  const std::uint32_t follower = get_follower();
  const auto list_alarm_keys = [&] {
    std::set<std::string> keys;
    std::ranges::transform(*get_view(follower)->alarms, std::inserter(keys, keys.end()),
                           &Alarm::get_key);
    return keys;
  };
  const auto expected_keys = list_alarm_keys();
  auto paused = std::move(nodes[follower].controller);
  run_for(12100ms);
  nodes[follower].controller = std::move(paused);
  for (Duration elapsed{}; elapsed < 6s; elapsed += 10ms) {
    run_for(10ms);
    ASSERT_EQ(list_alarm_keys(), expected_keys) << elapsed.count();
  }
  do_detectors_acknowledge = false;
  run_for(5s);
  EXPECT_TRUE(has_alarm(follower, alarm_names::detector_site_lost));
}

TEST_F(Alarms, NewElementIsUnacknowledgedAndStaysSoThroughRestarts) {
  const TimePoint raised_at = get_alarm(1).raised_at;
  silent_substations = {1, 2};
  run_for(5s);
  EXPECT_GT(get_alarm(1).raised_at, raised_at);
  EXPECT_FALSE(get_alarm(1).acknowledgement);
  restart_each_controller();
  EXPECT_THAT(get_alarm(1).detail, testing::HasSubstr(model.substations[2].name));
  EXPECT_FALSE(get_alarm(1).acknowledgement);
}

/// node_silent is acknowledged for one substation that sends no heartbeat.
class SilentNodeAlarm : public Alarms {
 protected:
  void SetUp() override {
    Alarms::SetUp();
    run_with_heartbeats(15);
    key = alarm_names::node_silent;
    ASSERT_EQ(execute(0, AcknowledgeAlarm{get_alarm(0).get_key()}).status,
              CommandStatus::committed);
    run_with_heartbeats(3);
  }

  void run_with_heartbeats(int second_count) {
    for (int second = 0; second < second_count; ++second, run_for(1s)) {
      for (SubstationId index = first_heard_substation; index < model.substations.size(); ++index) {
        send_to_controllers({Role::substation, index}, Heartbeat{get_now()});
      }
    }
  }

  void cut_follower_from_field() {
    const std::uint32_t follower = get_follower();
    ASSERT_TRUE(get_alarm(follower).acknowledgement);
    nodes[follower].is_cut_from_field = true;
    run_with_heartbeats(8);
    ASSERT_FALSE(get_alarm(follower).acknowledgement);
  }

  SubstationId first_heard_substation = 1;
};

TEST_F(SilentNodeAlarm, AFollowerThatHearsNoSubstationRemovesNoAcknowledgement) {
  cut_follower_from_field();
  EXPECT_TRUE(get_alarm(get_leader()).acknowledgement);
}

TEST_F(SilentNodeAlarm, ARestartedLeaderKeepsTheAcknowledgementToo) {
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    start_controller(index);
    run_with_heartbeats(25);
  }
  cut_follower_from_field();
  EXPECT_TRUE(get_alarm(get_leader()).acknowledgement);
}

TEST_F(SilentNodeAlarm, ALeaderThatLosesTheFieldRemovesNoAcknowledgement) {
  const std::uint32_t follower = get_follower();
  ASSERT_TRUE(get_alarm(follower).acknowledgement);
  nodes[get_leader()].is_cut_from_field = true;
  run_with_heartbeats(8);
  EXPECT_TRUE(get_alarm(follower).acknowledgement);
}

TEST_F(SilentNodeAlarm, AFollowerThatHearsTheFieldAgainRegainsTheAcknowledgement) {
  const std::uint32_t follower = get_follower();
  cut_follower_from_field();
  nodes[follower].is_cut_from_field = false;
  run_with_heartbeats(8);
  EXPECT_TRUE(get_alarm(follower).acknowledgement);
  start_controller(get_leader());
  run_with_heartbeats(25);
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    EXPECT_TRUE(get_alarm(index).acknowledgement) << index;
  }
}

TEST_F(Alarms, FollowerThatLearnsOfAnAcknowledgedElementLateKeepsTheAcknowledgement) {
  const std::uint32_t follower = get_follower();
  const EventRecord event = trip_contingency(find_large_contingency());
  open_targets(event, {targets.at(0), targets.at(1)});
  confirm_trip(event, targets[0], TripOutcome::breaker_failed);
  key = alarm_names::breaker_failed;
  run_until([&] { return get_alarm(follower).is_active; });
  ASSERT_EQ(get_alarm(follower).elements.size(), 1);
  nodes[follower].is_cut_from_peers = nodes[follower].is_cut_from_field = true;
  confirm_trip(event, targets[1], TripOutcome::breaker_failed);
  run_for(3s);
  const Alarm alarm = get_alarm(get_leader());
  ASSERT_EQ(alarm.elements.size(), 2);
  ASSERT_EQ(execute(get_leader(), AcknowledgeAlarm{alarm.get_key()}).status,
            CommandStatus::committed);
  run_for(3s);
  nodes[follower].is_cut_from_peers = nodes[follower].is_cut_from_field = false;
  run_for(12s);
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    EXPECT_FALSE(get_alarm(index).is_active) << index;
  }
}

TEST_F(Alarms, ARestartedControllersDiskFailureIsNew) {
  const std::uint32_t follower = get_follower();
  key = alarm_names::disk_failure;
  const auto fill_disk = [&] {
    nodes[follower].is_disk_full = true;
    run_until([&] { return has_alarm(follower, key); });
  };
  fill_disk();
  execute(follower, AcknowledgeAlarm{key});
  nodes[follower].is_disk_full = false;
  start_controller(follower);
  run_for(8s);
  ASSERT_EQ(std::ranges::count(get_history().actions, "acknowledge alarm " + key,
                               [](const auto& action) { return action->description; }),
            1);
  fill_disk();
  EXPECT_FALSE(get_alarm(follower).acknowledgement);
}

TEST_F(Alarms, ReturningConditionStaysRaisedAsIntermittent) {
  for (const bool is_expected_active : {false, true, true}) {
    silent_substations = {};
    run_for(5s);
    EXPECT_EQ(get_alarm(0).is_active, is_expected_active);
    silent_substations = {1};
    run_for(5s);
    EXPECT_TRUE(get_alarm(0).is_intermittent);
  }
  silent_substations = {};
  run_for(5s + AlarmParameters::chatter_window);
  EXPECT_FALSE(get_alarm(0).is_active);
}

TEST_F(SilentNodeAlarm, ANodeThatFailsDuringARestartOfAllControllersIsUnacknowledged) {
  ASSERT_EQ(model.substations[1].zone, model.substations[0].zone);
  for (const SubstationId failed_count : {1, 2}) {
    first_heard_substation = failed_count;
    for (std::uint32_t index = 0; index < controller_count; ++index) {
      start_controller(index);
    }
    run_with_heartbeats(15);
    EXPECT_EQ(get_alarm(0).elements.size(), failed_count);
    EXPECT_EQ(get_alarm(0).acknowledgement.has_value(), failed_count == 1);
  }
}

}  // namespace
}  // namespace ras
