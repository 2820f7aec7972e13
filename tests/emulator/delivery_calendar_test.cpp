#include "sim/emulator/delivery_calendar.hpp"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace ras::sim {
namespace {

TEST(DeliveryCalendar, AgreesWithASortedSet) {
  std::mt19937 random(1);
  DeliveryCalendar calendar;
  std::multiset<LinkTime> expected;
  for (LinkTime now{}; now < 300ms; now += 10us) {
    const bool is_filling = now % 20ms < 8ms;
    if (expected.empty() || random() % 10 < (is_filling ? 8U : 2U)) {
      calendar.push({*expected.insert(now + LinkTime(random() % 20'000'000))});
    } else {
      ASSERT_EQ(calendar.pop_earliest().due, expected.extract(expected.begin()).value());
    }
    ASSERT_EQ(calendar.get_size(), expected.size());
    ASSERT_EQ(calendar.get_earliest_time(), expected.empty() ? LinkTime::max() : *expected.begin());
  }
}

}  // namespace
}  // namespace ras::sim
