// Runs the equipment as real processes, with a StationLan in place of each daemon.

#include "sim/equipment/equipment.hpp"

#include <gmock/gmock.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "admin/config/file_names.hpp"
#include "admin/provisioning/deployment_directory.hpp"
#include "grid/grid_file.hpp"
#include "grid/measurement_points.hpp"
#include "net/goose/standard_mapping.hpp"
#include "net/goose/station_lan.hpp"
#include "net/goose/station_lan_file.hpp"
#include "sim/emulator/address_plan.hpp"
#include "sim/equipment/equipment_control.hpp"
#include "sim/equipment/record_file.hpp"
#include "sim/physics/grid_generator.hpp"
#include "tests/support/temporary_directory.hpp"

namespace ras::sim {
namespace {

using nlohmann::json;

constexpr Duration test_timeout = 20s;

class EquipmentTest : public testing::Test {
 protected:
  EquipmentTest() {
    save_grid(grid_, directory_.get_path() / "grid.json");
    const auto config_file = directory_.get_path() / "equipment.bin";
    control.write_config(config_file);
    const std::uint32_t site = grid_.contingencies[0].detector_site;
    const SubstationId substation_id = grid_.get_feeder_substation(0);
    substation = open_station_lan(
        {Role::substation, substation_id},
        make_substation_lan_config(substation_id, list_substation_points(grid_)[substation_id],
                                   make_link(0)));
    for (std::uint32_t side = 0; side < 2; ++side) {
      detectors.at(side) =
          open_station_lan({Role::detector, 2 * site + side},
                           make_detector_lan_config(grid_, site, make_link(1 + side)));
    }
    start_process([&] { return run_grid(config_file); });
    start_process([&] { return run_relay(config_file, site); });
    start_process([&] { return run_feeder(config_file, substation_id); });
    wait_for_sample(*substation, feeder_point,
                    [](const PointSample& sample) { return sample.is_valid; });
    wait_for_reading(*detectors[0], RelayInput::power_element, 1);
  }
  ~EquipmentTest() override { stop_processes(); }

  static void wait_for_message(StationLan& lan,
                               const std::function<bool(const StationMessage&)>& is_expected) {
    const TimePoint deadline = read_wall_clock() + test_timeout;
    while (read_wall_clock() < deadline) {
      pollfd input{.fd = lan.get_descriptor(), .events = POLLIN};
      poll(&input, 1, 5);
      if (std::ranges::any_of(lan.receive(read_wall_clock()), is_expected)) {
        return;
      }
    }
    ADD_FAILURE() << "no expected message";
  }

  static PointSample wait_for_sample(StationLan& lan, PointId point,
                                     const std::function<bool(const PointSample&)>& is_expected) {
    PointSample found;
    wait_for_message(lan, [&](const StationMessage& message) {
      return std::ranges::any_of(message.samples, [&](const PointSample& sample) {
        found = sample;
        return sample.point == point && is_expected(sample);
      });
    });
    return found;
  }

  /// Of relay 0 of contingency 0.
  static void wait_for_reading(StationLan& lan, RelayInput input, double value) {
    wait_for_message(lan, [&](const StationMessage& message) {
      return std::ranges::any_of(message.relay_message.readings, [&](const RelayReading& reading) {
        return reading.contingency == 0 && reading.relay == 0 && reading.input == input &&
               reading.value == value;
      });
    });
  }

  /// Returns a sample that was measured after the call and after any command before it.
  PointSample read_feeder() {
    PointSample sample;
    for (int count = 0; count < 3; ++count) {
      const TimePoint start = read_wall_clock();
      sample = wait_for_sample(*substation, feeder_point, [&](const PointSample& candidate) {
        return candidate.measured_at > start;
      });
    }
    return sample;
  }

  void send_command(BreakerAction action, std::optional<EventId> event, Duration age = {}) {
    const TimePoint now = read_wall_clock() - age;
    const BreakerCommand command{0, action, event, 5, TripCause::table, now + test_timeout};
    substation->publish({&command, 1}, now);
  }

  /// Stops the processes first.
  std::vector<json> read_records(const char* name) {
    stop_processes();
    std::ifstream file(directory_.get_path() / name);
    std::vector<json> records;
    for (std::string line; std::getline(file, line);) {
      records.push_back(json::parse(line));
    }
    return records;
  }

 private:
  UdpLink make_link(std::uint32_t index) const {
    const std::uint32_t address = make_address(127, 0, 0, 1 + index);
    const std::uint16_t port = ports_.get_base_port() + AddressPlan::wan_port_count;
    return {.listen = {address, port},
            .destination = {address, static_cast<std::uint16_t>(port + 1)},
            .key = Bytes(32, 1),
            .key_id = 1};
  }

  std::unique_ptr<StationLan> open_station_lan(NodeId node, const StationLanConfig& config) const {
    const auto node_directory = get_node_directory(directory_.get_path(), node);
    std::filesystem::create_directories(node_directory);
    std::ofstream(node_directory / file_names::station_lan) << format_station_lan_config(config);
    return std::make_unique<StationLan>(config, read_wall_clock());
  }

  void start_process(const std::function<int()>& run) {
    processes_.push_back(check_system_call(fork(), "fork"));
    if (processes_.back() == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      [&]() noexcept { _exit(run()); }();
    }
  }

  void stop_processes() {
    for (const pid_t process : std::exchange(processes_, {})) {
      int status = -1;
      kill(process, SIGTERM);
      waitpid(process, &status, 0);
      EXPECT_EQ(status, 0);
    }
  }

  TemporaryDirectory directory_;
  PortReservation ports_;
  GridModel grid_ = generate_grid({20, 2, 100, 6}, 1);
  std::vector<pid_t> processes_;

 protected:
  static constexpr PointId feeder_point{PointKind::feeder, 0};

  EquipmentControl control{grid_,
                           {.grid_file = directory_.get_path() / "grid.json",
                            .deployment_directory = directory_.get_path(),
                            .record_directory = directory_.get_path(),
                            .telemetry_per_s = 5000}};
  std::unique_ptr<StationLan> substation;
  std::array<std::unique_ptr<StationLan>, 2> detectors;
};

bool is_open(const PointSample& sample) {
  return sample.is_valid && !sample.is_closed;
}
bool is_closed(const PointSample& sample) {
  return sample.is_valid && sample.is_closed;
}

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
