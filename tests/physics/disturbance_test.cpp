#include <gtest/gtest.h>

#include <cmath>

#include "sim/physics/grid_generator.hpp"
#include "sim/physics/meter_model.hpp"

namespace ras::sim {
namespace {

class DisturbanceTest : public testing::Test {
 protected:
  /// An import, and a unit with a governor.
  static constexpr ContingencyId link = 3;
  static constexpr ContingencyId unit = 4;
  static constexpr PointId first_zone_meter{PointKind::frequency, 0};
  static constexpr PointId last_zone_meter{PointKind::frequency, 59};

  void run_for(Duration duration) {
    for (const TimePoint end = grid_.get_time() + duration; grid_.get_time() < end;) {
      grid_.advance_to(grid_.get_time() + 10ms);
      meters_.advance_filters();
    }
  }

  double get_output_mw(ContingencyId supply) const {
    return grid_.measure_point({PointKind::contingency, supply}).value;
  }

  const GridModel model_ = generate_grid({60, 6, 300, 20}, 1);
  GridSimulation grid_{model_, {.load_drift_percent_per_s = 0}, TimePoint(1000s)};
  MeterModel meters_{model_, grid_, 1};
};

TEST_F(DisturbanceTest, RunDownIsLinearAndItsGovernorDoesNotResist) {
  ASSERT_GT(model_.generators[model_.contingencies[unit].element].participation, 0);
  const double initial_mw = get_output_mw(unit);
  ASSERT_TRUE(grid_.trip_element(unit, 4s));
  EXPECT_FALSE(grid_.trip_element(unit));
  for (const double share : {0.75, 0.5, 0.25, 0.0}) {
    run_for(1s);
    EXPECT_NEAR(get_output_mw(unit), share * initial_mw, 0.01);
  }
}

TEST_F(DisturbanceTest, FastRunDownHasTheNadirOfATripAndASlowOneAHigherOne) {
  const auto measure_nadir_hz = [&](Duration run_down_time) {
    GridSimulation grid = grid_;
    grid.trip_element(link, run_down_time);
    grid.advance_to(grid.get_time() + 90s);
    return grid.get_min_frequency_hz();
  };
  EXPECT_NEAR(measure_nadir_hz(100ms), measure_nadir_hz(0s), 0.01);
  EXPECT_GT(measure_nadir_hz(30s), measure_nadir_hz(0s) + 0.2);
  EXPECT_LT(measure_nadir_hz(30s), 49.7);
}

TEST_F(DisturbanceTest, ReturnAfterAShedIsASurplusUntilTheRestoration) {
  const double initial_mw = get_output_mw(link);
  EXPECT_FALSE(grid_.return_supply(link, 0s));
  grid_.trip_element(link);
  double shed_mw = 0;
  for (FeederId feeder = 0; shed_mw < initial_mw; ++feeder) {
    shed_mw += grid_.get_feeder_load_mw(feeder);
    grid_.set_feeder_closed(feeder, false);
  }
  ASSERT_TRUE(grid_.return_supply(link, 2s));
  run_for(1s);
  EXPECT_NEAR(get_output_mw(link), initial_mw / 2, 0.01);
  run_for(6s);
  EXPECT_NEAR(get_output_mw(link), initial_mw, 0.01);
  EXPECT_GT(grid_.get_frequency_hz(), 50.7);
  EXPECT_TRUE(grid_.restore_element(link));
  EXPECT_EQ(grid_.get_frequency_hz(), 50);
}

TEST_F(DisturbanceTest, ReversedRunDownLeavesNoImbalance) {
  const double initial_mw = get_output_mw(unit);
  grid_.trip_element(unit, 1s);
  run_for(200ms);
  grid_.return_supply(unit, 0s);
  run_for(30s);
  EXPECT_NEAR(get_output_mw(unit), initial_mw, 0.01);
  EXPECT_NEAR(grid_.get_frequency_hz(), 50, 0.005);
}

TEST_F(DisturbanceTest, FilterPassesAStepWithItsTimeConstant) {
  const PointId feeder{PointKind::feeder, 0};
  const double initial_mw = meters_.measure_point(feeder).value;
  meters_.apply_change(MeterSettings{.power_filter_time = 300ms});
  grid_.step_load(100);
  run_for(300ms);
  EXPECT_NEAR(meters_.measure_point(feeder).value / initial_mw, 2 - std::exp(-1), 0.001);
  meters_.apply_change(MeterSettings{});
  EXPECT_TRUE(meters_.is_ideal());
  EXPECT_NEAR(meters_.measure_point(feeder).value / initial_mw, 2, 0.001);
}

TEST_F(DisturbanceTest, NoiseHasItsStandardDeviation) {
  constexpr int sample_count = 4000;
  meters_.apply_change(MeterSettings{.frequency_noise_hz = 0.02});
  double square_sum = 0;
  for (int index = 0; index < sample_count; ++index) {
    square_sum += std::pow(meters_.measure_point(first_zone_meter).value - 50, 2);
  }
  EXPECT_NEAR(std::sqrt(square_sum / sample_count), 0.02, 0.001);
}

TEST_F(DisturbanceTest, ZonesSwingAgainstEachOther) {
  meters_.apply_change(Oscillation{.amplitude_hz = 0.4, .period = 2s, .duration = 10s});
  run_for(500ms);
  EXPECT_NEAR(meters_.measure_point(first_zone_meter).value, 50.38, 0.001);
  EXPECT_NEAR(meters_.measure_point(last_zone_meter).value, 49.62, 0.001);
  EXPECT_EQ(grid_.get_frequency_hz(), 50);
  run_for(9500ms);
  EXPECT_TRUE(meters_.is_ideal());
}

TEST_F(DisturbanceTest, PhaseJumpIsAFrequencyErrorInItsZoneForOneWindow) {
  meters_.apply_change(PhaseJump{.degrees = -36, .window = 100ms, .zone = 0});
  run_for(90ms);
  EXPECT_NEAR(meters_.measure_point(first_zone_meter).value, 49, 0.001);
  EXPECT_EQ(meters_.measure_point(last_zone_meter).value, 50);
  run_for(10ms);
  EXPECT_EQ(meters_.measure_point(first_zone_meter).value, 50);
}

}  // namespace
}  // namespace ras::sim
