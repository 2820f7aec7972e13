#include "sim/shim/stall_free_clock/shared_clock.hpp"

#include <gtest/gtest.h>

#include <memory>

namespace ras::sim {
namespace {

using namespace std::chrono_literals;

class SharedClockTest : public testing::Test {
 protected:
  static constexpr Nanoseconds origin = 1h;

  Nanoseconds read_time_at(Nanoseconds host_time) const {
    return clock->read_time([&] { return origin + host_time; }) - origin;
  }
  Nanoseconds convert_timestamp(Nanoseconds host_time) const {
    return clock->convert_host_time(origin + host_time) - origin;
  }
  void set_limit_at(Nanoseconds host_time, Nanoseconds limit) {
    clock->set_limit(origin + limit, origin + host_time);
  }

  std::unique_ptr<SharedClock> clock = std::make_unique<SharedClock>(origin);
};

TEST_F(SharedClockTest, FollowsTheHostWhileItsLimitIsRaisedInTime) {
  for (Nanoseconds time{}; time < 1s; time += 1ms) {
    set_limit_at(time, time + 4ms);
    ASSERT_EQ(read_time_at(time + 1234ns), time + 1234ns);
  }
}

TEST_F(SharedClockTest, StopsAtItsLimitAndResumesFromIt) {
  set_limit_at(0ms, 4ms);
  EXPECT_EQ(read_time_at(500ms), 4ms);
  set_limit_at(600ms, 3ms);
  EXPECT_EQ(read_time_at(700ms), 4ms);
  set_limit_at(1s, 8ms);
  EXPECT_EQ(read_time_at(1s), 4ms);
  EXPECT_EQ(read_time_at(1001ms), 5ms);
}

TEST_F(SharedClockTest, ReaderThatIsStalledWithinAReadingSeesNoStall) {
  set_limit_at(0ms, 4ms);
  const Nanoseconds time = clock->read_time([&] {
    set_limit_at(1s, 8ms);
    return origin + 1s;
  });
  EXPECT_EQ(time - origin, 4ms);
}

TEST_F(SharedClockTest, TimestampsGetTheReadingsOfTheirTimes) {
  set_limit_at(0ms, 4ms);
  set_limit_at(50ms, 4ms);
  set_limit_at(104ms, 8ms);
  set_limit_at(308ms, 12ms);
  EXPECT_EQ(convert_timestamp(1ms), 1ms);
  EXPECT_EQ(convert_timestamp(30ms), 4ms);
  EXPECT_EQ(convert_timestamp(80ms), 4ms);
  EXPECT_EQ(convert_timestamp(106ms), 6ms);
  EXPECT_EQ(convert_timestamp(200ms), 8ms);
  EXPECT_EQ(convert_timestamp(309ms), 9ms);
}

}  // namespace
}  // namespace ras::sim
