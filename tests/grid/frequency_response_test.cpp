#include "grid/frequency_response.hpp"

#include <gtest/gtest.h>

#include "tests/grid/triangle_grid.hpp"

namespace ras {
namespace {

class FrequencyResponseTest : public testing::Test {
 protected:
  const GridModel model_ = make_triangle_grid();
  /// 80 MW s/Hz of inertia, 40 MW/Hz of governors and 2 MW/Hz of damping.
  const FrequencyResponse response_ = compute_frequency_response(model_, Topology(model_), 100);
};

TEST_F(FrequencyResponseTest, InertiaSetsTheFirstSlopeAndGainsSetTheFinalValue) {
  EXPECT_NEAR(advance_frequency(response_, {}, 8, 10ms).drop_hz, 0.01 * 8 / 80, 1e-5);
  EXPECT_NEAR(advance_frequency(response_, {}, 8, 300s).drop_hz, 8.0 / 42, 1e-6);
}

TEST_F(FrequencyResponseTest, LargestLossReachesTheLimit) {
  const double loss_mw = compute_max_loss_mw(response_, 0.8);
  EXPECT_NEAR(compute_max_drop_hz(response_, loss_mw, 0, 0s), 0.8, 1e-6);
  EXPECT_LT(loss_mw, 0.8 * 42);
}

TEST_F(FrequencyResponseTest, DelayRaisesTheRequiredShed) {
  const double headroom_mw = compute_max_loss_mw(response_, 0.8);
  EXPECT_EQ(compute_min_shed_mw(response_, headroom_mw, 100ms, 0.8), 0);
  EXPECT_NEAR(compute_min_shed_mw(response_, 100, 0s, 0.8), 100 - headroom_mw, 1e-3);
  EXPECT_GT(compute_min_shed_mw(response_, 100, 500ms, 0.8), 101 - headroom_mw);
  EXPECT_EQ(compute_min_shed_mw(response_, 100, 2s, 0.8), 100);
}

}  // namespace
}  // namespace ras
