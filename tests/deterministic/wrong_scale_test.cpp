// One detector reads a wrong power. The shed must be that of the same run with no fault.

#include <gmock/gmock.h>

#include "tests/deterministic/small_scenario.hpp"

namespace ras::sim::deterministic {
namespace {

/// Steps with the placeholders {0} for the faulty detector, {1} for its partner and {2} for the
/// scale. The import trips at 16 s.
struct FaultOnset {
  std::string_view name;
  std::string_view steps;
  bool is_alarmed = false;
};

constexpr std::array onsets = {
    FaultOnset{"FromTheStart", R"(
      {{at_s = 0.1, action = "scale_inputs", nodes = "{0}", scale = {2}}},
      {{at_s = 0.1, action = "restart", nodes = ["{0}", "{1}"]}},)",
               true},
    FaultOnset{"AfterALateRestart", R"(
      {{at_s = 14.5, action = "scale_inputs", nodes = "{0}", scale = {2}}},
      {{at_s = 14.5, action = "restart", nodes = "{0}"}},)"},
    FaultOnset{"WhileCutOffFromItsPartner", R"(
      {{at_s = 14.5, action = "partition", nodes = "{0}", from = "detectors"}},
      {{at_s = 14.5, action = "scale_inputs", nodes = "{0}", scale = {2}}},
      {{at_s = 14.5, action = "restart", nodes = "{0}"}},)"},
    FaultOnset{"JustBeforeTheLoss", R"(
      {{at_s = 14.8, action = "scale_inputs", nodes = "{0}", scale = {2}}},)"},
};

struct Shed {
  double total_mw = 0;
  double max_feeder_mw = 0;
  bool is_alarmed = false;
};

class WrongScaleTest : public testing::TestWithParam<std::tuple<FaultOnset, bool, int>> {
 protected:
  static Shed simulate_loss(double scale) {
    const auto& [onset, uses_default, side] = GetParam();
    const std::string steps =
        fmt::format(fmt::runtime(onset.steps), fmt::format("detector:{}", side),
                    fmt::format("detector:{}", 1 - side), scale);
    auto result = simulate_small_scenario(fmt::format(
        R"(
duration_s = 19
step = [{} {} {{at_s = 16, action = "trip", contingencies = [0]}}])",
        steps, uses_default ? R"({at_s = 4, action = "kill", nodes = "controllers"},)" : ""));
    EXPECT_THAT(result.findings.violations, testing::IsEmpty());
    Shed shed;
    for (const auto& command : result.records["breakers"]) {
      if (command.at("operated") == true) {
        EXPECT_EQ(command.value("cause", ""), uses_default ? "default" : "table");
        shed.total_mw += command.at("load_mw").get<double>();
        shed.max_feeder_mw = std::max(shed.max_feeder_mw, command.at("load_mw").get<double>());
      }
    }
    shed.is_alarmed = std::ranges::any_of(result.records["alarms"], [](const auto& alarm) {
      return alarm.at("alarm") == "detection_degraded";
    });
    return shed;
  }
};

TEST_P(WrongScaleTest, ShedsWithinFivePercentOrOneFeeder) {
  const auto& [onset, uses_default, side] = GetParam();
  const Shed expected = simulate_loss(1);
  ASSERT_GT(expected.total_mw, 4 * expected.max_feeder_mw);
  EXPECT_FALSE(expected.is_alarmed);
  for (const double scale : {0.001, 0.6, 1.5, 10.0, -1.0}) {
    SCOPED_TRACE(scale);
    const Shed shed = simulate_loss(scale);
    EXPECT_NEAR(shed.total_mw, expected.total_mw,
                std::max(0.05 * expected.total_mw, expected.max_feeder_mw));
    EXPECT_TRUE(shed.is_alarmed || !onset.is_alarmed || uses_default);
  }
}

INSTANTIATE_TEST_SUITE_P(Onsets, WrongScaleTest,
                         testing::Combine(testing::ValuesIn(onsets), testing::Bool(),
                                          testing::Values(0, 1)),
                         [](const auto& test) {
                           return fmt::format("{}On{}AtSide{}", std::get<0>(test.param).name,
                                              std::get<1>(test.param) ? "Default" : "Table",
                                              std::get<2>(test.param) == 0 ? "A" : "B");
                         });

}  // namespace
}  // namespace ras::sim::deterministic
