// A report that another event has overtaken completes their entry, on one version.

#include <gmock/gmock.h>

#include "tests/deterministic/small_scenario.hpp"

namespace ras::sim::deterministic {
namespace {

using testing::IsEmpty;

/// The times are relative to the activation of a table that reverses the zone priorities.
struct LateReport {
  bool is_paused = true;
  int first_loss_ms = 0;
  int second_loss_ms = 0;
  /// When the first loss's detectors run again, or are reconnected.
  int recovery_ms = 0;
};

std::string make_scenario(const LateReport& report) {
  constexpr int activation_ms = 2550;
  const auto to_time_s = [](int offset_ms) { return (activation_ms + offset_ms) / 1000.0; };
  return fmt::format(R"(
duration_s = 8
network = {{delay_ms = [5, 80], loss_percent = 0}}
step = [
  {{at_s = 2.05, action = "set_settings", zone_priorities = "reverse"}},
  {{at_s = {}, action = "{}", nodes = ["detector:0", "detector:1"]}},
  {{at_s = {}, action = "trip", contingencies = [0, 2], offsets_ms = [0, {}]}},
  {{at_s = {}, action = {}}},
])",
                     to_time_s(report.first_loss_ms - 10), report.is_paused ? "pause" : "partition",
                     to_time_s(report.first_loss_ms), report.second_loss_ms - report.first_loss_ms,
                     to_time_s(report.recovery_ms),
                     report.is_paused ? R"("resume", nodes = "down")" : R"("heal")");
}

// The audit excuses a paused or cut-off detector, so the test reads the trips themselves.
void expect_one_entry(const LateReport& report) {
  SCOPED_TRACE(make_scenario(report));
  SimulatedRun run = simulate_small_scenario(make_scenario(report));
  EXPECT_THAT(run.findings.violations, IsEmpty());
  ASSERT_EQ(run.records["episodes"].size(), 1);
  const nlohmann::json& episode = run.records["episodes"].at(0);
  std::set<FeederId> opened_feeders;
  for (const nlohmann::json& command : run.records["breakers"]) {
    EXPECT_EQ(command.at("cause"), "table");
    EXPECT_EQ(command.at("version"), episode.at("version"));
    opened_feeders.insert(command.at("feeder").get<FeederId>());
  }
  EXPECT_EQ(opened_feeders, episode.at("entry_feeders").get<std::set<FeederId>>());
  EXPECT_FALSE(has_raised_alarm(run, "mixed_versions"));
}

TEST(LateReport, OfPausedDetectorsTakesTheNewVersionOfALaterEvent) {
  for (const int recovery_ms : {50, 80, 120, 165, 230}) {
    expect_one_entry({true, -25, 30, recovery_ms});
  }
  expect_one_entry({true, -5, 100, 165});
}

TEST(LateReport, OfPausedDetectorsTakesTheOldVersionOfALaterEvent) {
  for (const int recovery_ms : {20, 80, 165}) {
    expect_one_entry({true, -60, -10, recovery_ms});
  }
}

TEST(LateReport, WhoseFirstCopiesAreLostTakesTheVersionOfALaterEvent) {
  expect_one_entry({false, -25, 30, 80});
  expect_one_entry({false, -5, 100, 80});
}

}  // namespace
}  // namespace ras::sim::deterministic
