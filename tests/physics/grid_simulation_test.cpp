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
  GridModel model = model_;
  for (Generator& unit : model.generators) {
    unit.capacity_mw *= 1.2;
  }
  GridSimulation simulation(model, {}, start_);
  ASSERT_TRUE(simulation.trip_element(largest));
  const double predicted_hz = simulation.predict_min_frequency_hz();
  simulation.advance_to(start_ + 600s);
  EXPECT_LT(simulation.get_min_frequency_hz(), model.frequency.underfrequency_stages_hz.back());
  EXPECT_LT(predicted_hz, simulation.get_min_frequency_hz());
  EXPECT_NEAR(simulation.get_min_frequency_hz(), predicted_hz, 0.1 * (50 - predicted_hz));
  EXPECT_NEAR(simulation.get_frequency_hz(), 50, 0.01);
}

TEST_F(GridSimulationTest, WithNoReserveOnlyTheLoadsDampingReplacesALoss) {
  GridModel model = model_;
  for (Generator& unit : model.generators) {
    unit.capacity_mw = unit.output_mw;
  }
  GridSimulation simulation(model, {.load_drift_percent_per_s = 0}, start_);
  ASSERT_TRUE(simulation.trip_element(3));
  simulation.advance_to(start_ + 600s);
  double load_mw = 0;
  for (std::size_t index = 0; index < model.generators.size(); ++index) {
    load_mw += model.generators[index].output_mw;
    EXPECT_LE(simulation.get_flows().generator_output_mw[index],
              model.generators[index].capacity_mw + 1e-3);
  }
  const double loss_mw = model.generators[model.contingencies[3].element].output_mw;
  EXPECT_NEAR(simulation.get_frequency_hz(), 50 * (1 - loss_mw / load_mw), 0.01);
}

TEST_F(GridSimulationTest, AShedWithNoLossRaisesTheFrequency) {
  for (FeederId feeder = 0; feeder < model_.feeders.size() / 20; ++feeder) {
    simulation_.set_feeder_closed(feeder, false);
  }
  const double predicted_hz = simulation_.predict_max_frequency_hz();
  simulation_.advance_to(start_ + 60s);
  EXPECT_GT(simulation_.get_max_frequency_hz(), 50.5);
  EXPECT_NEAR(simulation_.get_max_frequency_hz(), predicted_hz, 0.1 * (predicted_hz - 50));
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
  EXPECT_EQ(sample.measured_at, start_ + 1s);

  EXPECT_TRUE(simulation_.restore_element(largest));
  EXPECT_EQ(simulation_.get_frequency_hz(), 50);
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

TEST_F(GridSimulationTest, SupplyThatReturnsBeforeTheLoadLeavesEachGovernorItsReserve) {
  const std::vector<double> initial_mw = simulation_.get_flows().generator_output_mw;
  const auto switch_half_of_feeders = [&](bool is_closed) {
    for (FeederId feeder = 0; feeder < model_.feeders.size() / 2; ++feeder) {
      simulation_.set_feeder_closed(feeder, is_closed);
    }
  };
  simulation_.trip_element(largest);
  switch_half_of_feeders(false);
  simulation_.restore_element(largest);
  for (std::size_t index = 0; index < initial_mw.size(); ++index) {
    const Generator& unit = model_.generators[index];
    EXPECT_GE(simulation_.get_flows().generator_output_mw[index],
              unit.participation > 0 ? 0.149 * unit.capacity_mw : 0);
  }
  switch_half_of_feeders(true);
  for (std::size_t index = 0; index < initial_mw.size(); ++index) {
    EXPECT_NEAR(simulation_.get_flows().generator_output_mw[index], initial_mw[index], 1e-6);
  }
}

TEST_F(GridSimulationTest, RecloseBeforeTheSupplyReturnsUndoesTheShed) {
  GridSimulation simulation(model_, {.is_early_reclose_a_deficit = true}, start_);
  simulation.trip_element(largest);
  const double unshed_hz = simulation.predict_min_frequency_hz();
  for (const bool is_closed : {false, true}) {
    for (FeederId feeder = 0; feeder < model_.feeders.size() / 10; ++feeder) {
      simulation.set_feeder_closed(feeder, is_closed);
    }
  }
  EXPECT_NEAR(simulation.predict_min_frequency_hz(), unshed_hz, 0.01);
}

TEST_F(GridSimulationTest, SheddingRelievesTheTwinOfALostCircuit) {
  ContingencyId line = 0;
  while (model_.contingencies[line].kind != ContingencyKind::line) {
    ++line;
  }
  simulation_.trip_element(line);
  const double overload_percent = simulation_.get_max_loading_percent();
  EXPECT_GT(overload_percent, 103);
  for (FeederId feeder = 0; feeder < 40; ++feeder) {
    simulation_.set_feeder_closed(feeder, false);
  }
  EXPECT_LT(simulation_.get_max_loading_percent(), 100);
  EXPECT_NEAR(simulation_.compute_max_loading_without_shed_percent(), overload_percent, 1e-9);
}

}  // namespace
}  // namespace ras::sim
