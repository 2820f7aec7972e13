#include "scheme/protocol/node_clock.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "scheme/protocol/queue_time.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras {
namespace {

constexpr std::uint32_t controller_count = 5;

constexpr TimePoint get_true_time(Duration monotonic) {
  return TimePoint(1000s + monotonic);
}

/// A node whose paths to five controllers have fixed delays of 5 to 80 ms.
struct TestNode {
  explicit TestNode(Duration error, std::uint32_t seed = 1, Role role = Role::substation)
      : clock(role, controller_count, {0s, get_true_time(0s) + error}), path_seed(seed) {}

  /// errors are those of the controllers' times, and wall_error that of their wall clocks.
  void exchange_times(Duration start, const std::array<Duration, controller_count>& errors = {},
                      Duration wall_error = {}) {
    std::mt19937 random(path_seed);
    const auto draw_delay = [&] { return 5ms + Duration(random() % 75'000); };
    for (std::uint8_t path = 0; path < 2 * controller_count; ++path) {
      const Duration answered_at = start + draw_delay();
      const Duration error = errors.at(path / 2);
      clock.handle_reply(
          {Role::controller, path / 2U},
          {start, get_true_time(answered_at) + error, 0us, true, wall_error - error, path},
          answered_at + draw_delay());
    }
  }

  void add_reply(NodeId sender, Duration start, Duration error, bool is_confirmed) {
    clock.handle_reply(sender, {start, get_true_time(start + 20ms) + error, 0us, is_confirmed},
                       start + 40ms);
  }

  Duration get_error() const { return clock.get_time(0s) - get_true_time(0s); }

  NodeClock clock;
  std::uint32_t path_seed;
};

/// The true time from a detection at one node until its hold ends at the other.
Duration measure_hold(const TestNode& detector, const TestNode& substation) {
  const EventRecord event{.detected_at = detector.clock.get_time(5s),
                          .hold = timing::arrival_bound,
                          .max_clock_lead = detector.clock.get_max_lead()};
  const NodeClock& clock = substation.clock;
  return clock.get_monotonic(clock.get_release_time(event, clock.get_time(5005ms))) - 5s;
}

TEST(NodeClock, NoErrorOfDetectorSubstationAndControllersMakesAHoldEndLate) {
  const std::array<Duration, 9> errors = {0ms, 2ms, -12ms, 16ms, -25ms, 30ms, -80ms, 37s, -20000h};
  for (std::uint32_t seed = 0; seed < 9 * 9 * 9 * 4; ++seed) {
    TestNode detector(errors.at(seed % 9), 2 * seed);
    TestNode substation(errors.at(seed / 9 % 9), 2 * seed + 1);
    std::array<Duration, controller_count> controller_errors{};
    controller_errors.fill(errors.at(seed / 81 % 9));
    detector.exchange_times(0s, controller_errors);
    substation.exchange_times(0s, controller_errors);
    ASSERT_LE(measure_hold(detector, substation), timing::trip_deadline) << seed;
  }
}

TEST(NodeClock, ExactClocksKeepMostOfTheHold) {
  std::vector<Duration> holds;
  for (std::uint32_t seed = 0; seed < 1000; ++seed) {
    TestNode detector(0s, 2 * seed);
    TestNode substation(0s, 2 * seed + 1);
    detector.exchange_times(0s);
    substation.exchange_times(0s);
    holds.push_back(measure_hold(detector, substation));
  }
  std::ranges::sort(holds);
  EXPECT_EQ(holds[200], timing::arrival_bound);
  EXPECT_GT(holds[10], 73ms);
  EXPECT_KNOWN_BUG(holds.front() >= timing::get_settings().max_delay);
}

TEST(NodeClock, HoldOfALateReportLeavesItsCommandTheBreakersTime) {
  TestNode substation(0s);
  substation.exchange_times(0s);
  const TimePoint detected_at = substation.clock.get_time(5s);
  for (Duration delay = 100ms; delay <= 340ms; delay += 20ms) {
    const EventRecord event{
        .detected_at = detected_at, .hold = delay + timing::arrival_bound, .send_delay = delay};
    const TimePoint release_at = substation.clock.get_release_time(event, detected_at + delay);
    EXPECT_LE(release_at + timing::breaker_time, detected_at + timing::event_life) << delay / 1ms;
    EXPECT_GE(release_at - detected_at, std::min<Duration>(delay, 260ms) + 60ms) << delay / 1ms;
  }
}

TEST(NodeClock, DoesNotFollowAWallClockThatOthersRefute) {
  for (const Duration step : {Duration(200ms), Duration(1s), Duration(-37s)}) {
    TestNode node(0s);
    node.exchange_times(0s);
    node.clock.observe_wall_clock(1s, get_true_time(1s) + step);
    node.exchange_times(1s);
    EXPECT_EQ(node.get_error(), 0s);
    EXPECT_TRUE(node.clock.is_suspect());
  }
}

TEST(NodeClock, ReturnsToAWallClockThatIsCorrectedAfterTheStart) {
  for (const Duration error : {Duration(-3ms), Duration(-30ms), Duration(37s)}) {
    TestNode node(error);
    node.exchange_times(0s);
    EXPECT_LE(std::chrono::abs(node.get_error()), 30ms);
    for (Duration now = 1s; now <= 12s; now += 1s) {
      node.clock.observe_wall_clock(now, get_true_time(now));
      EXPECT_EQ(node.get_error(), 0s);
      node.exchange_times(now);
    }
    EXPECT_EQ(node.clock.get_max_error(), 0s);
    EXPECT_FALSE(node.clock.is_suspect());
  }
}

TEST(NodeClock, SlewsThroughALeapSecondWithTheControllers) {
  TestNode node(0s);
  node.exchange_times(0s);
  std::array<Duration, controller_count> errors{};
  for (Duration now = 1s; now <= 2020s; now += 1s) {
    errors.fill(std::max<Duration>(-1s, -now / 2000));
    node.clock.observe_wall_clock(now, get_true_time(now) - 1s);
    node.exchange_times(now, errors, -1s);
    ASSERT_LE(std::chrono::abs(node.get_error() - errors[0]), 1ms);
  }
  EXPECT_FALSE(node.clock.is_suspect());
}

TEST(NodeClock, AlarmDoesNotChatterAtItsThreshold) {
  TestNode node(0s);
  for (Duration now = 1ms; now < 12s; now += 1ms) {
    node.clock.observe_wall_clock(now, get_true_time(now) + (now % 2ms == 1ms ? 1100us : 0us));
    ASSERT_TRUE(node.clock.is_suspect());
  }
}

TEST(NodeClock, OneReplyCorrectsOnlyATimeThatNoMajorityHasConfirmed) {
  TestNode node(-37s);
  const EventRecord replayed{.detected_at = node.clock.get_time(0s)};
  EXPECT_FALSE(node.clock.is_live(replayed, node.clock.get_time(10ms)));
  node.add_reply({Role::detector, 0}, 0s, 0s, true);
  EXPECT_EQ(node.get_error(), 0s);
  EXPECT_TRUE(node.clock.is_checked());
  EXPECT_FALSE(node.clock.is_confirmed());
  EXPECT_FALSE(node.clock.is_live(replayed, node.clock.get_time(50ms)));

  node.exchange_times(1s);
  const Duration confirmed_error = node.get_error();
  node.add_reply({Role::detector, 0}, 2s, 37s, true);
  EXPECT_EQ(node.get_error(), confirmed_error);
}

TEST(NodeClock, FieldWithoutControllersFollowsMostWallClocks) {
  TestNode node(-37s);
  node.add_reply({Role::detector, 0}, 0s, 0s, false);
  EXPECT_FALSE(node.clock.is_checked());
  node.add_reply({Role::detector, 1}, 0s, 0s, false);
  EXPECT_TRUE(node.clock.is_checked());
  EXPECT_EQ(node.get_error(), 0s);
}

TEST(NodeClock, IgnoresMinorityOfWrongControllers) {
  TestNode node(0s);
  node.exchange_times(0s, {37s, 37s, 0s, 0s, 0s});
  EXPECT_TRUE(node.clock.is_confirmed());
  EXPECT_EQ(node.get_error(), 0s);
}

TEST(NodeClock, AFewShortPathsRefuteAControllersWallClock) {
  TestNode node(-60ms, 1, Role::controller);
  for (const Duration start : {0ms, 300ms}) {
    for (std::uint32_t index = 0; index < 12; ++index) {
      const Duration delay = index < 3 ? 5ms : 80ms;
      node.clock.handle_reply({Role::substation, index},
                              {start, get_true_time(start + delay), 0us, true}, start + 2 * delay);
    }
  }
  EXPECT_TRUE(node.clock.is_confirmed());
  EXPECT_EQ(node.get_error(), 0s);
}

TEST(NodeClock, NodeThatStartsAfterALeapSecondGetsTheExactTime) {
  TestNode node(-1s);
  node.exchange_times(0s, {}, -1s);
  EXPECT_EQ(node.get_error(), 0s);
}

TEST(NodeClock, DetectorSearchesForTheSchemesTimeBeforeItTrustsWallClocks) {
  TestNode node(37s, 1, Role::detector);
  node.add_reply({Role::detector, 1}, 0s, 37s, false);
  EXPECT_FALSE(node.clock.is_checked());
  node.add_reply({Role::detector, 1}, 1s, 37s, false);
  EXPECT_TRUE(node.clock.is_checked());
}

TEST(NodeClock, AControllersEstimateDoesNotHideALag) {
  TestNode node(-30ms);
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    const bool is_estimate = index == 0;
    node.clock.handle_reply(
        {Role::controller, index},
        {0s, get_true_time(is_estimate ? -20ms : 5ms), is_estimate ? 85ms : 0ms, true}, 85ms);
  }
  EXPECT_GE(node.clock.get_max_lag({}), -node.get_error());
}

TEST(NodeClock, IgnoresReplayedReply) {
  TestNode node(0s);
  node.clock.handle_reply({Role::controller, 0}, {0s, get_true_time(10ms), 0us, true}, 9s);
  EXPECT_FALSE(node.clock.is_checked());
}

TEST(NodeClock, ControllerPrefersOneConfirmedNodeToThoseThatHaveJustStarted) {
  TestNode node(37s, 1, Role::controller);
  for (const Duration start : {0ms, 300ms}) {
    node.add_reply({Role::controller, 1}, start, 37s, false);
    node.add_reply({Role::controller, 2}, start, 37s, false);
    node.add_reply({Role::substation, 0}, start, 37s, false);
  }
  EXPECT_FALSE(node.clock.is_confirmed());
  node.add_reply({Role::substation, 1}, 300ms, 0s, true);
  EXPECT_TRUE(node.clock.is_confirmed());
  EXPECT_EQ(node.get_error(), 0s);
}

/// A round trip to each controller on paths of 10 ms, with a further delay in one direction.
void exchange_delayed_times(TestNode& node, Duration start, Duration request_delay,
                            Duration reply_delay, bool is_delay_measured) {
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    Message message = Heartbeat{.time_request = start};
    discount_queue_time(message, is_delay_measured ? request_delay : 0us);
    const Duration answered_at = start + 10ms + request_delay;
    message = TimeReply{std::get<Heartbeat>(message).time_request.value(),
                        get_true_time(answered_at), 0us, true};
    discount_queue_time(message, is_delay_measured ? reply_delay : 0us);
    node.clock.handle_reply({Role::controller, index}, std::get<TimeReply>(message),
                            answered_at + 10ms + reply_delay);
  }
}

TEST(NodeClock, QueuedRoundTripsShortenNoHold) {
  for (const bool is_measured : {true, false}) {
    for (const Duration delay : {30ms, 100ms, 150ms, 360ms}) {
      for (const bool is_request_queued : {true, false}) {
        TestNode node(0ms);
        if (!is_measured) {
          exchange_delayed_times(node, 0s, 0us, 0us, false);
        }
        for (const Duration start : {1s, 2s, 3s, 4s}) {
          exchange_delayed_times(node, start, is_request_queued ? delay : 0us,
                                 is_request_queued ? 0us : delay, is_measured);
        }
        EXPECT_EQ(measure_hold(node, node), timing::arrival_bound)
            << is_measured << " " << delay.count() << " " << is_request_queued;
      }
    }
  }
}

TEST(NodeClock, FirstRoundTripsThatNoPathsExplainShortenNoHold) {
  TestNode node(0ms);
  exchange_delayed_times(node, 1s, 300ms, 0us, false);
  EXPECT_EQ(measure_hold(node, node), timing::arrival_bound);
}

TEST(NodeClock, PathThatStaysSlowerIsBelieved) {
  TestNode node(0ms);
  exchange_delayed_times(node, 0s, 0us, 0us, false);
  for (Duration start = 1s; start < 40s; start += 1s) {
    exchange_delayed_times(node, start, 0us, 30ms, false);
  }
  EXPECT_EQ(node.clock.get_max_lead(), 40ms);
}

}  // namespace
}  // namespace ras
