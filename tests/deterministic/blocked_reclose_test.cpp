#include <gmock/gmock.h>

#include "tests/deterministic/small_scenario.hpp"

namespace ras::sim::deterministic {
namespace {

/// The fault keeps every substation from executing a restoration from 5 s to 13 s.
SimulatedRun simulate_blocked_restoration(std::string_view fault, std::string_view step) {
  return simulate_small_scenario(fmt::format(R"(
duration_s = 60
step = [
  {{at_s = 1, action = "trip", contingencies = [0]}},
  {{at_s = 5, {}}},
  {{at_s = 5, action = "restore", repeat = false}},
  {}
  {{at_s = 13, action = "heal"}},
])",
                                             fault, step));
}

using BlockedReclose = testing::TestWithParam<const char*>;

TEST_P(BlockedReclose, TablesCountNoLoadOnTheFeedersThatStayOpen) {
  auto run = simulate_blocked_restoration(
      GetParam(), R"({at_s = 12.2, action = "trip", contingencies = [1]},)");
  const auto& tables = run.records["tables"];
  const auto table = std::ranges::find_if(tables, [&](const auto& item) {
    return item.at("version") == run.records["episodes"].at(1).at("version");
  });
  ASSERT_NE(table, tables.end());
  const std::vector<FeederId> open_feeders = run.records["episodes"].at(0).at("tripped_feeders");
  ASSERT_FALSE(open_feeders.empty());
  for (const FeederId feeder : open_feeders) {
    ASSERT_EQ(table->at("details").at("feeder_kw").at(feeder), 0) << feeder;
  }
}

TEST_P(BlockedReclose, RestorationCompletesAfterTheFault) {
  auto run = simulate_blocked_restoration(GetParam(), "");
  std::map<std::string, int> counts;
  for (const auto& command : run.records["breakers"]) {
    counts[command.at("command")] += command.at("operated") == true ? 1 : 0;
  }
  EXPECT_GT(counts["trip"], 0);
  EXPECT_EQ(counts["close"], counts["trip"]);
}

INSTANTIATE_TEST_SUITE_P(
    Faults, BlockedReclose,
    testing::Values(
        R"(action = "fill_disk", nodes = "substations")",
        R"(action = "partition", nodes = ["controllers"], from = ["substations"], one_way = true)"),
    [](const auto& parameter_info) {
      return parameter_info.index == 0 ? "FullDisk" : "NoPathFromTheControllers";
    });

}  // namespace
}  // namespace ras::sim::deterministic
