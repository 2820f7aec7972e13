#include <gmock/gmock.h>

#include "sim/deterministic/simulation.hpp"

namespace ras::sim::deterministic {
namespace {

using nlohmann::json;

class TimeTest : public testing::Test {
 protected:
  ~TimeTest() override { timing::configure({}); }

  /// Plays the steps, then trips the largest contingency at the first table switch after trip_at_s.
  /// Expects every promise to hold on a live table, and returns the latency of the last trip.
  static Duration trip_after(int trip_at_s, const std::string& steps,
                             const std::string& settings = "") {
    const Scenario scenario = parse_scenario(fmt::format(
        R"(duration_s = {}
           grid = {{ substations = 24, zones = 3, feeders = 120, contingencies = 8 }}
           {}
           step = [{} {{ at_s = {}, action = "trip", select = "largest", align = "table_switch" }}])",
        trip_at_s + 4, settings, steps, trip_at_s));
    timing::configure(scenario.timing);
    SimulatedRun run = simulate_scenario(scenario);
    EXPECT_EQ(run.findings.violations.size(), 0);
    EXPECT_FALSE(run.records["breakers"].empty());
    for (const json& alarm : run.records["alarms"]) {
      EXPECT_FALSE(steps.empty() && alarm.at("alarm") == "shortfall") << alarm;
    }
    const std::int64_t detected_at_us = run.records["detections"].at(0).at("time_us");
    Duration latency{};
    for (const json& trip : run.records["breakers"]) {
      EXPECT_EQ(trip.at("cause"), "table");
      latency =
          std::max(latency, Duration(trip.at("time_us").get<std::int64_t>() - detected_at_us));
    }
    return latency;
  }

  static std::string skew_clocks(double at_s, const char* nodes, std::int64_t offset_ms) {
    return fmt::format(R"({{ at_s = {}, action = "skew_clock", nodes = "{}", offset_ms = {} }},)",
                       at_s, nodes, offset_ms);
  }

  static std::string make_step(double at_s, const char* action, const char* nodes) {
    return fmt::format(R"({{ at_s = {}, action = "{}", nodes = "{}" }},)", at_s, action, nodes);
  }
};

TEST_F(TimeTest, RestartOnAWrongClockDelaysNoTrip) {
  constexpr std::int64_t ten_years_ms = 315'360'000'000;
  for (const char* const nodes : {"substations", "detectors", "controllers", "leader"}) {
    for (const std::int64_t offset_ms : {-30L, 18L, 80L, -1000L, ten_years_ms}) {
      SCOPED_TRACE(fmt::format("{} {}", nodes, offset_ms));
      EXPECT_LE(trip_after(5, skew_clocks(0.5, nodes, offset_ms) + make_step(1, "restart", nodes)),
                100ms);
    }
  }
}

TEST_F(TimeTest, ClockThatIsCorrectedAfterTheStartDelaysNoTrip) {
  EXPECT_LE(
      trip_after(5, skew_clocks(0.5, "substations", -30) + make_step(1, "restart", "substations") +
                        skew_clocks(2, "substations", 0)),
      100ms);
}

TEST_F(TimeTest, SlowControllersReportInTime) {
  EXPECT_LE(
      trip_after(5, skew_clocks(0.5, "controllers", -49) + make_step(1, "restart", "controllers"),
                 "network.delay_ms = [80, 80]"),
      100ms);
}

TEST_F(TimeTest, LeapSecondDelaysNoTrip) {
  EXPECT_LE(trip_after(45, skew_clocks(1, "all", -1000)), 100ms);
}

TEST_F(TimeTest, TablesFromTheFutureBlockNoLaterOne) {
  EXPECT_LE(trip_after(35, skew_clocks(0.5, "all", 3'600'000) + make_step(1, "kill", "all") +
                               make_step(1.5, "restart", "all") + make_step(16, "kill", "all") +
                               skew_clocks(16.5, "all", 0) + make_step(17, "restart", "all")),
            100ms);
}

TEST_F(TimeTest, FeedersThatWereShedInTheFutureAreRestoredAndArmed) {
  SimulatedRun run = simulate_scenario(parse_scenario(R"(duration_s = 118
      grid = { substations = 24, zones = 3, feeders = 120, contingencies = 8 }
      step = [{ at_s = 0.5, action = "skew_clock", nodes = "all", offset_ms = 3600000 },
              { at_s = 1, action = "restart", nodes = "all" },
              { at_s = 7, action = "trip", contingencies = [0] },
              { at_s = 9, action = "restore" },
              { at_s = 54, action = "skew_clock", nodes = "all", offset_ms = 0 },
              { at_s = 55, action = "restart", nodes = "all" },
              { at_s = 63, action = "trip", contingencies = [0] },
              { at_s = 65, action = "restore" }])"));
  EXPECT_EQ(run.findings.violations.size(), 0);
  std::vector<std::string> operations;
  for (const json& record : run.records["breakers"]) {
    if (record.at("feeder") == 0 && record.at("operated") == true) {
      operations.push_back(record.at("command"));
    }
  }
  EXPECT_THAT(operations, testing::ElementsAre("trip", "close", "trip", "close"));
}

TEST_F(TimeTest, RestartOnASlowClockRevivesNoTable) {
  SimulatedRun run = simulate_scenario(parse_scenario(R"(duration_s = 42
      grid = { substations = 24, zones = 3, feeders = 120, contingencies = 8 }
      network.delay_ms = [5, 10]
      step = [{ at_s = 1.5, action = "kill", nodes = "all" },
              { at_s = 2, action = "skew_clock", nodes = "all", offset_ms = -37000 },
              { at_s = 39, action = "restart", nodes = "all" },
              { at_s = 40.8, action = "trip", contingencies = [0] }])"));
  constexpr Version last_version_before_restart = 3;
  EXPECT_EQ(run.records["detections"].size(), 1);
  for (const json& trip : run.records["breakers"]) {
    EXPECT_TRUE(trip.at("cause") != "table" || trip.at("version") > last_version_before_restart)
        << trip;
  }
}

TEST_F(TimeTest, TablesContinueWhenACentreRestartsWhileAControllerIsDown) {
  EXPECT_LE(trip_after(17, make_step(0.5, "kill", "controller:4") +
                               make_step(3, "restart", "controller:0") +
                               make_step(3, "restart", "controller:1")),
            100ms);
}

TEST_F(TimeTest, HoldFollowsTheLongestDelay) {
  EXPECT_LE(trip_after(1, "", "system.max_delay_ms = 15\nnetwork.delay_ms = [2, 15]"), 22ms);
}

TEST_F(TimeTest, SlowTelemetryScansStillArm) {
  EXPECT_LE(trip_after(15, "", "system.telemetry_period_ms = 4000"), 100ms);
}

}  // namespace
}  // namespace ras::sim::deterministic
