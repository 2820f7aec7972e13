#include "protocol/node_clock.hpp"

#include <gtest/gtest.h>

namespace ras {
namespace {

constexpr TimePoint get_true_time(Duration monotonic) {
  return TimePoint(1000s + monotonic);
}

/// One exchange with each of five controllers, whose clocks are wrong by the given errors.
void exchange_times(NodeClock& clock, Duration start, const std::array<Duration, 5>& errors = {}) {
  for (std::uint32_t controller = 0; controller < errors.size(); ++controller) {
    const Duration outbound = 10ms + 15ms * controller;
    clock.handle_reply(controller, {start, get_true_time(start + outbound) + errors[controller]},
                       start + 80ms + 1ms * controller);
  }
}

TEST(NodeClock, DoesNotFollowWrongStep) {
  for (const Duration step : {Duration(20ms), Duration(1s), Duration(-37s)}) {
    NodeClock clock(5, 0s, get_true_time(0s));
    clock.observe_wall_clock(1s, get_true_time(1s) + step);
    exchange_times(clock, 1s);
    EXPECT_EQ(clock.get_time(2s), get_true_time(2s));
    EXPECT_TRUE(clock.is_suspect());
    EXPECT_FALSE(clock.is_estimated());
  }
}

TEST(NodeClock, DetectorCorrectsOnlyATimeThatNoControllerHasConfirmed) {
  NodeClock clock(5, 0s, get_true_time(0s) - 37s);
  clock.handle_detector_reply({0s, get_true_time(30ms)}, 80ms);
  EXPECT_EQ(clock.get_time(1s), get_true_time(1s) - 10ms);
  EXPECT_TRUE(clock.is_estimated());
  EXPECT_FALSE(clock.is_confirmed());

  exchange_times(clock, 1s);
  const TimePoint confirmed_time = clock.get_time(3s);
  clock.handle_detector_reply({2s, get_true_time(2s) + 37s}, 2080ms);
  EXPECT_EQ(clock.get_time(3s), confirmed_time);
}

TEST(NodeClock, EstimatesTimeAfterWrongStartThenFollowsCorrectedWallClock) {
  NodeClock clock(5, 0s, get_true_time(0s) + 37s);
  EXPECT_FALSE(clock.is_confirmed());
  exchange_times(clock, 0s);
  EXPECT_TRUE(clock.is_confirmed());
  EXPECT_TRUE(clock.is_estimated());
  EXPECT_LT(std::chrono::abs(clock.get_time(1s) - get_true_time(1s)), 15ms);

  clock.observe_wall_clock(2s, get_true_time(2s));
  exchange_times(clock, 2s);
  EXPECT_EQ(clock.get_time(3s), get_true_time(3s));
  EXPECT_FALSE(clock.is_estimated());
  EXPECT_FALSE(clock.is_suspect());
}

TEST(NodeClock, IgnoresMinorityOfWrongControllers) {
  NodeClock clock(5, 0s, get_true_time(0s));
  exchange_times(clock, 0s, {37s, 37s, 0s, 0s, 0s});
  EXPECT_TRUE(clock.is_confirmed());
  EXPECT_EQ(clock.get_time(1s), get_true_time(1s));
}

TEST(NodeClock, IgnoresReplayedReply) {
  NodeClock clock(1, 0s, get_true_time(0s));
  clock.handle_reply(0, {0s, get_true_time(10ms)}, 9s);
  EXPECT_FALSE(clock.is_confirmed());
  EXPECT_EQ(clock.get_time(9s), get_true_time(9s));
}

}  // namespace
}  // namespace ras
