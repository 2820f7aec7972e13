#include <gtest/gtest.h>

#include "sim/physics/grid_simulation.hpp"
#include "tests/support/export_plants.hpp"

namespace ras::sim {
namespace {

class UnitBreakersTest : public testing::Test {
 protected:
  GridSimulation make_simulation() const {
    return {model, {.load_drift_percent_per_s = 0}, TimePoint(1000s)};
  }

  static double run_to_nadir_hz(GridSimulation& grid) {
    grid.advance_to(grid.get_time() + 10s);
    return grid.get_min_frequency_hz();
  }

  GridModel model = generate_grid({20, 2, 100, 6}, 1);
  const ExportPlant plant = add_export_plant(3, model);
};

TEST_F(UnitBreakersTest, TripRelievesThePlantsLinesAndLowersTheFrequencyAsTheUnitsLossDoes) {
  GridSimulation commanded = make_simulation();
  GridSimulation lost = make_simulation();
  for (GridSimulation* const grid : {&commanded, &lost}) {
    grid->trip_element(plant.lines[0]);
    ASSERT_GT(grid->get_max_loading_percent(), 115);
  }
  EXPECT_TRUE(commanded.trip_unit(plant.units[1]));
  EXPECT_FALSE(commanded.trip_unit(plant.units[1]));
  lost.trip_element(plant.own_loss);
  EXPECT_LT(commanded.get_max_loading_percent(), 100);
  EXPECT_LT(run_to_nadir_hz(commanded), 49.8);
  EXPECT_NEAR(commanded.get_min_frequency_hz(), run_to_nadir_hz(lost), 1e-9);
}

TEST_F(UnitBreakersTest, UnitTakesItsInertiaAndItsGovernorWithIt) {
  Generator& unit = model.generators[get_generator_index(plant.units[1])];
  const auto measure_fall_hz = [&](Duration duration) {
    GridSimulation grid = make_simulation();
    grid.trip_unit(plant.units[1]);
    grid.advance_to(grid.get_time() + duration);
    return model.frequency.nominal_hz - grid.get_frequency_hz();
  };
  const std::array falls_hz = {measure_fall_hz(200ms), measure_fall_hz(10s)};
  unit.inertia_mw_s *= 100;
  unit.capacity_mw *= 100;
  EXPECT_NEAR(measure_fall_hz(200ms), falls_hz[0], 1e-9);
  EXPECT_NEAR(measure_fall_hz(10s), falls_hz[1], 1e-9);
}

TEST_F(UnitBreakersTest, GridIsRestoredOnlyOnceTheUnitIsBack) {
  GridSimulation grid = make_simulation();
  grid.trip_element(plant.lines[0]);
  grid.trip_unit(plant.units[1]);
  run_to_nadir_hz(grid);
  grid.restore_element(plant.lines[0]);
  EXPECT_LT(grid.get_frequency_hz(), 49.95);
  EXPECT_TRUE(grid.restore_unit(plant.units[1]));
  EXPECT_FALSE(grid.restore_unit(plant.units[1]));
  EXPECT_EQ(grid.get_frequency_hz(), 50);
}

TEST_F(UnitBreakersTest, MonitoredUnitReturnsWithItsContingency) {
  GridSimulation grid = make_simulation();
  grid.trip_unit(plant.units[0]);
  EXPECT_FALSE(grid.is_element_in_service(plant.own_loss));
  EXPECT_TRUE(grid.restore_element(plant.own_loss));
  EXPECT_TRUE(grid.is_unit_closed(plant.units[0]));
}

}  // namespace
}  // namespace ras::sim
