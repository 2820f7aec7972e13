#include "tests/equipment/equipment_fixture.hpp"

namespace ras::sim {
namespace {

TEST_F(EquipmentTest, BothDetectorsHearEachTripAndItIsRecordedOnce) {
  std::vector<TimePoint> trip_times;
  for (const std::uint32_t count : {1, 2}) {
    const TimePoint trip_time = trip_times.emplace_back(read_wall_clock() + 30ms);
    EXPECT_EQ(control.trip_element(0, trip_time, TripMode::failed_reclose), (EventId{0, count}));
    EXPECT_FALSE(control.trip_element(0, trip_time));
    for (const auto& detector : detectors) {
      wait_for_reading(*detector, RelayInput::power_element, 0);
    }
    std::this_thread::sleep_for(700ms);
    while (!detectors[0]->receive(read_wall_clock()).empty()) {
    }
    control.restore_elements();
    wait_for_reading(*detectors[0], RelayInput::power_element, 1);
  }
  const auto detections = read_records(record_names::detections);
  ASSERT_EQ(detections.size(), 2);
  EXPECT_EQ(detections[1]["event_id"], "0-2");
  EXPECT_GE(detections[1]["time_us"], trip_times[1].time_since_epoch().count());
  EXPECT_GE(detections[1]["vote_time_us"], detections[1]["time_us"]);
  EXPECT_GT(detections[1]["power_mw"], 1);
  const auto episodes = read_records(record_names::physics);
  ASSERT_EQ(episodes.size(), 2);
  EXPECT_EQ(episodes[1]["event_ids"], json({"0-2"}));
  EXPECT_LT(episodes[1]["min_frequency_hz"], 50);
  EXPECT_GT(episodes[1].at("max_frequency_hz"), episodes[1]["min_frequency_hz"]);
}

TEST_F(EquipmentTest, AFalseContactOrAFalseTripIsNoDetection) {
  control.fail_relay(0, 0, RelayFailure::false_trip);
  wait_for_reading(*detectors[0], RelayInput::power_element, 0);
  control.heal_relays();
  wait_for_reading(*detectors[0], RelayInput::position, 1);
  control.start_false_signal(0, FalseSignal::chatter);
  wait_for_reading(*detectors[0], RelayInput::position, 0);
  wait_for_reading(*detectors[0], RelayInput::position, 1);
  EXPECT_THAT(read_records(record_names::detections), testing::IsEmpty());
}

TEST_F(EquipmentTest, ABreakerOperatesAgainForTheSameEventAfterAReclose) {
  const float load_mw = read_feeder().value;
  send_command(BreakerAction::trip, EventId{0, 1});
  EXPECT_EQ(wait_for_sample(*substation, feeder_point, is_open).value, 0);
  EXPECT_THAT(control.list_open_feeders(), testing::ElementsAre(0));
  send_command(BreakerAction::trip, EventId{0, 1});
  send_command(BreakerAction::close, std::nullopt);
  EXPECT_TRUE(is_closed(read_feeder()));
  send_command(BreakerAction::trip, EventId{0, 1});
  wait_for_sample(*substation, feeder_point, is_open);

  const auto records = read_records(record_names::breakers);
  ASSERT_EQ(records.size(), 4);
  EXPECT_NEAR(records[0]["load_mw"], load_mw, 0.05 * std::abs(load_mw));
  EXPECT_EQ(std::tie(records[0]["event_id"], records[0]["version"], records[0]["cause"]),
            std::tuple(json("0-1"), json(5), json("table")));
  for (std::size_t index = 0; index < records.size(); ++index) {
    EXPECT_EQ(records[index]["operated"], index != 1);
  }
}

TEST_F(EquipmentTest, RepeatThatWasQueuedBeforeACloseByHandOpensNothing) {
  send_command(BreakerAction::trip, EventId{0, 1});
  wait_for_sample(*substation, feeder_point, is_open);
  stall_feeder_process([&] {
    send_command(BreakerAction::trip, EventId{0, 1});
    control.close_feeders();
  });
  EXPECT_TRUE(is_closed(read_feeder()));
  const auto records = read_records(record_names::breakers);
  ASSERT_EQ(records.size(), 2);
  EXPECT_EQ(records[1]["operated"], false);
}

TEST_F(EquipmentTest, TestExpiredAndJammedCommandsAreRecordedButOpenNothing) {
  send_command(BreakerAction::trip, EventId{0, 1}, 2 * test_timeout);
  send_command(BreakerAction::trip, EventId{0, 1, true});
  EXPECT_TRUE(is_closed(read_feeder()));
  control.jam_random_breakers(100);
  send_command(BreakerAction::trip, EventId{0, 2});
  EXPECT_TRUE(is_closed(read_feeder()));

  const auto records = read_records(record_names::breakers);
  ASSERT_GE(records.size(), 3);
  EXPECT_TRUE(records[0].contains("expired"));
  EXPECT_TRUE(
      std::ranges::none_of(records, [](const json& record) { return record["operated"] == true; }));
  EXPECT_GE(
      std::ranges::count_if(records, [](const json& record) { return record.contains("test"); }),
      1);
}

TEST_F(EquipmentTest, MeasurementsFollowLoadStepsAndCorruption) {
  const float initial_mw = read_feeder().value;
  EXPECT_NE(read_feeder().value, initial_mw);
  control.step_load(30);
  EXPECT_NEAR(read_feeder().value / initial_mw, 1.3, 0.06);
  control.corrupt_telemetry(100, Corruption::frozen);
  EXPECT_EQ(read_feeder().value, read_feeder().value);
  control.corrupt_telemetry(100, Corruption::nan);
  EXPECT_TRUE(std::isnan(read_feeder().value));
  control.corrupt_telemetry(100, Corruption::spike);
  wait_for_sample(*substation, feeder_point,
                  [&](const PointSample& sample) { return sample.value / initial_mw > 5; });
}

}  // namespace
}  // namespace ras::sim
