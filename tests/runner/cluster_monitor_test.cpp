#include "sim/runner/cluster_monitor.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/time_units.hpp"
#include "tests/support/temporary_directory.hpp"

namespace ras::sim {
namespace {

TEST(ClusterMonitor, DatesAnAlarmByItsNodeIfTheRunnerReadsItLate) {
  const TemporaryDirectory directory;
  for (const char* name : {"log.jsonl", "alarms.jsonl", "versions.jsonl"}) {
    std::ofstream(directory.get_path() / name).flush();
  }
  ClusterMonitor monitor(directory.get_path(), {});
  monitor.start_recording_alarms();
  const TimePoint before = read_wall_clock();
  const Duration logged_at = read_monotonic_clock();
  const TimePoint after = read_wall_clock();
  monitor.add_output(fmt::format(R"({{"node":"substation:1","event":"alarm","alarm":"degraded",)"
                                 R"("active":true,"monotonic_us":{}}})"
                                 "\n",
                                 logged_at.count()),
                     after + 1min);
  std::ifstream file(directory.get_path() / "alarms.jsonl");
  const TimePoint time(Duration(nlohmann::json::parse(file).at("time_us").get<std::int64_t>()));
  EXPECT_GT(time, before - 5s);
  EXPECT_LT(time, after + 5s);
}

}  // namespace
}  // namespace ras::sim
