#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

class RestartOnWrongClock : public ControllerCluster, public testing::WithParamInterface<Duration> {
 protected:
  void restart_all_controllers() {
    for (std::uint32_t index = 0; index < controller_count; ++index) {
      start_controller(index, GetParam());
    }
  }

  /// Asks the controllers for the time for 3 s, as a substation with the true time.
  void expect_substation_keeps_its_time() {
    const auto get_monotonic = [&] { return get_now().time_since_epoch(); };
    NodeClock clock(Role::substation, controller_count, {get_monotonic(), get_now()});
    for (int round = 0; round < 300; ++round) {
      send_to_controllers({Role::substation, 0}, Heartbeat{get_now(), get_monotonic()});
      run_for(10ms);
      for (std::uint32_t index = 0; index < controller_count; ++index) {
        for (const TimeReply& reply : nodes.at(index).record.get_messages<TimeReply>()) {
          clock.handle_reply({Role::controller, index}, reply, get_monotonic());
        }
        nodes.at(index).record.messages.clear();
      }
      ASSERT_EQ(clock.get_time(get_monotonic()), get_now());
    }
    EXPECT_TRUE(clock.is_confirmed());
  }
};

TEST_P(RestartOnWrongClock, ControllersTakeTheTimeOfTheField) {
  run_until_armed();
  const Version version = get_history().find_newest_table()->image.id.version;
  restart_all_controllers();
  expect_substation_keeps_its_time();
  run_for(4s);
  const TableId newest = get_history().find_newest_table()->image.id;
  EXPECT_GT(newest.version, version);
  EXPECT_LE(newest.snapshot_time, get_now() + 85ms);
  EXPECT_GT(newest.snapshot_time, get_now() - 3s);
  EXPECT_TRUE(has_alarm(0, alarm_names::clock_suspect));
}

TEST_P(RestartOnWrongClock, ControllersThatAreCutOffDoNotConfirmEachOther) {
  run_until_armed();
  for (Node& node : nodes) {
    node.is_cut_from_field = true;
  }
  restart_all_controllers();
  run_for(5s);
  for (Node& node : nodes) {
    node.is_cut_from_field = false;
  }
  expect_substation_keeps_its_time();
}

TEST_F(ControllerCluster, NodeWithOtherTimingSettingsRaisesAnAlarm) {
  run_until_armed();
  timing::configure({.breaker_time = 80ms});
  const Heartbeat heartbeat{get_now()};
  timing::configure({});
  EXPECT_FALSE(has_alarm(0, alarm_names::timing_mismatch));
  send_to_controllers({Role::substation, 0}, heartbeat);
  nodes.at(0).is_cut_from_field = true;
  run_for(2s);
  EXPECT_TRUE(has_alarm(0, alarm_names::timing_mismatch));
}

INSTANTIATE_TEST_SUITE_P(Errors, RestartOnWrongClock, testing::Values<Duration>(-37s, 1s));

}  // namespace
}  // namespace ras
