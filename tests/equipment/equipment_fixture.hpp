#pragma once

// Runs the equipment as real processes, with a StationLan in place of each daemon.

#include <gmock/gmock.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "admin/provisioning/deployment_directory.hpp"
#include "config/file_names.hpp"
#include "grid/grid_file.hpp"
#include "grid/measurement_points.hpp"
#include "net/goose/standard_mapping.hpp"
#include "net/goose/station_lan.hpp"
#include "net/goose/station_lan_file.hpp"
#include "sim/emulator/address_plan.hpp"
#include "sim/equipment/equipment.hpp"
#include "sim/equipment/equipment_control.hpp"
#include "sim/equipment/record_file.hpp"
#include "sim/physics/grid_generator.hpp"
#include "tests/support/temporary_directory.hpp"

namespace ras::sim {

using nlohmann::json;

inline constexpr Duration test_timeout = 20s;

class EquipmentTest : public testing::Test {
 protected:
  explicit EquipmentTest(GridModel grid = generate_grid({20, 2, 100, 6}, 1))
      : grid_(std::move(grid)) {
    save_grid(grid_, directory_.get_path() / "grid.json");
    const auto config_file = directory_.get_path() / "equipment.bin";
    control.write_config(config_file);
    const std::uint32_t site = grid_.contingencies[0].detector_site;
    const SubstationId substation_id = grid_.get_feeder_substation(0);
    StationLanConfig station_lan = make_substation_lan_config(
        substation_id, list_substation_points(grid_)[substation_id], make_link(0));
    UnitSet units;
    std::ranges::transform(grid_.trippable_units, std::back_inserter(units),
                           &TrippableUnit::generator);
    add_unit_commands(substation_id, units, false, station_lan);
    substation = open_station_lan({Role::substation, substation_id}, station_lan);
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

  /// The feeder process reads no command while action runs.
  void stall_feeder_process(const std::function<void()>& action) {
    int status = 0;
    kill(processes_.back(), SIGSTOP);
    waitpid(processes_.back(), &status, WUNTRACED);
    action();
    kill(processes_.back(), SIGCONT);
  }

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
  GridModel grid_;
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

inline bool is_open(const PointSample& sample) {
  return sample.is_valid && !sample.is_closed;
}
inline bool is_closed(const PointSample& sample) {
  return sample.is_valid && sample.is_closed;
}

}  // namespace ras::sim
