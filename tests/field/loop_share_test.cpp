#include "field/substation/loop_share.hpp"

#include <gtest/gtest.h>

namespace ras {
namespace {

/// One zone is the whole stack. Its 12 substations have three feeders each, of 4 to 20 MW.
class LoopShareTest : public testing::Test {
 protected:
  LoopShareTest() {
    common_.stack_kw = 0;
    for (SubstationId id = 0; id < 12; ++id) {
      DefaultSubstation substation{id, common_.stack_kw, 0, static_cast<int>(id * 618 % 1000)};
      for (FeederId feeder = 3 * id; feeder < 3 * id + 3; ++feeder) {
        substation.feeders.push_back({feeder, static_cast<int>(4'000 + feeder * 7'000 % 17'000)});
        substation.share_kw += substation.feeders.back().nominal_kw;
      }
      common_.stack_kw += substation.share_kw;
      zone_.substations.push_back(substation);
    }
  }

  std::int64_t sum_parts_kw(SubstationId first, SubstationId end, std::int64_t deficit_kw) const {
    std::int64_t sum_kw = 0;
    for (SubstationId id = first; id < end; ++id) {
      sum_kw += LoopShare(common_, zone_, id).get_part_kw(deficit_kw);
    }
    return sum_kw;
  }

  DefaultCommon common_;
  DefaultZone zone_;
};

TEST_F(LoopShareTest, PartsAddUpToTheDeficitWithinHalfAFeeder) {
  for (std::int64_t deficit_kw = 0; deficit_kw < common_.stack_kw; deficit_kw += 3'000) {
    EXPECT_LE(std::abs(sum_parts_kw(0, 12, deficit_kw) - deficit_kw), 10'000) << deficit_kw;
  }
}

TEST_F(LoopShareTest, EveryPriorityShedsAndTheLowestShedsMost) {
  EXPECT_GT(sum_parts_kw(6, 12, 150'000), 0);
  EXPECT_GT(sum_parts_kw(0, 6, 150'000), sum_parts_kw(6, 12, 150'000));
}

TEST_F(LoopShareTest, UnlistedSubstationHasNoPart) {
  EXPECT_EQ(sum_parts_kw(12, 13, common_.stack_kw), 0);
}

}  // namespace
}  // namespace ras
