#include "controller/time_check.hpp"

#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

using testing::IsEmpty;

constexpr TimePoint get_true_time(Duration monotonic) {
  return TimePoint(1000s + monotonic);
}

/// Two detectors and six substations.
class TimeCheckTest : public testing::Test {
 protected:
  void add_reply(SubstationId substation, Duration error, bool is_confirmed) {
    check.handle_reply({Role::substation, substation},
                       {0s, get_true_time(20ms) + error, 0us, is_confirmed}, 40ms);
  }

  /// Returns the error of a clock that started with start_error.
  Duration run_check(Duration start_error) {
    NodeClock clock(3, 0s, get_true_time(0s) + start_error);
    check.advance(1s, clock, messages);
    return clock.get_time(1s) - get_true_time(1s);
  }

  TimeCheck check{2, 6};
  std::vector<OutgoingMessage> messages;
};

TEST_F(TimeCheckTest, AsksEveryNodeUntilOneAnswers) {
  run_check(0s);
  EXPECT_FALSE(check.has_ended());
  std::set<NodeId> recipients;
  for (const OutgoingMessage& message : messages) {
    recipients.insert(message.destination.node);
  }
  EXPECT_EQ(recipients.size(), 8);
}

TEST_F(TimeCheckTest, ConfirmedNodeOutranksThoseThatHaveJustStarted) {
  add_reply(0, 0s, true);
  add_reply(1, 37s, false);
  add_reply(2, 37s, false);
  EXPECT_EQ(run_check(37s), 0s);
  EXPECT_TRUE(check.has_ended());
  EXPECT_THAT(messages, IsEmpty());
}

TEST_F(TimeCheckTest, MinorityCannotMoveTheTime) {
  add_reply(0, 0s, true);
  add_reply(1, 0s, true);
  add_reply(2, 37s, true);
  EXPECT_EQ(run_check(0s), 0s);
  EXPECT_TRUE(check.has_ended());
}

TEST_F(TimeCheckTest, UnconfirmedNodesMoveTheTimeOnlyAsAMajorityOfTheField) {
  for (SubstationId substation = 0; substation < 4; ++substation) {
    add_reply(substation, 0s, false);
  }
  EXPECT_EQ(run_check(-1s), -1s);
  EXPECT_FALSE(check.has_ended());
  add_reply(4, 0s, false);
  EXPECT_EQ(run_check(-1s), 0s);
}

TEST_F(TimeCheckTest, OneUnconfirmedNodeCannotVouchForTheTime) {
  add_reply(0, 37s, false);
  run_check(37s);
  EXPECT_FALSE(check.has_ended());
}

TEST_F(TimeCheckTest, FieldWithNoCommonTimeLeavesTheClock) {
  for (SubstationId substation = 0; substation < 6; ++substation) {
    add_reply(substation, 1s + 1s * substation, false);
  }
  EXPECT_EQ(run_check(0s), 0s);
  EXPECT_TRUE(check.has_ended());
}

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
    NodeClock clock(controller_count, get_monotonic(), get_now());
    for (int round = 0; round < 300; ++round) {
      send_to_controllers({Role::substation, 0}, Heartbeat{get_now(), get_monotonic()});
      run_for(10ms);
      for (std::uint32_t index = 0; index < controller_count; ++index) {
        for (const TimeReply& reply : nodes.at(index).record.get_messages<TimeReply>()) {
          clock.handle_reply(index, reply, get_monotonic());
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

INSTANTIATE_TEST_SUITE_P(Errors, RestartOnWrongClock, testing::Values<Duration>(-37s, 1s));

}  // namespace
}  // namespace ras
