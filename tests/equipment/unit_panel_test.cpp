#include "sim/equipment/unit_panel.hpp"

#include "tests/equipment/equipment_fixture.hpp"
#include "tests/support/export_plants.hpp"

namespace ras::sim {
namespace {

/// The plant shares the substation and the detector site whose processes the fixture starts.
GridModel make_grid_with_plant() {
  GridModel model = generate_grid({20, 2, 100, 6}, 1);
  add_export_plant(3, model);
  model.buses.back().substation = model.get_feeder_substation(0);
  model.contingencies.back().detector_site = model.contingencies[0].detector_site;
  model.trippable_units[1].response_ms = 120;
  return model;
}

class UnitPanelTest : public EquipmentTest {
 protected:
  UnitPanelTest() : EquipmentTest(make_grid_with_plant()) {}

  /// index is into the plant's units, of which the first is monitored.
  PointId get_point(std::size_t index) const {
    return {PointKind::generator, get_generator_index(model.trippable_units[index].generator)};
  }

  void send_unit_command(std::size_t index) {
    const TimePoint now = read_wall_clock();
    const BreakerCommand command{model.trippable_units[index].generator,
                                 BreakerAction::trip,
                                 EventId{6, 1},
                                 5,
                                 TripCause::table,
                                 now + test_timeout};
    substation->publish({&command, 1}, now);
  }

  const GridModel model = make_grid_with_plant();
};

TEST_F(UnitPanelTest, UnitOpensAfterItsResponseTimeAndReturnsWithTheRestoration) {
  send_unit_command(1);
  const PointSample opened = wait_for_sample(*substation, get_point(1), is_open);
  EXPECT_EQ(opened.value, 0);
  wait_for_sample(*substation, {PointKind::frequency, model.get_feeder_substation(0)},
                  [](const PointSample& sample) { return sample.value < 49.98; });
  control.restore_elements();
  wait_for_sample(*substation, get_point(1), is_closed);

  const auto records = read_records(record_names::actuators);
  ASSERT_EQ(records.size(), 1);
  json record = records[0];
  const auto time_us = record["time_us"].get<std::int64_t>();
  EXPECT_EQ(record["moved_us"], time_us + 120'000);
  EXPECT_GE(opened.measured_at.time_since_epoch().count(), time_us + 119'000);
  EXPECT_NEAR(record["step_mw"], -ExportPlant::unit_mw, 2);
  for (const char* const key : {"time_us", "moved_us", "step_mw"}) {
    record.erase(key);
  }
  EXPECT_EQ(record, json({{"actuator", get_point(1).index},
                          {"kind", "unit_trip"},
                          {"command", "trip"},
                          {"substation", model.get_feeder_substation(0)},
                          {"operated", true},
                          {"event_id", "6-1"},
                          {"version", 5},
                          {"cause", "table"}}));
}

TEST_F(UnitPanelTest, RelaysOfAMonitoredUnitSeeItsTripButAJammedOneStaysClosed) {
  control.jam_units({model.trippable_units[2].generator});
  send_unit_command(2);
  send_unit_command(0);
  const auto own_loss = static_cast<ContingencyId>(model.contingencies.size() - 1);
  wait_for_message(*detectors[0], [&](const StationMessage& message) {
    return std::ranges::any_of(message.relay_message.readings, [&](const RelayReading& reading) {
      return reading.contingency == own_loss && reading.input == RelayInput::position &&
             reading.value == 0;
    });
  });
  wait_for_sample(*substation, get_point(0), is_open);
  wait_for_sample(*substation, get_point(2), is_closed);

  std::map<std::uint32_t, bool> has_operated;
  for (const json& record : read_records(record_names::actuators)) {
    has_operated[record["actuator"]] |= record["operated"].get<bool>();
  }
  EXPECT_EQ(has_operated, (std::map<std::uint32_t, bool>{{get_point(0).index, true},
                                                         {get_point(2).index, false}}));
}

}  // namespace
}  // namespace ras::sim
