#include <gmock/gmock.h>

#include "base/errors.hpp"
#include "grid/trippable_units.hpp"
#include "sim/deterministic/world.hpp"
#include "tests/deterministic/small_scenario.hpp"

namespace ras::sim::deterministic {
namespace {

class UnitPlantTest : public testing::Test {
 protected:
  UnitPlantTest() { run_for(3 * timing::table_period); }

  void run_for(Duration duration) { world.scheduler.run_until(world.get_time() + duration); }

  UnitId find_unit(bool is_monitored) const {
    std::uint32_t index = 0;
    while (world.model.generators.at(index).is_interconnector ||
           find_monitoring_contingency(world.model, UnitId{index}).has_value() != is_monitored) {
      ++index;
    }
    return UnitId{index};
  }

  void send_trip(UnitId unit) {
    world.plant.execute_command({.actuator = unit, .event = EventId{9, 1}, .version = 3});
  }

  const Scenario scenario = parse_scenario(R"(
      duration_s = 1
      grid = {substations = 20, zones = 2, feeders = 100, contingencies = 10}
      system = {controllers = 3, telemetry_per_s = 1000})");
  World world{scenario, false};
  const GridSimulation& grid = world.plant.get_grid();
};

TEST_F(UnitPlantTest, UnitOpensOnceAfterItsResponseTimeAndReturnsWithTheRestoration) {
  const UnitId unit = find_unit(false);
  const double output_mw = grid.get_flows().generator_output_mw[get_generator_index(unit)];
  send_trip(unit);
  run_for(49ms);
  EXPECT_TRUE(grid.is_unit_closed(unit));
  send_trip(unit);
  run_for(2ms);
  EXPECT_FALSE(grid.is_unit_closed(unit));
  run_for(500ms);
  EXPECT_LT(grid.get_frequency_hz(), 49.99);

  const auto& records = world.records["actuators"];
  ASSERT_EQ(records.size(), 2);
  EXPECT_EQ(records[0]["operated"], true);
  EXPECT_NEAR(records[0]["step_mw"], -output_mw, 0.01 * output_mw);
  EXPECT_EQ(records[0]["event_id"], "9-1");
  EXPECT_EQ(records[1]["operated"], false);
  world.plant.restore_elements();
  EXPECT_TRUE(grid.is_unit_closed(unit));
}

TEST_F(UnitPlantTest, JammedUnitStaysClosed) {
  const UnitId unit = find_unit(false);
  world.plant.set_jammed_units({unit});
  send_trip(unit);
  run_for(1s);
  EXPECT_TRUE(grid.is_unit_closed(unit));
  EXPECT_EQ(world.records["actuators"].at(0)["operated"], false);
}

TEST_F(UnitPlantTest, DetectorsReportTheTripOfAMonitoredUnit) {
  const UnitId unit = find_unit(true);
  send_trip(unit);
  run_for(500ms);
  world.plant.finish_records();
  const nlohmann::json& detection = world.records["detections"].at(0);
  EXPECT_EQ(detection["contingency"], find_monitoring_contingency(world.model, unit).value());
  EXPECT_FALSE(detection["reported_ids"].empty());
}

TEST(UnitScenario, JamOfUnitsAloneIsPlayedAndAudited) {
  SimulatedRun run = simulate_small_scenario(
      R"(duration_s = 2
         step = [{at_s = 1, action = "jam_breakers", units = [5]}])");
  EXPECT_THAT(run.findings.violations, testing::IsEmpty());
  EXPECT_EQ(run.records["steps"].at(0)["units"], nlohmann::json({5}));
}

}  // namespace
}  // namespace ras::sim::deterministic
