// A restoration while a lost supply's breaker is closed, but its power has not returned.

#include "arming/estimation/grid_snapshot.hpp"
#include "arming/estimation/reclose_estimator.hpp"
#include "controller/commands/reclose_check.hpp"
#include "grid/measurement_points.hpp"
#include "tests/controller/shed_fixture.hpp"

namespace ras {
namespace {

class IdleSupplyTest : public ShedFixture {
 protected:
  IdleSupplyTest() { do_detectors_acknowledge = true; }

  std::uint32_t get_lost_unit() const { return model.contingencies[event.id.contingency].element; }

  /// The lost unit's breaker reads closed meanwhile.
  void execute_orders_with_idle_supply(Duration duration) {
    const SubstationId substation = model.buses[model.generators[get_lost_unit()].bus].substation;
    const std::vector<PointId> points = list_substation_points(model)[substation];
    silent_substations = {substation};
    for (const TimePoint end = get_now() + duration; get_now() < end; execute_orders_for(250ms)) {
      Telemetry telemetry;
      for (const PointId point : points) {
        telemetry.samples.push_back(grid.measure_point(point));
        telemetry.samples.back().is_closed |=
            point.kind == PointKind::generator && point.index == get_lost_unit();
      }
      send_to_controllers({Role::substation, substation}, telemetry);
    }
  }
};

TEST_F(IdleSupplyTest, ClosedBreakerWithNoPowerHoldsTheRestorationUntilThePowerReturns) {
  shed_for(find_large_contingency());
  execute_orders_with_idle_supply(8s);
  ASSERT_EQ(execute(get_leader(), RestoreFeeders{}).status, CommandStatus::committed);
  execute_orders_with_idle_supply(17s);
  const auto is_closed = [&](FeederId feeder) { return grid.is_feeder_closed(feeder); };
  EXPECT_EQ(std::ranges::count_if(targets, is_closed), 0);
  EXPECT_THAT(get_history().actions.back()->field_command->outcome.message,
              testing::HasSubstr("reserve"));
  silent_substations.clear();
  grid.restore_element(event.id.contingency);
  execute_orders_for(30s);
  EXPECT_GT(std::ranges::count_if(targets, is_closed), 0);
}

TEST_F(IdleSupplyTest, PartlyReturnedImportIsLostWhileTheReserveCannotCarryTheShedLoad) {
  shed_for(find_large_contingency());
  run_for(2s);
  ASSERT_EQ(model.generators[get_lost_unit()].participation, 0);
  GridSnapshot snapshot = make_nominal_snapshot(model);
  snapshot.feeders[0] = {.is_closed = false, .max_mw = 1e5};
  EXPECT_FALSE(has_lost_element(model, get_history(), snapshot));
  snapshot.generators[get_lost_unit()].mw *= 0.6F;
  EXPECT_TRUE(has_lost_element(model, get_history(), snapshot));
  snapshot.feeders[0].max_mw = 1;
  EXPECT_FALSE(has_lost_element(model, get_history(), snapshot));
}

TEST_F(IdleSupplyTest, IdleSupplyCountsAsLostIfTheHistoryLacksAnEvent) {
  GridSnapshot snapshot = make_nominal_snapshot(model);
  const auto is_element_lost = [&](bool has_unstored_loss) {
    return has_lost_element(model, get_history(),
                            open_idle_supplies(model, get_history(), snapshot, has_unstored_loss),
                            has_unstored_loss);
  };
  EXPECT_FALSE(is_element_lost(true));
  snapshot.generators[model.contingencies[0].element].mw = 0;
  EXPECT_FALSE(is_element_lost(false));
  EXPECT_TRUE(is_element_lost(true));
}

TEST_F(IdleSupplyTest, StoredTripOfAnUnloadedFeederMakesNoIdleSupplyLost) {
  // The monitored supplies are idle, and the other units have no reserve.
  edit_sample = [&](PointSample& sample) {
    if (sample.point == PointId{PointKind::feeder, 0}) {
      sample.value = 0;
    } else if (sample.point.kind == PointKind::generator) {
      const bool is_monitored = std::ranges::any_of(model.contingencies, [&](const auto& item) {
        return item.kind != ContingencyKind::line && item.element == sample.point.index;
      });
      const double capacity_mw = model.generators[sample.point.index].capacity_mw;
      sample.value = sample.value / 100 + static_cast<float>(is_monitored ? 0 : capacity_mw);
    }
  };
  run_for(3s);
  grid.set_feeder_closed(0, false);
  const TripRecord trip{
      0, std::nullopt, default_version, TripCause::underfrequency, TripOutcome::tripped, get_now(),
      0};
  send_to_controllers(get_substation(0), Confirmation{{}, {trip}, get_now()});
  execute_orders_for(5s);
  ASSERT_EQ(execute(get_leader(), RestoreFeeders{}).status, CommandStatus::committed);
  execute_orders_for(17s);
  EXPECT_TRUE(grid.is_feeder_closed(0));
}

}  // namespace
}  // namespace ras
