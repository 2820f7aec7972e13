#include <gtest/gtest.h>

#include <cmath>
#include <cstdlib>
#include <ctime>

#include "controller/ems/point_values.hpp"

namespace ras::ems {
namespace {

/// The host is in Central Europe, where summer time ends at change_time.
class LocalTimeTags : public testing::Test {
 protected:
  static constexpr TimePoint change_time =
      std::chrono::sys_days(std::chrono::year(2027) / 10 / 31) + 1h;

  // NOLINTBEGIN(concurrency-mt-unsafe): the test has one thread.
  void SetUp() override {
    setenv("TZ", "CET-1CEST,M3.5.0,M10.5.0/3", 1);
    tzset();
  }
  void TearDown() override {
    unsetenv("TZ");
    tzset();
  }
  // NOLINTEND(concurrency-mt-unsafe)

  bool is_believed(TimePoint wall, Duration age, bool has_summer_time_bit) const {
    const bool is_summer_time = wall - age < change_time;
    iec104::MonitorObject object{.address = 1, .value = 5.0F};
    const TimePoint local_time = wall - age + (is_summer_time ? 2h : 1h);
    object.time_tag = {std::chrono::local_time<Duration>(local_time.time_since_epoch()),
                       is_summer_time && has_summer_time_bit};
    PointValues values(config);
    values.store_object(7, object, 1s, wall);
    return !std::isnan(values.list_samples().at(0).value);
  }

  const Config config{.points = {{{PointKind::feeder, 5}, 7, 1}},
                      .time_tag_zone = TimeTagZone::local};
};

TEST_F(LocalTimeTags, AreReadRightlyThroughTheRepeatedHour) {
  for (const bool has_summer_time_bit : {true, false}) {
    for (Duration offset = -90min; offset <= 90min; offset += 30s) {
      ASSERT_TRUE(is_believed(change_time + offset, 200ms, has_summer_time_bit)) << offset / 1s;
      ASSERT_FALSE(is_believed(change_time + offset, 5s, has_summer_time_bit)) << offset / 1s;
    }
  }
}

}  // namespace
}  // namespace ras::ems
