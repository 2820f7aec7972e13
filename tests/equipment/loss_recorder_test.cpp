#include "sim/equipment/loss_recorder.hpp"

#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "grid/detector_sites.hpp"
#include "sim/physics/grid_generator.hpp"
#include "sim/relays/virtual_relays.hpp"
#include "tests/support/temporary_directory.hpp"

namespace ras::sim {
namespace {

using testing::ElementsAre;

/// A line with a detector site at each end.
class LossRecorderTest : public testing::Test {
 protected:
  static constexpr TimePoint trip_time{1000s};

  LossRecorderTest() {
    element.terminals = get_terminals(grid, grid.contingencies.at(line));
    sites = list_seeing_sites(element.terminals, TripMode::both_ends);
    std::ofstream(directory.get_path() / record_names::detections).close();
  }

  /// Runs the site's relays through the trip, which they scan only after the stall.
  void run_site(std::uint32_t site, Duration stall) {
    const StationLanConfig config = make_virtual_lan_config(grid, site);
    RelayPanel panel(element.terminals, site, config,
                     *std::ranges::find(config.elements, line, &ElementSettings::contingency), 1);
    LossRecorder recorder(site, element);
    RecordFile detections(directory.get_path(), record_names::detections);
    for (TimePoint now = trip_time - 1s; now < trip_time + 1s; now += 1ms) {
      now += now == trip_time ? stall : 0s;
      panel.run_cycle({trip_time}, 100, now, [](std::size_t, const goose::Pdu&) {});
      recorder.observe_panel(panel, {trip_time}, now);
      recorder.record_loss(detections, now);
    }
    detections.flush_records();
  }

  std::vector<Duration> read_detection_delays() const {
    std::ifstream file(directory.get_path() / record_names::detections);
    std::vector<Duration> delays;
    for (std::string text; std::getline(file, text);) {
      const std::int64_t time_us = nlohmann::json::parse(text).at("time_us");
      delays.push_back(TimePoint(Duration(time_us)) - trip_time);
    }
    return delays;
  }

  const GridModel grid = generate_grid({20, 2, 100, 10}, 1);
  const ContingencyId line =
      std::ranges::find_if(grid.contingencies,
                           [](const Contingency& contingency) {
                             return list_contingency_sites(contingency).size() == 2;
                           }) -
      grid.contingencies.begin();
  SharedElement element;
  std::vector<std::uint32_t> sites;
  TemporaryDirectory directory;
};

TEST_F(LossRecorderTest, HostWithOnlyTheSecondEndRecordsItsOwnDetection) {
  run_site(sites.at(1), 0ms);
  EXPECT_THAT(read_detection_delays(), ElementsAre(testing::Lt(20ms)));
}

TEST_F(LossRecorderTest, HostWithBothEndsRecordsTheEarlierDetectionOnce) {
  run_site(sites.at(1), 0ms);
  run_site(sites.at(0), 200ms);
  EXPECT_THAT(read_detection_delays(), ElementsAre(testing::Lt(20ms)));
}

}  // namespace
}  // namespace ras::sim
