#include "sim/physics/grid_simulation.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "sim/physics/grid_generator.hpp"

namespace ras::sim {
namespace {

class GridSimulationTest : public testing::Test {
 protected:
  static constexpr ContingencyId largest = 0;

  const GridModel model_ = generate_grid({60, 4, 300, 20}, 1);
  const TimePoint start_{1000s};
  GridSimulation simulation_{model_, {}, start_};
};

TEST_F(GridSimulationTest, DriftIsBoundedInSizeAndRateAndLeavesTheFrequencyAlone) {
  const double nominal_mw = model_.feeders[0].load_mw;
  double previous_mw = simulation_.get_feeder_load_mw(0);
  for (Duration time = 1s; time < 200s; time += 1s) {
    simulation_.advance_to(start_ + time);
    const double load_mw = simulation_.get_feeder_load_mw(0);
    EXPECT_NE(load_mw, previous_mw);
    EXPECT_NEAR(load_mw, previous_mw, 0.002 * nominal_mw);
    EXPECT_NEAR(load_mw, nominal_mw, GridSimulation::max_drift * nominal_mw);
    previous_mw = load_mw;
  }
  EXPECT_EQ(simulation_.get_min_frequency_hz(), 50);
}

TEST_F(GridSimulationTest, AnUnshedLossPassesEveryStageAndThenRecovers) {
  ASSERT_TRUE(simulation_.trip_element(largest));
  const double predicted_hz = simulation_.predict_min_frequency_hz();
  simulation_.advance_to(start_ + 600s);
  EXPECT_LT(simulation_.get_min_frequency_hz(), model_.frequency.underfrequency_stages_hz.back());
  EXPECT_LT(predicted_hz, simulation_.get_min_frequency_hz());
  EXPECT_NEAR(simulation_.get_min_frequency_hz(), predicted_hz, 0.1 * (50 - predicted_hz));
  EXPECT_NEAR(simulation_.get_frequency_hz(), 50, 0.01);
}

TEST_F(GridSimulationTest, ShedOfTheLostPowerArrestsTheFall) {
  double remaining_mw = simulation_.measure_point({PointKind::contingency, largest}).value;
  simulation_.trip_element(largest);
  simulation_.advance_to(start_ + 100ms);
  for (FeederId feeder = 0; remaining_mw > 0; ++feeder) {
    remaining_mw -= simulation_.get_feeder_load_mw(feeder);
    simulation_.set_feeder_closed(feeder, false);
  }
  simulation_.advance_to(start_ + 20s);
  EXPECT_GT(simulation_.get_min_frequency_hz(), 49.8);
  EXPECT_LT(simulation_.get_min_frequency_hz(), 49.95);
}

TEST_F(GridSimulationTest, RelayPointCountsOperationsAndRestorationResetsTheFrequency) {
  simulation_.advance_to(start_ + 1s);
  EXPECT_TRUE(simulation_.trip_element(largest));
  EXPECT_FALSE(simulation_.trip_element(largest));
  simulation_.advance_to(start_ + 2s);
  const PointSample sample = simulation_.measure_point({PointKind::contingency, largest});
  EXPECT_FALSE(sample.is_closed);
  EXPECT_EQ(sample.value, 0);
  EXPECT_EQ(sample.operation_count, 1);
  EXPECT_EQ(sample.measured_at, start_ + 1s);

  EXPECT_TRUE(simulation_.restore_element(largest));
  EXPECT_EQ(simulation_.get_frequency_hz(), 50);
  simulation_.trip_element(largest);
  EXPECT_EQ(simulation_.measure_point({PointKind::contingency, largest}).operation_count, 2);
}

TEST_F(GridSimulationTest, LostUnitTakesItsRedispatchedOutput) {
  const auto unit = static_cast<ContingencyId>(
      std::ranges::find(model_.contingencies, ContingencyKind::generator, &Contingency::kind) -
      model_.contingencies.begin());
  const auto compute_drop_hz_per_mw = [&](GridSimulation simulation) {
    const double output_mw = simulation.measure_point({PointKind::contingency, unit}).value;
    simulation.trip_element(unit);
    return (50 - simulation.predict_min_frequency_hz()) / output_mw;
  };
  const double intact_hz_per_mw = compute_drop_hz_per_mw(simulation_);
  const double intact_mw = simulation_.measure_point({PointKind::contingency, unit}).value;
  // The element's return resets the frequency, and dispatch has then followed the open feeders.
  simulation_.trip_element(largest);
  for (FeederId feeder = 0; feeder < model_.feeders.size() / 5; ++feeder) {
    simulation_.set_feeder_closed(feeder, false);
  }
  simulation_.restore_element(largest);
  ASSERT_LT(simulation_.measure_point({PointKind::contingency, unit}).value, 0.85 * intact_mw);
  // The open feeders no longer damp, which adds 8%. The scheduled output would add over 17% more.
  EXPECT_NEAR(compute_drop_hz_per_mw(simulation_) / intact_hz_per_mw, 1.08, 0.05);
}

TEST_F(GridSimulationTest, SheddingRelievesTheTwinOfALostCircuit) {
  ContingencyId line = 0;
  while (model_.contingencies[line].kind != ContingencyKind::line) {
    ++line;
  }
  simulation_.trip_element(line);
  const double overload_percent = simulation_.get_max_loading_percent();
  EXPECT_GT(overload_percent, 105);
  for (FeederId feeder = 0; feeder < 40; ++feeder) {
    simulation_.set_feeder_closed(feeder, false);
  }
  EXPECT_LT(simulation_.get_max_loading_percent(), 100);
  EXPECT_NEAR(simulation_.compute_max_loading_without_shed_percent(), overload_percent, 1e-9);
}

}  // namespace
}  // namespace ras::sim
