#include "field/detector/manual_sheds.hpp"

#include <gtest/gtest.h>

namespace ras {
namespace {

TEST(ManualSheds, CountsWhatTwoControllersStateSinceTheSnapshot) {
  ManualSheds sheds(5);
  const TableId table{TimePoint(10s), 5};
  sheds.add_notice(0, {9, TimePoint(11s), 900'000});
  EXPECT_EQ(sheds.sum_load_kw(table), 0);
  for (const std::uint32_t controller : {1, 1, 2}) {
    sheds.add_notice(controller, {1, TimePoint(9s), 7000});
    sheds.add_notice(controller, {2, TimePoint(11s), 20'000});
    sheds.add_notice(controller, {3, TimePoint(12s), 30'000});
  }
  EXPECT_EQ(sheds.sum_load_kw(table), 50'000);
  EXPECT_EQ(sheds.sum_load_kw({TimePoint(13s), 6}), 0);
}

}  // namespace
}  // namespace ras
